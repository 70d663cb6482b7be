#include "verify/loud_places.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <utility>

#include "base/square.hpp"
#include "comm/communicator.hpp"
#include "verify/main_grid.hpp"

namespace sbx::run {
namespace {

using Lines = std::array<std::vector<double>, 3>;

constexpr std::int64_t kMostEntries = 8192;
/// A node is loud from so many times the map's mean on.
constexpr double kLoud = 4;

std::int64_t entries_for(std::int64_t planes) { return std::min(planes, kMostEntries); }

std::int64_t entry_of(std::int64_t plane, std::int64_t planes) {
  return std::min(plane, planes - 1) * entries_for(planes) / planes;
}

bool fits(const RoundOffMap& map, const Index3& grid) {
  const auto size = [](const auto& line) { return std::ssize(line); };
  return std::ranges::equal(map.shares, grid, {}, size, entries_for);
}

/// The highest size of a value in each plane of the box.
template <class T>
std::array<std::vector<T>, 3> highest_by_plane(std::span<T> values, const Index3& extent) {
  std::array<std::vector<T>, 3> highest;
  for (int axis = 0; axis < 3; ++axis) highest[axis].resize(extent[axis]);
  for (std::int64_t row = 0; row < extent[0] * extent[1]; ++row) {
    // The bits of sizes are in the order of the sizes, and a loop over integers is vectorised.
    using Bits = std::conditional_t<sizeof(T) == 4, std::int32_t, std::int64_t>;
    Bits most = 0;
    with_wide_vectors([&most, line = values.data() + row * extent[2], along = highest[2].data(),
                       length = extent[2]] {
      Bits own = 0;
      for (std::int64_t z = 0; z < length; ++z) {
        const auto size = std::bit_cast<Bits>(std::abs(line[z]));
        own = std::max(own, size);
        along[z] = std::bit_cast<T>(std::max(std::bit_cast<Bits>(along[z]), size));
      }
      most = own;
    });
    for (T* plane : {&highest[0][row / extent[1]], &highest[1][row % extent[1]]})
      *plane = std::max(*plane, std::bit_cast<T>(most));
  }
  return highest;
}

// The share of the nodes at which the least of three entries is over t is the product of the three
// axes' shares. The mean is the integral of that over t.
double mean_of_least(const Lines& lines) {
  std::vector<std::pair<double, int>> entries;
  for (int axis = 0; axis < 3; ++axis) {
    for (const double entry : lines[axis]) entries.emplace_back(entry, axis);
  }
  std::ranges::sort(entries);
  std::array<double, 3> over{1, 1, 1};
  double mean = 0;
  double level = 0;
  std::array<std::size_t, 3> left{lines[0].size(), lines[1].size(), lines[2].size()};
  for (const auto& [entry, axis] : entries) {
    mean += (entry - std::exchange(level, entry)) * over[0] * over[1] * over[2];
    over[axis] = static_cast<double>(--left[axis]) / static_cast<double>(lines[axis].size());
  }
  return mean;
}

}  // namespace

void RoundOffMapper::resume(std::int64_t pass, std::int64_t steps_done, RoundOffMap earlier) {
  *this = {};
  pass_ = pass;
  steps_done_ = steps_done;
  earlier_ = std::move(earlier);
}

void RoundOffMapper::add(std::int64_t pass, std::int64_t steps_done, State& state,
                         std::span<const double> weights, double energy) {
  if (pass != pass_ || steps_done < steps_done_) resume(pass, 0, {});
  const auto steps = static_cast<double>(steps_done - std::exchange(steps_done_, steps_done));
  const Part* main = main_part(state);
  if (main == nullptr || !std::isfinite(energy)) return;
  const Index3 grid = main->grid;
  Lines now;
  for (int axis = 0; axis < 3; ++axis) now[axis].resize(entries_for(grid[axis]));
  state.for_each([&](auto values, std::size_t array) {
    const Part& part = state[array];
    if (weights[array] == 0 || !is_on_grid(part, grid) || values.empty()) return;
    const auto highest = highest_by_plane(values, part.box.extent);
    for (int axis = 0; axis < 3; ++axis) {
      for (auto plane = part.box.origin[axis]; const double size : highest[axis]) {
        double& entry = now[axis][entry_of(plane++, grid[axis])];
        entry = std::max(entry, weights[array] * size * size);
      }
    }
  });
  energy_ += steps * energy;
  for (int axis = 0; axis < 3; ++axis) {
    planes_[axis].resize(now[axis].size());
    for (std::size_t i = 0; i < now[axis].size(); ++i) planes_[axis][i] += steps * now[axis][i];
  }
}

RoundOffMap RoundOffMapper::map(std::int64_t pass, const comm::Communicator& comm,
                                State& state) const {
  const Part* main = main_part(state);
  if (pass != pass_ || main == nullptr) return {};
  std::vector<double> all;
  for (int axis = 0; axis < 3; ++axis) {
    const auto first = all.size();
    all.insert(all.end(), planes_[axis].begin(), planes_[axis].end());
    all.resize(first + entries_for(main->grid[axis]));
  }
  double energy = energy_;
  comm::Reduction::together({comm.start_all_reduce(std::span(all), MPI_MAX),
                             comm.start_all_reduce(std::span(&energy, 1), MPI_SUM)});
  const double before = fits(earlier_, main->grid) ? earlier_.energy : 0;
  RoundOffMap map{before + energy};
  if (!std::isnormal(map.energy)) return {};
  auto entry = all.begin();
  for (int axis = 0; axis < 3; ++axis) {
    for (std::int64_t i = 0; i < entries_for(main->grid[axis]); ++i) {
      const double sum = *entry++ + (before > 0 ? before * earlier_.shares[axis][i] : 0);
      map.shares[axis].push_back(static_cast<float>(std::fmin(sum / map.energy, 1)));
    }
  }
  return map;
}

LoudPlaces::LoudPlaces(const RoundOffMap& map, State& state, double most_share) {
  const Part* main = main_part(state);
  if (main == nullptr || !fits(map, main->grid)) return;
  grid_ = main->grid;
  for (int axis = 0; axis < 3; ++axis) {
    for (const float share : map.shares[axis]) excess_[axis].push_back(std::fmax(share, 0.0F));
  }
  const double least = kLoud * mean_of_least(excess_);
  for (auto& line : excess_) {
    for (double& entry : line) entry = std::max(entry - least, 0.0);
  }
  const auto nodes = static_cast<double>(volume(grid_));
  const double share = nodes * mean_of_least(excess_);
  scale_ = share > 0 ? nodes * std::min(most_share / share, 1.0) : 0;
}

double LoudPlaces::excess_at(int axis, std::int64_t plane) const {
  return excess_[axis][entry_of(plane, grid_[axis])];
}

double LoudPlaces::loudness(const Index3& node) const {
  return scale_ * std::min({excess_at(0, node[0]), excess_at(1, node[1]), excess_at(2, node[2])});
}

void LoudPlaces::shape(State& state, double even) const {
  if (empty()) return state.scale(std::sqrt(even));
  scale_nodes(
      state, grid_, [this](int axis, std::int64_t plane) { return excess_at(axis, plane); },
      [&](double x, double y, double z) {
        return even + scale_ * std::min({x, y, z});
      });
  state.for_each([&]<class T>(std::span<T> values, std::size_t array) {
    if (is_on_grid(state[array], grid_)) return;
    for (T& value : values) value *= static_cast<T>(std::sqrt(even));
  });
}

LoudPlaces LoudPlaces::with_surroundings() const {
  LoudPlaces wide = *this;
  if (empty()) return wide;
  wide.scale_ = static_cast<double>(volume(grid_));
  for (int axis = 0; axis < 3; ++axis) {
    const auto count = std::ssize(excess_[axis]);
    for (std::int64_t from = 0; from < count; ++from) {
      const double excess = excess_[axis][from];
      for (std::int64_t to = 0; excess > 0 && to < count; ++to) {
        // The axis may be periodic.
        const auto distance = std::min(std::abs(to - from), count - std::abs(to - from));
        wide.excess_[axis][to] = std::max(wide.excess_[axis][to],
                                          excess / base::square(1 + static_cast<double>(distance)));
      }
    }
  }
  return wide;
}

}  // namespace sbx::run
