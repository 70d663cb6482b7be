// Small dense matrix products. Every transform is one, so any size and any basis runs at full
// speed.
#pragma once

#include <cstddef>

#include "codec/kernels/aligned.hpp"

namespace sbx::codec {

template <class T>
struct Rows {
  T* data;
  std::ptrdiff_t stride;
};

/// Row-major, with each row padded by zeros to whole vectors.
class Matrix {
 public:
  Matrix() = default;
  Matrix(int rows, int columns)
      : stride_(round_up(columns, kLanes)), values_(static_cast<std::size_t>(rows * stride_)) {}

  float& operator()(int row, int column) { return values_[row * stride_ + column]; }
  float operator()(int row, int column) const { return values_[row * stride_ + column]; }
  [[nodiscard]] Rows<const float> rows() const { return {values_.data(), stride_}; }

 private:
  std::ptrdiff_t stride_ = 0;
  AlignedVector<float> values_;
};

/// `height x depth` times `depth x width`. The width is rounded up to whole vectors, so rows
/// need room for a multiple of `kLanes`.
struct ProductShape {
  int height;
  int depth;
  int width;
};

/// `c = a b`. Every CPU gives the same bits.
void multiply(Rows<const float> a, Rows<const float> b, Rows<float> c, ProductShape shape);

}  // namespace sbx::codec
