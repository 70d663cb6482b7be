// Between a bundle of blocks and their edge modes.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "spectral/lines/matrix.hpp"

namespace sbx::spectral::fft {

/// The taps of several convolutions.
using Family = std::vector<std::vector<double>>;

template <class R>
class BlockModes {
 public:
  /// Those of what each convolution gives a block on the whole line, less what it gives it alone.
  /// There is at least one, since its arrival is what shows that the block has left.
  BlockModes(const Family& on_line, const Family& on_block, double cut, double scale);

  [[nodiscard]] std::int64_t count() const { return std::ssize(sums_); }
  /// Of each mode's values.
  [[nodiscard]] std::span<const double> sums() const { return sums_; }

  /// Once for each use of the operator; see `Matrix::round`.
  void round();
  /// Finds the modes of `block - less`.
  void project(const Point<R>* block, const Point<R>* less, Point<R>* modes);
  /// Adds the modes, times the constructor's `scale`, to `block`.
  void expand(const Point<R>* modes, Point<R>* block);

 private:
  std::vector<double> sums_;
  Matrix<R> analysis_;
  Matrix<R> synthesis_;
  std::vector<Point<R>> folded_;
};

}  // namespace sbx::spectral::fft
