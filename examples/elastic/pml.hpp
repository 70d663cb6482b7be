// A convolutional PML. Each derivative along an axis has a memory in that axis's two layers.
#pragma once

#include <array>
#include <cmath>
#include <numbers>

#include "grid.hpp"

namespace elastic {

// The two layers of one axis, side by side, are a grid of their own.
class Layers {
 public:
  Layers(const Grid& grid, int axis) : nodes(grid.nodes), box(grid.box), axis_(axis) {
    nodes[axis] = box.origin[axis] = 0;
    for (std::int64_t i = 0; i < grid.nodes[axis]; ++i) {
      if (grid.depth_in_layer(axis, i) == 0 && grid.depth_in_layer(axis, i + 0.5) == 0) continue;
      const std::int64_t plane = i - grid.box.origin[axis];
      ++nodes[axis];
      if (plane < 0) ++box.origin[axis];
      if (plane < 0 || plane >= grid.box.extent[axis]) continue;
      planes_.push_back(plane);
      for (int half = 0; half < 2; ++half) {
        const double x = std::min(grid.depth_in_layer(axis, i + 0.5 * half), 1.0);
        const double shift = std::numbers::pi * kPeak_hz * (1 - x);
        const double damping = -3 * 5000 * std::log(1e-3) / (2 * grid.width * kSpacing_m) * x * x;
        const double keep = std::exp(-(damping + shift) * kDt_s);
        keep_[half].push_back(keep);
        gain_[half].push_back(damping * (keep - 1) / (damping + shift));
      }
    }
    box.extent[axis] = std::ssize(planes_);
  }

  // Updates the memory, and adds it to the derivative, which lies on half nodes or on whole ones.
  void stretch(const Grid& grid, bool half, Values& memory, Values& derivative) const {
    const Index3& whole = grid.box.extent;
    Real* psi = memory.data();
    for (std::int64_t i = 0; i < box.extent[0]; ++i)
      for (std::int64_t j = 0; j < box.extent[1]; ++j) {
        const auto row = (axis_ == 0 ? planes_[i] : i) * whole[1] + (axis_ == 1 ? planes_[j] : j);
        for (std::int64_t k = 0; k < box.extent[2]; ++k, ++psi) {
          const std::int64_t at = axis_ == 0 ? i : axis_ == 1 ? j : k;
          Real& value = derivative[row * whole[2] + (axis_ == 2 ? planes_[k] : k)];
          *psi = keep_[half][at] * *psi + gain_[half][at] * value;
          value += *psi;
        }
      }
  }

  Index3 nodes;
  sbx::Box box;  // This rank's part of those. It may be empty.

 private:
  int axis_;
  std::vector<std::int64_t> planes_;  // Where this rank's lie in its box of the main grid.
  std::array<Values, 2> keep_;
  std::array<Values, 2> gain_;
};

}  // namespace elastic
