#include "verify/loud_places.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <functional>
#include <numeric>
#include <utility>

#include "base/square.hpp"
#include "comm/late_sum.hpp"
#include "record/nodes.hpp"
#include "verify/places.hpp"

namespace sbx::run {
namespace {

using Lines = std::array<std::vector<double>, 3>;

/// A node is loud from so many times the map's mean on.
constexpr double kLoud = 4;

std::int64_t entry_of(std::int64_t plane, std::int64_t planes) {
  return std::min(plane, planes - 1) * entries_for(planes) / planes;
}

/// Zeros for each grid that an array is dense on. The first such array gives its size.
std::vector<ByPlane<double>> blank_planes(State& state) {
  std::vector<ByPlane<double>> all;
  for (std::size_t array = 0; array < state.size(); ++array) {
    const Part& part = state[array];
    const auto has_it = [&](const auto& known) { return is_on_grid(part, known.grid); };
    if (part.constant || part.indices || std::ranges::any_of(all, has_it)) continue;
    ByPlane<double>& planes = all.emplace_back(ByPlane<double>{part.grid});
    for (int axis = 0; axis < 3; ++axis) planes.entries[axis].resize(entries_for(part.grid[axis]));
  }
  return all;
}

/// Calls `work` with each entry of one list and that of the other.
void for_each_pair(auto& first, const auto& second, const auto& work) {
  for (std::size_t grid = 0; grid < std::min(first.size(), second.size()); ++grid) {
    for (int axis = 0; axis < 3 && first[grid].grid == second[grid].grid; ++axis) {
      for (std::size_t i = 0; i < first[grid].entries[axis].size(); ++i)
        work(first[grid].entries[axis][i], second[grid].entries[axis][i]);
    }
  }
}

double entry_at(const ByPlane<double>& planes, int axis, std::int64_t plane) {
  return planes.entries[axis][entry_of(plane, planes.grid[axis])];
}

/// Whether half of the entries are within this share of the middle one.
bool is_level(std::vector<double> line, double share) {
  const auto middle = line.begin() + std::ssize(line) / 2;
  std::ranges::nth_element(line, middle);
  const auto is_near = [&](double entry) { return std::abs(entry - *middle) < share * *middle; };
  return 2 * std::ranges::count_if(line, is_near) >= std::ssize(line);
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
  totals_.reset();
  const auto steps = static_cast<double>(steps_done - std::exchange(steps_done_, steps_done));
  if (!std::isfinite(energy)) return;
  auto now = blank_planes(state);
  if (planes_.empty()) planes_ = now;
  state.for_each([&](auto values, std::size_t array) {
    const Part& part = state[array];
    if (weights[array] == 0 || part.indices || values.empty()) return;
    auto& [grid, entries] =
        *std::ranges::find_if(now, [&](const auto& one) { return is_on_grid(part, one.grid); });
    const auto highest = highest_by_plane(values, part.box.extent);
    for (int axis = 0; axis < 3; ++axis) {
      for (auto plane = part.box.origin[axis]; const double size : highest[axis]) {
        double& entry = entries[axis][entry_of(plane++, grid[axis])];
        entry = std::max(entry, weights[array] * size * size);
      }
    }
  });
  energy_ += steps * energy;
  for_each_pair(planes_, now, [=](double& sum, double entry) { sum += steps * entry; });
}

struct RoundOffMapper::Totals {
  comm::LateSum energy;
  std::vector<double> highest{};
  comm::Request request{};
};

void RoundOffMapper::start_map(std::int64_t pass, const comm::Communicator& comm, State& state) {
  if (pass != pass_ || totals_) return;
  auto planes = planes_.empty() ? blank_planes(state) : planes_;
  totals_ = std::make_shared<Totals>(Totals{{comm, std::span(&energy_, 1)}});
  std::vector<double>& all = totals_->highest;
  for_each_pair(planes, planes, [&](double entry, double /*the same*/) { all.push_back(entry); });
  totals_->request = comm.start_all_reduce(std::span(all), MPI_MAX);
}

RoundOffMap RoundOffMapper::map(std::int64_t pass, const comm::Communicator& comm, State& state) {
  if (pass != pass_) return {};
  start_map(pass, comm, state);
  RoundOffMap map{earlier_.energy + totals_->energy.totals()[0]};
  totals_->request.wait();
  if (!std::isnormal(map.energy)) return {};
  auto planes = blank_planes(state);
  auto highest = totals_->highest.begin();
  for_each_pair(planes, planes, [&](double& entry, double /*the same*/) { entry = *highest++; });
  for_each_pair(planes, earlier_.shares,
                [&](double& entry, float share) { entry += earlier_.energy * share; });
  for (const auto& [grid, entries] : planes) {
    ByPlane<float>& shares = map.shares.emplace_back(ByPlane<float>{grid});
    for (int axis = 0; axis < 3; ++axis) {
      for (const double entry : entries[axis])
        shares.entries[axis].push_back(static_cast<float>(std::fmin(entry / map.energy, 1)));
    }
  }
  return map;
}

LoudPlaces::LoudPlaces(const RoundOffMap& map, double most_share, double noise) {
  // A shorter axis has too few nodes for equal errors to matter.
  constexpr std::int64_t kShortestAxis = 8;
  for (const auto& [grid, shares] : map.shares) {
    OnGrid places{{grid}};
    Lines& lines = places.loudness.entries;
    bool varies = false;
    for (int axis = 0; axis < 3; ++axis) {
      lines[axis].assign(shares[axis].begin(), shares[axis].end());
      if (grid[axis] < kShortestAxis) continue;
      places.is_same_along[axis] = is_level(lines[axis], noise);
      varies = varies || !places.is_same_along[axis];
    }
    // Random waves that fill the grid are as loud in each plane of every axis.
    if (!varies) places.is_same_along = {};
    const bool rounds_alike = std::ranges::count(places.is_same_along, true) > 0;
    const double least = rounds_alike ? 0 : kLoud * mean_of_least(lines);
    for (auto& line : lines) {
      for (double& entry : line) entry = std::max(entry - least, 0.0);
    }
    const auto nodes = static_cast<double>(volume(grid));
    const double share = nodes * mean_of_least(lines);
    if (!(share > 0)) continue;
    for (auto& line : lines) {
      for (double& entry : line) entry *= nodes * std::min(most_share / share, 1.0);
    }
    places_.push_back(std::move(places));
  }
}

auto LoudPlaces::find(const Part& part) const -> const OnGrid* {
  const auto found = std::ranges::find_if(
      places_, [&](const OnGrid& one) { return is_on_grid(part, one.loudness.grid); });
  return found == places_.end() ? nullptr : &*found;
}

void LoudPlaces::shape(State& state, double even) const {
  state.for_each([&]<class T>(std::span<T> values, std::size_t array) {
    const OnGrid* places = find(state[array]);
    if (places == nullptr) {
      for (T& value : values) value *= static_cast<T>(std::sqrt(even));
      return;
    }
    for_each_place(values, state[array].box, std::bind_front(entry_at, std::cref(places->loudness)),
                   [=](T& value, double x, double y, double z) {
                     value *= static_cast<T>(std::sqrt(even + std::min({x, y, z})));
                   });
  });
}

void LoudPlaces::add_noise(State& state, std::span<const double> sizes, double amplitude,
                           std::uint64_t seed, bool spares_zeros) const {
  state.for_each([&]<class T>(std::span<T> values, std::size_t array) {
    const Part& part = state[array];
    const OnGrid* places = find(part);
    if (places == nullptr || sizes[array] == 0) return;
    const Index3 strides{part.grid[1] * part.grid[2], part.grid[2], 1};
    const auto along = [&](int axis, std::int64_t plane) {
      return std::pair(entry_at(places->loudness, axis, plane),
                       places->is_same_along[axis] ? 0 : plane * strides[axis]);
    };
    const double unit = 0x1p-63 * amplitude * sizes[array];
    for_each_place(values, part.box, along, [&](T& value, auto x, auto y, auto z) {
      const double loudness = std::min({x.first, y.first, z.first});
      if (loudness == 0 || (spares_zeros && value == 0)) return;
      const auto bits = bits_at(~((seed << 32) + array), x.second + y.second + z.second);
      value += static_cast<T>(unit * std::sqrt(loudness) *
                              static_cast<double>(static_cast<std::int64_t>(bits)));
    });
  });
}

LoudPlaces LoudPlaces::with_surroundings() const {
  LoudPlaces wide = *this;
  for (OnGrid& places : wide.places_) {
    for (std::vector<double>& line : places.loudness.entries) {
      const auto count = std::ssize(line);
      for (std::int64_t from = 0; const double loudness : std::vector(line)) {
        for (std::int64_t to = 0; loudness > 0 && to < count; ++to) {
          // The axis may be periodic.
          const auto distance = std::min(std::abs(to - from), count - std::abs(to - from));
          line[to] = std::max(line[to], loudness / base::square(1 + static_cast<double>(distance)));
        }
        ++from;
      }
    }
  }
  return wide;
}

}  // namespace sbx::run
