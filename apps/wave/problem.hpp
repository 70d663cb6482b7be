// What is simulated: everything that a checkpoint's fingerprint covers.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <numbers>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "interpolation.hpp"
#include "sbx/box.hpp"
#include "sbx/error.hpp"
#include "sbx/geometry.hpp"

namespace wave {

using sbx::Box;
using sbx::Index3;
using sbx::View;
using Vector3 = std::array<double, 3>;

enum class Precision { float32, float64 };

/// A position in the grid.
struct Point {
  Index3 node{};    ///< The nearest.
  Vector3 shift{};  ///< From there, in cells.

  [[nodiscard]] double cells(int axis) const { return node[axis] + shift[axis]; }
  bool operator==(const Point&) const = default;
};

/// It fires the problem's wavelet, or without one a Ricker wavelet.
struct Source {
  Point point{};
  double peak_hz = 0;
  double delay_s = 0;
  double amplitude = 0;

  [[nodiscard]] Source fired(const Point& at, double later_s, double factor) const {
    return {at, peak_hz, delay_s + later_s, amplitude * factor};
  }
};

/// No width means a periodic box.
struct Sponge {
  std::int64_t width_cells = 0;
  double g_max_per_s = 0;

  [[nodiscard]] bool absorbs() const { return width_cells > 0 && g_max_per_s > 0; }

  /// From 0 at its inner edge to 1 at the grid's, for node `i` of an axis of `n`. An axis of
  /// one node has no edges.
  [[nodiscard]] double depth(double i, std::int64_t n) const {
    if (width_cells == 0 || n == 1) return 0;
    return std::max(width_cells - std::min(i, n - 1 - i), 0.0) / width_cells;
  }
};

/// `exp` of minus this is 0 in a `double`.
inline constexpr double kSilentExponent = 1000;

struct Problem {
  Index3 grid{};
  Vector3 spacing_m{};
  double dt_s = 0;
  Precision precision = Precision::float32;
  Sponge sponge{};
  std::vector<Source> sources{};
  std::vector<Point> receivers{};
  SampledWavelet wavelet{};
  bool free_surface = false;
  bool between_nodes = false;          ///< Otherwise a position is moved to its nearest node.
  std::optional<std::int64_t> shot{};  ///< Its number in a survey.
  /// One of those releases began the run. It keeps their stencils and their fingerprint.
  bool as_up_to_0_5 = false;
  /// A release up to 0.6 began the run, and left out the forces of tails.hpp for its many sources.
  bool lacks_tails = false;

  [[nodiscard]] Vector3 position_m(const Point& point) const {
    Vector3 metres{};
    for (int axis = 0; axis < 3; ++axis) metres[axis] = point.cells(axis) * spacing_m[axis];
    return metres;
  }
  /// Its source is the first.
  [[nodiscard]] sbx::Geometry geometry() const {
    sbx::Geometry all{.grid = grid, .spacing_m = spacing_m, .dt_s = dt_s};
    for (const Point& receiver : receivers) all.receivers_m.push_back(position_m(receiver));
    if (!sources.empty()) all.source_m = position_m(sources.front().point);
    return all;
  }
  /// Beyond a free surface, the field is its own mirror image with the other sign.
  [[nodiscard]] bool is_odd(int axis) const { return axis == 2 && free_surface; }
  [[nodiscard]] std::int64_t period(int axis) const { return grid[axis] * (is_odd(axis) ? 2 : 1); }
  /// Along each axis, by the shorter way round.
  [[nodiscard]] Vector3 apart_m(const Point& a, const Point& b) const {
    Vector3 metres{};
    for (int axis = 0; axis < 3; ++axis) {
      const double cells = std::abs(a.cells(axis) - b.cells(axis));
      metres[axis] = std::min(cells, period(axis) - cells) * spacing_m[axis];
    }
    return metres;
  }
  [[nodiscard]] std::vector<Point> source_points() const {
    std::vector<Point> points(sources.size());
    std::ranges::transform(sources, points.begin(), &Source::point);
    return points;
  }
  /// Whether nothing holds the field's mean in place.
  [[nodiscard]] bool has_free_mean() const { return !sponge.absorbs() && !free_surface; }

  [[nodiscard]] double cell_volume() const { return spacing_m[0] * spacing_m[1] * spacing_m[2]; }

  /// Each source's value in step `n`. Every rank needs them all, so neighbours in the list that
  /// fire together share their exponential.
  [[nodiscard]] std::vector<double> wavelets(std::int64_t n) const { return wavelets(sources, n); }
  [[nodiscard]] std::vector<double> wavelets(std::span<const Source> some, std::int64_t n) const {
    std::vector<double> values(some.size());
    for (std::size_t i = 0; i < some.size();) {
      const Source& first = some[i];
      const double time_s = n * dt_s - first.delay_s;
      double shape = 0;
      double decay = 1;
      if (!wavelet.samples.empty()) {
        shape = wavelet.at(time_s, dt_s);
      } else if (const double q = std::pow(std::numbers::pi * first.peak_hz * time_s, 2);
                 !(q > kSilentExponent)) {
        shape = 1 - 2 * q;
        decay = std::exp(-q);
      } else {
        ++i;
        continue;
      }
      do {
        values[i] = some[i].amplitude * shape * decay;
      } while (++i < some.size() && some[i].delay_s == first.delay_s &&
               some[i].peak_hz == first.peak_hz);
    }
    return values;
  }

  /// In the steps after this one, all `wavelets` are 0. It may be past any count of steps.
  [[nodiscard]] double last_firing_step() const {
    double end_s = 0;
    for (const Source& source : sources) {
      const double length_s = wavelet.samples.empty()
                                  ? std::sqrt(kSilentExponent) / (std::numbers::pi * source.peak_hz)
                                  : wavelet.end_s(dt_s);
      end_s = std::max(end_s, source.delay_s + length_s);
    }
    return end_s / dt_s + 1;
  }
};

/// Where `node` lies in an array that is dense over `box`, or -1 if it lies outside.
constexpr std::int64_t offset_in(const Box& box, const Index3& node) {
  std::int64_t offset = 0;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const auto i = node[axis] - box.origin[axis];
    if (i < 0 || i >= box.extent[axis]) return -1;
    offset = offset * box.extent[axis] + i;
  }
  return offset;
}

/// Calls `visit(node, offset)` for each node of `box`, in the order of a dense array.
template <class Visit>
void for_each_node(const Box& box, Visit visit) {
  const auto [x, y, z] = box.origin;
  std::int64_t offset = 0;
  for (auto i = x; i < x + box.extent[0]; ++i) {
    for (auto j = y; j < y + box.extent[1]; ++j) {
      for (auto k = z; k < z + box.extent[2]; ++k) visit(Index3{i, j, k}, offset++);
    }
  }
}

template <class... Args>
sbx::Error bad_input(fmt::format_string<Args...> format, Args&&... args) {
  return {sbx::Exit::bad_input, fmt::format(format, std::forward<Args>(args)...)};
}

}  // namespace wave
