// A shot in a pond with a soft patch, receivers, and each way that there is to take its Laplacian.
#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "pond.hpp"
#include "sbx/job.hpp"

namespace sbx::test {

enum class Way : std::uint8_t { stencil, halos, transposes, edges, fft };

struct Site {
  std::int64_t side = 48;
  Way way = Way::stencil;
  double contrast = 1;  ///< Of c2 outside the patch, over that in it.
  double damping = 0;
  double size = 1;
  bool from_rest = true;
  double background = 0;
  std::int64_t pulse_x = 10;  ///< Of the source, or of the initial bump.
  std::int64_t later_shot = 0;
  double yield = HUGE_VAL;  ///< Caps the force.

  /// Each is a node, in C order. The odd ones read `v`, in `geophone_unit`.
  std::vector<std::int64_t> receivers{};
  double geophone_unit = 1;

  double first_soft_cell = 1;  ///< A factor on its c2.
  /// These two change only last digits, as another build or CPU does.
  bool other_order = false;
  bool other_digits = false;
};

/// The first `ranks` of the world. It is null on the others.
class Team {
 public:
  explicit Team(int ranks) {
    sbx::join_job(MPI_COMM_WORLD, sbx::Teams::independent);
    MPI_Comm_split(MPI_COMM_WORLD, world_rank() < ranks ? 0 : MPI_UNDEFINED, 0, &comm);
  }
  Team(const Team&) = delete;
  Team& operator=(const Team&) = delete;
  ~Team() {
    if (comm != MPI_COMM_NULL) MPI_Comm_free(&comm);
  }

  MPI_Comm comm = MPI_COMM_NULL;
};

template <class T>
class Basin : public Pond<T> {
 public:
  using Values = std::valarray<T>;

  Basin(const Options& options, Site site, MPI_Comm comm = MPI_COMM_WORLD)
      : Pond<T>(options, site.side, comm, Norm::energy), site_(std::move(site)), comm_(comm) {
    fill_medium();
    const auto at = static_cast<double>(site_.pulse_x);
    pulse_ = static_cast<T>(site_.size) * (this->bump(at, 9) - this->bump(at, 13));
    if (!site_.from_rest) this->u = pulse_ + static_cast<T>(site_.background);
    plan_laplacian();
    listen();
    this->solver.sources = [this](std::int64_t n) {
      std::vector amplitudes{site_.from_rest ? ricker(n, 30, 7) : 0};
      if (site_.later_shot > 0)
        amplitudes.push_back(ricker(n, static_cast<double>(site_.later_shot), 7));
      return amplitudes;
    };
    this->solver.advance = [this](auto amplitudes) { advance(amplitudes); };
  }

  Statistics run_to(std::int64_t last) {
    this->solver.last_step = last;
    this->solver.before_steps = [this](std::int64_t done) { steps_begun_at = done; };
    return this->solve();
  }

  /// For the run that others are held against. From each step in `starts` on, it has the last
  /// digits of that site.
  void track_peak(const std::map<std::int64_t, Site>& starts = {}) {
    const auto follow = [this, starts](std::int64_t done) {
      if (!starts.contains(done)) return;
      site_.other_order = starts.at(done).other_order;
      site_.other_digits = starts.at(done).other_digits;
      fill_medium();
    };
    follow(0);
    this->solver.after_step = [this, follow](std::int64_t done) {
      follow(done);
      if (done % 8 == 0) peak_ = std::max(peak_, total(this->solver.energy(), comm_));
    };
  }

  /// The worst of the state's error and the traces', each over what a tolerance of 1 allows.
  double error_against(Basin& exact) {
    const double energy = total(exact.energy_of(this->u - exact.u, this->v - exact.v), comm_);
    double worst = std::sqrt(std::abs(energy) / exact.peak_);
    const auto count = site_.receivers.size();
    if (count == 0) return worst;
    const auto ours = this->run.traces().samples;
    const auto theirs = exact.run.traces().samples;
    std::valarray<double> errors(count);
    std::valarray<double> squares(count);
    for (std::size_t i = 0; i < ours.size(); ++i) {
      errors[i % count] += std::pow(ours[i] - theirs[i], 2);
      squares[i % count] += std::pow(theirs[i], 2);
    }
    if (errors.sum() > 0) worst = std::max(worst, std::sqrt(errors.sum() / squares.sum()) / 2);
    for (std::size_t i = 0; i < count; ++i) {
      if (squares[i] > 1e-6 * squares.max())
        worst = std::max(worst, std::sqrt(errors[i] / squares[i]) / 10);
    }
    MPI_Bcast(&worst, 1, MPI_DOUBLE, 0, comm_);
    return worst;
  }

