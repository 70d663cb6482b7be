// Two layers in a cube with a sponge around it, and a source. The port leaves this file alone.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <vector>

constexpr std::int64_t kSide = 48;
constexpr std::int64_t kSteps = 160;

/// The coefficients in a slab of planes along x.
struct Model {
  std::vector<double> c2_dt2, damping, source;

  Model(std::int64_t first_plane, std::int64_t planes) {
    const auto sponge = [](std::int64_t at) {
      const double depth = std::max(0.0, 1 - std::min(at, kSide - 1 - at) / 8.0);
      return 0.1 * depth * depth;
    };
    for (std::int64_t x = first_plane; x < first_plane + planes; ++x)
      for (std::int64_t y = 0; y < kSide; ++y)
        for (std::int64_t z = 0; z < kSide; ++z) {
          c2_dt2.push_back(z < 28 ? 0.04 : 0.09);
          damping.push_back(sponge(x) + sponge(y) + sponge(z));
          source.push_back(x == 20 && y == 24 && z == 18 ? 1 : 0);
        }
  }
};

inline double wavelet(std::int64_t step) {
  const double q = std::pow((step - 40) / 10.0, 2);
  return (1 - 2 * q) * std::exp(-q);
}
