// Built-in models use only exactly rounded arithmetic, never libm's sin or exp: their bits go into
// the fingerprint, which must be the same on every machine.
#include <algorithm>
#include <cmath>

#include "model/readers.hpp"

namespace wave {
namespace {

template <class Speed>
std::vector<double> tabulate(const Box& box, Speed speed) {
  std::vector<double> speeds(sbx::volume(box.extent));
  for_each_node(box, [&](const Index3& node, std::int64_t at) { speeds[at] = speed(node); });
  return speeds;
}

/// From -1 to 1.
double noise(std::uint64_t seed, std::int64_t index) {
  return static_cast<double>(mix(seed, index) >> 11) * 0x1p-52 - 1;
}

double smooth_step(double t) { return t * t * (3 - 2 * t); }

/// Smooth and periodic, with period 1 and range -1 to 1.
double ripple(double phase) {
  return 2 * smooth_step(std::abs(2 * (phase - std::floor(phase)) - 1)) - 1;
}

/// A node's place between two knots of a coarser periodic lattice.
struct Between {
  std::array<std::int64_t, 2> knots;
  double weight;
};

/// Adds random values at knots `cells` apart, interpolated smoothly and times `strength`.
void add_octave(std::uint64_t seed, double cells, double strength, const Index3& grid,
                const Box& box, std::vector<double>& sum) {
  Index3 knots{};
  std::array<std::vector<Between>, 3> places;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    knots[axis] = std::max<std::int64_t>(std::llround(grid[axis] / cells), 1);
    for (std::int64_t i = 0; i < box.extent[axis]; ++i) {
      const auto scaled = (box.origin[axis] + i) * knots[axis];
      const auto below = scaled / grid[axis];
      const double fraction = static_cast<double>(scaled % grid[axis]) / grid[axis];
      places[axis].push_back({{below, (below + 1) % knots[axis]}, smooth_step(fraction)});
    }
  }
  const auto blend = [](const Between& place, auto value) {
    return (1 - place.weight) * value(place.knots[0]) + place.weight * value(place.knots[1]);
  };
  std::vector<double> column(knots[2]);
  auto next = sum.begin();
  for (const auto& x : places[0]) {
    for (const auto& y : places[1]) {
      for (std::int64_t k = 0; k < knots[2]; ++k) {
        column[k] = blend(x, [&](auto i) {
          return blend(y, [&](auto j) { return noise(seed, (i * knots[1] + j) * knots[2] + k); });
        });
      }
      for (const auto& z : places[2])
        *next++ += strength * blend(z, [&](auto k) { return column[k]; });
    }
  }
}

/// `x`, `y` and `z` are shares of the box.
double basin_speed(double x, double y, double z) {
  constexpr double kSeaFloor = 0.13;
  if (z < kSeaFloor) return 1500;
  const double burial = (z - kSeaFloor) / (1 - kSeaFloor);
  const double faults = std::clamp(std::floor((x - 0.35 * burial - 0.25) / 0.14), 0.0, 3.0);
  const double fold = 0.09 * ripple(1.3 * x + 0.2) + 0.015 * ripple(y);
  const double age = burial + std::min(4 * burial, 1.0) * (fold + 0.045 * faults);
  if (age > 0.72 && age < 0.72 + 0.12 * ripple(x + 0.75)) return 4700;
  const auto bed = static_cast<std::int64_t>(std::floor(48 * age));
  return std::clamp(1600 + 2500 * age + (100 + 450 * burial) * noise(7, bed), 1550.0, 4600.0);
}

}  // namespace

std::vector<double> evaluate(const LayeredModel& model, const Problem& problem, const Box& box) {
  return tabulate(box, [&](const Index3& node) {
    // In binary, 3 * 0.3 is just under 0.9.
    constexpr double kRoundOff = 1 + 1e-12;
    const auto below =
        std::ranges::upper_bound(model.depths_m, node[2] * problem.spacing_m[2] * kRoundOff);
    return model.speeds_m_per_s[below - model.depths_m.begin()];
  });
}

std::vector<double> evaluate(const RandomModel& model, const Problem& problem, const Box& box) {
  std::vector<double> speeds(sbx::volume(box.extent));
  double variance = 0;
  // Each halving of the scale halves the variance, as in an exponentially correlated medium.
  for (int octave = 0; std::ldexp(model.correlation_cells, 1 - octave) >= 2; ++octave) {
    const double share = std::ldexp(1.0, -octave);
    add_octave(mix(model.seed, octave), 2 * model.correlation_cells * share, std::sqrt(share),
               problem.grid, box, speeds);
    variance += share;
  }
  // An octave's rms is about 0.4, so the range is cut at 2.5 standard deviations.
  const double half_range = (model.max_m_per_s - model.min_m_per_s) / 2;
  for (auto& speed : speeds) {
    speed =
        model.min_m_per_s + half_range * (1 + std::clamp(speed / std::sqrt(variance), -1.0, 1.0));
  }
  return speeds;
}

std::vector<double> evaluate(const BasinModel& /*model*/, const Problem& problem, const Box& box) {
  return tabulate(box, [&](const Index3& node) {
    const auto share = [&](int axis) {
      return static_cast<double>(node[axis]) / problem.grid[axis];
    };
    return basin_speed(share(0), share(1), share(2));
  });
}

}  // namespace wave