  std::int64_t steps_begun_at = 0;

 private:
  void fill_medium() {
    const auto side = static_cast<double>(site_.side);
    const double patch = std::floor(side / 2);
    this->c2 = this->sheet.fill([&](double x, double z) {
      const double soft = (x == patch && z == patch ? site_.first_soft_cell : 1) / site_.contrast;
      const double digits = site_.other_digits ? 1 + 0x1p-24 * std::sin(x * x + 7 * z) : 1;
      return digits * (x >= patch && z >= patch && z < side - 4 ? soft : 1) / 8;
    });
  }

  void advance(std::span<const double> amplitudes) {
    Values force = this->laplacian(this->u);
    const auto most = static_cast<T>(site_.yield);
    for (T& value : force) value = std::clamp(value, -most, most);
    Values push = static_cast<T>(amplitudes[0]) * pulse_;
    if (amplitudes.size() > 1) push += static_cast<T>(amplitudes[1]) * pulse_.cshift(5);
    this->v *= static_cast<T>(1 - site_.damping);
    if (site_.other_order) {
      this->v += T{0.375} * this->c2 * force + this->c2 * push;
      this->v += T{0.625} * this->c2 * force;
    } else {
      this->v += this->c2 * (force + push);
    }
    this->u += this->v;
  }

  void listen() {
    const std::int64_t first = this->sheet.box().origin[0] * site_.side;
    std::vector<std::int64_t> own;
    for (std::int64_t i = 0; i < std::ssize(site_.receivers); ++i) {
      const auto place = site_.receivers[i] - first;
      if (place >= 0 && place < std::ssize(this->u)) own.push_back(i);
    }
    if (site_.receivers.empty()) return;
    this->solver.traces = {own, [=, this](std::span<double> row) {
                             std::ranges::transform(own, row.begin(), [&](std::int64_t i) {
                               const auto place = site_.receivers[i] - first;
                               return i % 2 == 0 ? this->u[place]
                                                 : site_.geophone_unit * this->v[place];
                             });
                           }};
  }

  void plan_laplacian() {
    const Domain domain{this->sheet.grid(), {1, 1, 1}, this->sheet.box()};
    if (site_.way == Way::stencil) return;
    if (site_.way == Way::halos) return plan_halos();
    if (site_.way == Way::fft) {
      operator_.emplace(Fft<T>(this->run, domain).plan(symbols::laplacian()));
    } else {
      derivatives_.emplace(
          this->run, domain,
          std::vector<Term>{{0, 0, 0, Derivative::second}, {0, 0, 1, Derivative::second}},
          site_.way == Way::edges ? Method::edges : Method::transposes);
    }
    this->other_laplacian = [this](Values values) {
      Values result(values.size());
      if (operator_) operator_->apply(span_of(values), span_of(result));
      if (derivatives_) derivatives_->apply({span_of(values)}, {span_of(result)});
      return result;
    };
  }

  void plan_halos() {
    int rank = 0;
    int ranks = 0;
    MPI_Comm_rank(comm_, &rank);
    MPI_Comm_size(comm_, &ranks);
    for (const int way : {1, ranks - 1}) {
      const std::vector<std::int64_t> none(ranks);
      auto sent = none;
      auto received = none;
      sent[(rank + way) % ranks] = received[(rank + ranks - way) % ranks] = site_.side;
      halos_.push_back(this->run.template plan<T>(alltoallv(sent, none, received, none)));
    }
    this->other_laplacian = [this](Values values) -> Values {
      const auto row = static_cast<std::size_t>(site_.side);
      Values before = values.shift(-static_cast<int>(row));
      Values after = values.shift(static_cast<int>(row));
      halos_[0].exchange(span_of(values).last(row), span_of(before).first(row));
      halos_[1].exchange(span_of(values).first(row), span_of(after).last(row));
      return before + after + this->sheet.apply({-1, {1, -4, 1}}, Axis::z, values);
    };
  }

  Site site_;
  MPI_Comm comm_;
  Values pulse_;
  std::optional<Operator<T>> operator_;
  std::optional<Derivatives<T>> derivatives_;
  std::vector<Plan<T>> halos_;
  double peak_ = 0;
};

}  // namespace sbx::test
