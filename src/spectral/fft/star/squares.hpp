// The sums of squares from which the cap on whole blocks follows.
#pragma once

#include <array>
#include <cstdint>

#include "spectral/fft/star/plane.hpp"

namespace sbx::spectral::star {

/// Of one input, with how many values each sum is of.
struct Squares {
  double of_field = 0;  ///< As in space.
  double field_values = 0;
  double of_sent = 0;  ///< In whole blocks.
  double sent_values = 0;
};

/// For each lane of the strips of a plane that has rows along y.
template <class R>
std::array<double, kBundleLines<R>> squares_by_lane(const Plane<R>& plane,
                                                    std::array<std::int64_t, 2> extent);

}  // namespace sbx::spectral::star
