// The earth model: vacuum, an optional sea, and a basin of sediments in a crust with a gradient.
#pragma once

#include <array>
#include <cmath>

#include "grid.hpp"

namespace elastic {

struct Rock {
  double rho = 0;
  double lambda = 0;
  double mu = 0;
};

inline Rock rock_at(const Grid& grid, Index3 node, double basin_vp) {
  for (int a = 0; a < 3; ++a) node[a] %= grid.nodes[a];
  if (node[2] < grid.air) return {};
  if (node[2] < grid.air + grid.sea) return {1000, 1000 * 1500.0 * 1500, 0};
  const double x = node[0] / double(grid.nodes[0]) - 0.55;
  const double y = node[1] / double(grid.nodes[1]) - 0.5;
  const double depth = (node[2] - grid.air - grid.sea) * kSpacing_m;
  const bool is_basin = depth < 700 * std::exp(-(x * x + y * y) / 0.04) - 50;
  const double vp = is_basin ? basin_vp + 0.6 * depth : std::min(3800 + 0.4 * depth, 5000.0);
  const double vs = vp / 1.8;
  const double rho = 310 * std::pow(vp, 0.25);
  return {rho, rho * (vp * vp - 2 * vs * vs), rho * vs * vs};
}

// Each coefficient is at the staggered place of the array that it updates.
struct Medium {
  Values lambda;
  std::array<Values, 4> mu;  // At the normal stresses, and at yz, xz and xy.
  std::array<Values, 3> buoyancy;
  Values taper;  // A sponge's, or 1.

  Medium(const Grid& grid, double basin_vp, bool has_sponge)
      : lambda(grid.size()), taper(grid.size(), 1) {
    mu.fill(lambda);
    buoyancy.fill(lambda);
    const auto rock = [&](Index3 node) { return rock_at(grid, node, basin_vp); };
    const auto next = [](Index3 node, int axis) { return ++node[axis], node; };
    grid.for_each([&](std::size_t n, Index3 p) {
      lambda[n] = rock(p).lambda;
      mu[0][n] = rock(p).mu;
      for (int a = 0; a < 3; ++a) {
        const double rho = rock(p).rho + rock(next(p, a)).rho;
        buoyancy[a][n] = rho > 0 ? 2 / rho : 0;
        const auto [b, c] = kAxesOf[3 + a];
        mu[1 + a][n] = 4 / (1 / rock(p).mu + 1 / rock(next(p, b)).mu + 1 / rock(next(p, c)).mu +
                            1 / rock(next(next(p, b), c)).mu);
        if (has_sponge) taper[n] *= std::exp(-0.12 * std::pow(grid.depth_in_layer(a, p[a]), 2));
      }
    });
  }
};

}  // namespace elastic
