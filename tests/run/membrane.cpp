#include "membrane.hpp"

#include <algorithm>
#include <map>
#include <numbers>
#include <random>
#include <stdexcept>
#include <string>
#include <utility>

namespace sbx::test {
namespace {

int world_size() {
  int ranks = 0;
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  return ranks;
}

Box slab(const Index3& grid, std::size_t axis) {
  Box box{.extent = grid};
  box.origin.at(axis) = grid.at(axis) * world_rank() / world_size();
  box.extent.at(axis) = grid.at(axis) * (world_rank() + 1) / world_size() - box.origin.at(axis);
  return box;
}

double total(double share) {
  MPI_Allreduce(MPI_IN_PLACE, &share, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  return share;
}

/// Adds `factor` times the second difference along an axis that `extent` holds whole.
template <class T>
void add_curvature(const std::vector<T>& in, std::vector<T>& out, const Index3& extent,
                   std::size_t axis, T factor = 1) {
  const auto stride = dense_strides(extent).at(axis);
  const auto length = stride * extent.at(axis);
  for (std::int64_t first = 0; first < std::ssize(in); first += length) {
    for (std::int64_t i = 0; i < length; ++i) {
      const T before = in[first + (i < stride ? i + length : i) - stride];
      const T after = in[first + (i + stride < length ? i : i - length) + stride];
      out[first + i] += factor * (before + after - 2 * in[first + i]);
    }
  }
}

}  // namespace

int world_rank() {
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  return rank;
}

template <class T>
Membrane<T>::Membrane(const Options& options, const Traits& traits)
    : run(MPI_COMM_WORLD, options),
      traits_(traits),
      rows_(slab(traits.grid, 0)),
      columns_(slab(traits.grid, 1)),
      out_(run.plan<T>(transpose(MPI_COMM_WORLD, rows_, columns_))),
      back_(run.plan<T>(transpose(MPI_COMM_WORLD, columns_, rows_))),
      lines_(volume(columns_.extent)) {
  for (auto* array :
       {&u_, &v_, &spare_, &memory_, &peak_, &idle_force_, &c2_, &weights_, &laplacian_}) {
    array->resize(volume(rows_.extent));
  }
  const auto [nx, ny, nz] = traits.grid;
  for (std::int64_t i = 0; i < std::ssize(u_); ++i) {
    const auto angle = [](std::int64_t at, std::int64_t n) {
      return 2 * std::numbers::pi * static_cast<double>(at) / static_cast<double>(n);
    };
    const auto j = i / nz % ny;
    const double x = angle(rows_.origin[0] + i / (ny * nz), nx);
    const double y = angle(j, ny);
    const double z = angle(i % nz, nz);
    const double wave = std::sin(x + y) + std::cos(2 * x - z) + std::sin(x + 2 * y + z) / 2;
    u_[i] = static_cast<T>(traits.background + traits.amplitude * wave);
    const bool stays = j >= columns_.origin[1] && j < columns_.origin[1] + columns_.extent[1];
    c2_[i] = static_cast<T>(
        0.2 * (stays ? std::min(1 / traits.contrast, 1.0) : std::min(traits.contrast, 1.0)));
    if (world_rank() + 1 == world_size() && std::cmp_equal(i, node_at(traits.cell.place)))
      c2_[i] *= static_cast<T>(traits.cell.stiffness);
    weights_[i] = static_cast<T>(traits.weight_unit * traits.velocity_weight_unit / 2 / c2_[i]);
  }
  protect();
}

template <class T>
void Membrane<T>::protect() {
  const auto field = [this](const char* name, Array<T> values) {
    return Field<T>{.name = name, .values = std::move(values), .grid = traits_.grid, .box = rows_};
  };
  auto u = field("u", traits_.buffers == Buffers::followed ? follow(u_) : Array<T>(u_));
  one_weight_ = static_cast<T>(6 * traits_.weight_unit);
  u.norm = traits_.own_bound ? Norm::l2 : Norm::energy;
  u.bound = traits_.own_bound.value_or(0);
  u.weights = std::span(&one_weight_, 1);
  run.protect(u);
  auto v = field("v", v_);
  v.norm = Norm::energy;
  v.weights = weights_;
  run.protect(v);
  if (traits_.memory == Memory::protected_too) run.protect(field("memory", memory_));
  if (traits_.tracks_peak) run.protect(field("peak", peak_));
  if (traits_.protects_model) run.protect(field("c2", c2_));
  if (traits_.idle_force_weight) {
    auto force = field("force", idle_force_);
    idle_weight_ = static_cast<T>(*traits_.idle_force_weight);
    force.norm = Norm::energy;
    force.weights = std::span(&idle_weight_, 1);
    run.protect(force);
  }
}

template <class T>
void Membrane<T>::take_laplacian(const std::vector<T>& values) {
  out_.exchange(values, lines_);
  std::vector<T> curvature(lines_.size());
  add_curvature(lines_, curvature, columns_.extent, 0);
  back_.exchange(curvature, laplacian_);
  for (const std::size_t axis : {1, 2})
    add_curvature(values, laplacian_, rows_.extent, traits_.other_last_digits ? 3 - axis : axis);
}

// Smoothing v along x takes energy away only in a uniform medium, where the kinetic part is apart.
template <class T>
void Membrane<T>::filter() {
  constexpr T kOtherUnits = 1000;
  for (auto* array : {&u_, &v_}) {
    for (T& value : *array) value /= kOtherUnits;
    out_.exchange(*array, lines_);
    auto smooth = lines_;
    add_curvature<T>(lines_, smooth, columns_.extent, 0, 0.125);
    back_.exchange(smooth, *array);
    for (T& value : *array) value *= kOtherUnits;
  }
}

template <class T>
double Membrane<T>::wavelet(std::int64_t n) const {
  const double q = std::pow((static_cast<double>(n) - traits_.source_delay) / 4, 2);
  return q < 50 ? traits_.source * (1 - 2 * q) * std::exp(-q) : 0;
}

template <class T>
void Membrane<T>::step(std::int64_t n) {
  advance(n, wavelet(traits_.own_clock ? clock_++ : n));
}

template <class T>
void Membrane<T>::advance(std::int64_t n, double source) {
  ++test_steps;
  highest_step_asked = std::max(highest_step_asked, n);
  if (traits_.filter_every > 0 && n % traits_.filter_every == 0) filter();
  time_step_ = traits_.time_step ? traits_.time_step(n) : 1;
  const auto h = static_cast<T>(time_step_);
  take_laplacian(u_);
  if (world_rank() == 0) v_[traits_.source_node] += static_cast<T>(source);
  if (const OddCell& cell = traits_.cell;
      (cell.gain != 0 || cell.push != 0) && world_rank() + 1 == world_size()) {
    const auto i = node_at(cell.place);
    v_[i] *= static_cast<T>(1 + cell.gain);
    if (std::abs(u_[i]) > 10 * cell.push) v_[i] -= static_cast<T>(std::copysign(cell.push, u_[i]));
  }
  if (traits_.gain != 0) {
    std::vector<T> sharp(v_.size());
    add_curvature<T>(v_, sharp, rows_.extent, 2, -0.25);
    add_curvature<T>(sharp, v_, rows_.extent, 2, static_cast<T>(-traits_.gain / 4));
  }
  const auto keep = static_cast<T>(1 - traits_.damping);
  const auto cubic = static_cast<T>(traits_.cubic);
  for (std::size_t i = 0; i < u_.size(); ++i) {
    if (traits_.memory != Memory::none) memory_[i] = (memory_[i] + laplacian_[i] / 64) / 2;
    const T pull = cubic == 0 ? 0 : cubic * u_[i] * u_[i] * u_[i];
    v_[i] = keep * v_[i] + h * c2_[i] * (laplacian_[i] - memory_[i] - pull) + idle_force_[i];
    if (u_[i] < 10 * traits_.thermostat) v_[i] += static_cast<T>(traits_.thermostat);
    (traits_.buffers == Buffers::in_place ? u_ : spare_)[i] = u_[i] + h * v_[i];
    if (traits_.tracks_peak) peak_[i] = std::max(peak_[i], std::abs(v_[i]));
  }
  if (traits_.buffers != Buffers::in_place) std::swap(u_, spare_);
}

template <class T>
double Membrane<T>::energy() {
  take_laplacian(u_);
  double sum = 0;
  for (std::size_t i = 0; i < u_.size(); ++i) {
    const double v = v_[i];
    const double force = idle_force_[i];
    sum += v * v / c2_[i] - (u_[i] - time_step_ * v) * laplacian_[i] +
           2 * idle_weight_ * force * force;
  }
  return sum / 2;
}

template <class T>
void Membrane<T>::note_state(std::int64_t steps_done) {
  --test_steps;
  if (run.statistics().why_exact.find("asked for") != std::string::npos) {
    peak_energy_ = std::max(peak_energy_, total(energy()));
  }
  moments_.erase(moments_.lower_bound(steps_done), moments_.end());
  if (steps_done % 16 == 0) moments_[steps_done] = {u_, v_, peak_energy_};
}

template <class T>
void Membrane<T>::run_to(std::int64_t last) {
  run.input("c2", c2_);
  if (traits_.loop == Loop::no_energy) return take_tasks(last);
  Solver solver{.step = [this](std::int64_t n) { step(n); },
                .energy = [this] { return energy() + traits_.energy_at_rest; },
                .after_step =
                    [this](std::int64_t done) {
                      note_state(done);
                      if (traits_.loop == Loop::busy_output) take_laplacian(v_);
                    },
                .before_steps = [this](std::int64_t done) { steps_begun_at = done; },
                .last_step = last};
  if (traits_.loop == Loop::untested) {
    run.no_test_steps();
    solver.energy = nullptr;
    return run.solve(solver);
  }
  if (traits_.form != Form::numbered) {
    const bool timed = traits_.form == Form::time_as_amplitude;
    solver.step = nullptr;
    solver.sources = [this, timed](std::int64_t n) {
      return std::vector{traits_.own_clock ? 0 : wavelet(n), timed ? static_cast<double>(n) : 0};
    };
    solver.advance = [this](auto given) {
      advance(std::llround(given[1]), traits_.own_clock ? wavelet(clock_++) : given[0]);
    };
  }
  if (traits_.reports == Reports::totals) solver.energy = [this] { return total(energy()); };
  if (traits_.reports == Reports::only_rank_0)
    solver.energy = [this] { return total(energy()) * (world_rank() == 0 ? 1 : 0); };
  if (traits_.reports == Reports::share_of_rank_0)
    solver.energy = [this] { return energy() * (world_rank() == 0 ? 1 : 0); };
  if (traits_.report_unit != 1)
    solver.report = [this] { return Energy{traits_.report_unit * energy()}; };
  if (const auto place = traits_.receiver_place) {
    solver.traces.receivers = {world_rank()};
    solver.traces.sample = [this, i = node_at(*place)](auto samples) { samples[0] = v_[i]; };
  }
  run.solve(solver);
}

template <class T>
void Membrane<T>::take_tasks(std::int64_t last) {
  for (Tasks tasks(run, {.energy = false, .start = true, .last_step = last}); tasks.next();) {
    if (tasks.task() == Task::start) steps_begun_at = tasks.number();
    if (tasks.task() == Task::step) step(tasks.number());
    if (tasks.task() == Task::output) note_state(tasks.number());
  }
}

template <class T>
double Membrane<T>::error_of(const Moment& moment, const Moment& truth, Membrane& exact) {
  const Moment last{exact.u_, exact.v_};
  std::ranges::transform(moment.u, truth.u, exact.u_.begin(), std::minus{});
  std::ranges::transform(moment.v, truth.v, exact.v_.begin(), std::minus{});
  const double error = total(exact.energy());
  std::ranges::copy(last.u, exact.u_.begin());
  std::ranges::copy(last.v, exact.v_.begin());
  return error == 0 ? 0 : std::sqrt(std::abs(error) / truth.peak_energy);
}

template <class T>
double Membrane<T>::error_against(Membrane& exact) {
  return error_of({u_, v_}, {exact.u_, exact.v_, exact.peak_energy_}, exact);
}

template <class T>
double Membrane<T>::error_along_the_way(Membrane& exact) {
  double worst = 0;
  for (const auto& [steps_done, moment] : moments_) {
    const double error = error_of(moment, exact.moments_.at(steps_done), exact);
    if (!(error <= worst)) worst = error;
  }
  return worst;
}

template class Membrane<float>;
template class Membrane<double>;

Folder::Folder() {
  unsigned name = std::random_device()();
  MPI_Bcast(&name, 1, MPI_UNSIGNED, 0, MPI_COMM_WORLD);
  path = std::filesystem::temp_directory_path() / ("sbx-run-" + std::to_string(name));
}

void lose_the_result(const std::filesystem::path& path) {
  namespace fs = std::filesystem;
  MPI_Barrier(MPI_COMM_WORLD);
  if (world_rank() == 0) {
    std::map<fs::path, std::vector<fs::path>> manifests;
    for (const fs::path& file : fs::recursive_directory_iterator(path)) {
      if (file.extension() == ".manifest") manifests[file.filename()].push_back(file);
    }
    if (manifests.size() < 2) throw std::logic_error("no checkpoint came before the result");
    for (const fs::path& copy : manifests.rbegin()->second) fs::remove(copy);
    fs::remove_all(path / ".sbx");
  }
  MPI_Barrier(MPI_COMM_WORLD);
}

Folder::~Folder() {
  MPI_Barrier(MPI_COMM_WORLD);
  std::error_code another_rank_was_first;
  std::filesystem::remove_all(path, another_rank_was_first);
}

}  // namespace sbx::test
