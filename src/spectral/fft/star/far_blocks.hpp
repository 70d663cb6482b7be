// The couplings between blocks that do not touch.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "spectral/fft/star/model.hpp"
#include "spectral/lines/matrix.hpp"

namespace sbx::spectral::star {

struct FarPlaces {
  /// For each block, the row of `far` that gives each of its moments, if any does.
  std::vector<std::map<std::int64_t, std::int64_t>> of_blocks;
  double more_squares_left_out = 0;
};

/// The columns of `far` are the blocks' moments, and then the rows of `to_groups`.
template <class R>
FarPlaces fill_far(Matrix<R>& to_groups, Matrix<R>& far, Model& model, std::size_t number,
                   std::span<const Range> moments);

}  // namespace sbx::spectral::star
