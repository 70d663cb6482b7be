// Local cosines: the values on both sides of each seam between bricks are folded into an even and
// an odd part, which each brick's basis then continues smoothly. It is orthonormal. Without it, a
// wave that is cut at a seam leaks into high wavenumbers, and its error lines up along the seam.
#pragma once

#include <array>
#include <vector>

#include "codec/field/header.hpp"

namespace sbx::codec::field {

class Lapping {
 public:
  explicit Lapping(const Header& header);

  /// The whole bricks that the values in `box` depend on. Boxes are relative to the piece.
  [[nodiscard]] Box support_of(const Box& box) const;
  /// At the seams inside `region`, which is whole bricks and over which `values` is dense.
  void fold(const Box& region, float* values) const;
  void unfold(const Box& region, float* values) const;

  /// Between a folded brick in a work buffer and its coefficients. The first spoils its input.
  void analyse(const Box& brick, float* space, float* spectrum) const;
  void synthesise(const Box& brick, const float* spectrum, float* space) const;

 private:
  void fold_along(int axis, const Box& region, float* values, float sign) const;
  [[nodiscard]] const Basis& basis(const Box& brick, int axis) const;

  Index3 extent_;
  Index3 edge_;
};

}  // namespace sbx::codec::field
