#include "verify/step_parts.hpp"

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>
#include <vector>

#include "record/nodes.hpp"
#include "verify/tiles.hpp"

namespace sbx::run {
namespace {

constexpr double kOverTheQuartile = 64;

/// How far the loudest part may move, given the `changes` of the steadiest quarter of the parts.
/// They count by their squares, since a faint one says nothing of a loud one's round-off.
double round_off_of(std::span<const double> changes, std::span<const double> sizes) {
  std::vector<std::pair<double, double>> shares_and_squares;
  double left = 0;
  for (std::size_t part = 0; part < sizes.size(); ++part) {
    const double squares = sizes[part] * sizes[part];
    if (!std::isnormal(squares) || std::isnan(changes[part])) continue;
    shares_and_squares.emplace_back(changes[part] / sizes[part], squares);
    left += squares / 4;
  }
  std::ranges::sort(shares_and_squares);
  for (const auto& [share, squares] : shares_and_squares) {
    left -= squares;
    if (left <= 0) return kOverTheQuartile * share * std::ranges::max(sizes);
  }
  return 0;
}

}  // namespace

void StepParts::add(State& state, std::size_t array, double size) {
  constexpr std::int64_t kEdge = 8;
  const Index3& grid = state[array].grid;
  state.visit(array, [&](auto values) {
    const auto add_line = [&](std::int64_t place, std::int64_t node, std::int64_t length) {
      const auto line = values.subspan(place, length);
      if (std::ranges::count(line, 0) == length) return;
      const std::int64_t row = node / grid[2];
      const std::uint64_t column = bits_at(row / grid[1] / kEdge, row % grid[1] / kEdge);
      for (std::int64_t z = node % grid[2]; const double value : line) {
        const std::uint64_t bits = bits_at(array, node);
        sums[bits_at(column, z++ / kEdge) % kOfAKind] += weight_of(bits) * value / size;
        sums[kOfAKind + bits_at(0, node++) % kOfAKind] += weight_of(scramble(bits)) * value / size;
        largest = std::max(largest, std::abs(value) / size);
      }
    };
    for_each_line(state[array], std::ssize(values), add_line);
  });
}

// A step may have the round-off of its own values, and also that of the same sources at their peak.
bool StepParts::has_odd_part(const Sums& then, const Sums& peaks, double strongest) const {
  constexpr double kOfFewCubes = 5 * kFloatShare;
  Sums changes{};
  Sums sizes{};
  for (std::size_t part = 0; part < kCount; ++part) {
    changes[part] = std::abs(sums[part] - then[part]);
    sizes[part] = std::abs(then[part]);
  }
  const double node = std::max(largest, strongest);
  const auto stands_out = [&](std::size_t first, double floor) {
    const auto own = std::span(changes).subspan(first, kOfAKind);
    const auto own_sizes = std::span(sizes).subspan(first, kOfAKind);
    return std::ranges::max(own) > floor + std::min(round_off_of(own, own_sizes),
                                                    2 * kFloatShare * std::ranges::max(own_sizes));
  };
  // Many nodes reach all parts of their kind, and a few have little round-off.
  Sums of_nodes = changes;
  std::ranges::sort(std::span(of_nodes).last(kOfAKind), {},
                    [](double x) { return std::fmax(x, 0); });
  return stands_out(0, kOfFewCubes * node + round_off_of(std::span(changes).first(kOfAKind),
                                                         std::span(peaks).first(kOfAKind))) ||
         stands_out(kOfAKind,
                    kFloatShare * node + kOverTheQuartile * of_nodes[kOfAKind + kOfAKind / 4]);
}

}  // namespace sbx::run
