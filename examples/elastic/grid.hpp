// This rank's part of the grid, and the names of a tensor's components.
#pragma once

#include <algorithm>
#include <cstdint>
#include <sbx/box.hpp>
#include <vector>

#ifndef REAL
#define REAL float
#endif

namespace elastic {

using Real = REAL;
using Values = std::vector<Real>;  // One for each node of a box, in C order.
using sbx::Index3;

constexpr double kSpacing_m = 50;
constexpr double kDt_s = 2.4e-3;
constexpr double kPeak_hz = 4;

// Stresses are in Voigt's order: xx, yy, zz, yz, xz, xy.
constexpr int kVoigt[3][3] = {{0, 5, 4}, {5, 1, 3}, {4, 3, 2}};
constexpr int kAxesOf[6][2] = {{0, 0}, {1, 1}, {2, 2}, {1, 2}, {0, 2}, {0, 1}};

struct Grid {
  Index3 nodes{};
  sbx::Box box{};          // This rank's.
  std::int64_t air = 0;    // Planes of vacuum on top, which make a free surface.
  std::int64_t sea = 0;    // Planes of water under those.
  std::int64_t width = 0;  // Of the absorbing layers.

  std::size_t size() const { return sbx::volume(box.extent); }

  // Calls work(place in this rank's arrays, node).
  void for_each(auto&& work) const {
    std::size_t n = 0;
    for (std::int64_t i = 0; i < box.extent[0]; ++i)
      for (std::int64_t j = 0; j < box.extent[1]; ++j)
        for (std::int64_t k = 0; k < box.extent[2]; ++k)
          work(n++, Index3{i + box.origin[0], j + box.origin[1], k + box.origin[2]});
  }

  // Negative if another rank has the node.
  std::int64_t place_of(Index3 node) const {
    for (int a = 0; a < 3; ++a)
      if ((node[a] -= box.origin[a]) < 0 || node[a] >= box.extent[a]) return -1;
    return (node[0] * box.extent[1] + node[1]) * box.extent[2] + node[2];
  }

  // How far `x` lies in the absorbing layers of that axis, from 0 to 1.
  double depth_in_layer(int axis, double x) const {
    const double low = axis == 2 && air > 0 ? 0 : width - x;
    return std::max({low, x - (nodes[axis] - 1 - width), 0.0}) / width;
  }
};

}  // namespace elastic
