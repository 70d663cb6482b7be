// Between a bundle of blocks and their edge modes.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "spectral/lines/bundle.hpp"

namespace sbx::spectral {

/// Modes that are even and odd about the block's middle in turn, so a folded block needs only half
/// of each.
template <class T>
class Projection {
 public:
  /// `vectors` holds the modes one after another, each of `size` values.
  Projection(std::int64_t size, std::span<const double> vectors);

  [[nodiscard]] std::int64_t modes() const { return modes_; }

  /// Finds the modes of `block - less`.
  void project(const Point<T>* block, const Point<T>* less, Point<T>* modes);
  /// Adds `scale` times the modes to `block`.
  void expand(const Point<T>* modes, T scale, Point<T>* block);

 private:
  std::int64_t size_;
  std::int64_t modes_;
  std::vector<T> halves_;         ///< The first `(size + 1) / 2` values of each mode.
  std::vector<Point<T>> folded_;  ///< The even and the odd part of each of those points.
};

}  // namespace sbx::spectral
