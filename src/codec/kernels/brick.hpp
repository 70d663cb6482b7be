// Separable transforms of small 3D arrays that stay in cache.
#pragma once

#include <algorithm>
#include <array>

#include "codec/kernels/basis.hpp"

namespace sbx::codec {

/// Where the values of `count` equal bricks lie in a work buffer: `[i][brick][j][k]`, with padded
/// rows. Small bricks are stacked so that the products stay wide.
struct BrickLayout {
  std::array<int, 3> extent{};
  int count = 1;

  [[nodiscard]] int row_stride() const { return round_up(extent[2], kLanes); }
  [[nodiscard]] int plane_rows() const { return count * extent[1]; }
  [[nodiscard]] int plane_width() const { return plane_rows() * row_stride(); }
  /// An odd number of cache lines, so that planes do not compete for the same cache sets.
  [[nodiscard]] int plane_stride() const { return plane_width() | kLanes; }
  [[nodiscard]] int buffer_size() const { return extent[0] * plane_stride(); }
  [[nodiscard]] int offset(int i, int brick, int j) const {
    return i * plane_stride() + (brick * extent[1] + j) * row_stride();
  }
};

/// `to = matrix from` along axis 0. The buffers must differ.
void transform_across_planes(const BrickLayout& layout, const Matrix& matrix, const float* from,
                             float* to);

/// Transforms axes 1 and 2 in place. The basis of axis 2 must be orthonormal. The padding of the
/// rows is ignored, and set to zero.
void analyse_planes(const BrickLayout& layout, const Basis& axis1, const Basis& axis2,
                    float* values);
void synthesise_planes(const BrickLayout& layout, const Basis& axis1, const Basis& axis2,
                       float* values);

}  // namespace sbx::codec
