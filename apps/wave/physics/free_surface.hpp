// Under a free surface, `u` is a sine series along z. Its second derivative differs from the
// periodic one by a matrix of low rank, so any periodic Laplacian serves, and the grid need not be
// mirrored. journal/free-surface.md has the derivation.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "problem.hpp"

namespace wave {

/// The matrix is `sum(row row^T)`, and `coupling` is its column for the top node. All are symmetric
/// about the line's middle, so they hold nodes 1 to `nodes / 2`, and zeros up to `stride`.
template <class T>
struct FreeSurface {
  explicit FreeSurface(const Problem& problem);

  std::int64_t nodes = 0;
  std::int64_t stride = 0;
  std::vector<T> rows;
  std::vector<T> coupling;
  /// The top node is tied to no other, so it stays at 0. With this, an error there has an energy.
  T top_diagonal = 0;
};

/// Turns the periodic Laplacian of some whole lines of `u` into that under the surface.
void correct(const FreeSurface<float>& surface, const float* u, std::span<float> laplacian);
void correct(const FreeSurface<double>& surface, const double* u, std::span<double> laplacian);

}  // namespace wave
