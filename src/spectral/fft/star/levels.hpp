// The noise that each leg of the star may get under `Compress::round_off`. A term may add
//   B = (kLevel * 2^-24 * its rms gain * its input's rms)^2
// to each value of its output. Half of that goes to the legs out, and half to those that return.
// Every mode of a half does about the same harm, which takes the fewest bits. See
// journal/round-off.md.
#pragma once

#include <array>
#include <cstddef>
#include <span>
#include <vector>

#include "spectral/fft/star/wiring.hpp"

namespace sbx::spectral::star {

class Levels {
 public:
  template <class R>
  Levels(const Symbols<R>& symbols, const std::array<Line<R>, 2>& lines, const Mesh& mesh,
         const Routing& routing, const Wiring<R>& wiring, const Index3& grid);

  /// The noise's rms, from the mean square of each input as it lies in the star's arrays.
  [[nodiscard]] double of_leg(std::size_t leg, std::span<const double> mean_squares) const;

 private:
  struct Share {
    std::size_t input;
    double of_mean_square;
  };
  std::vector<std::vector<Share>> variances_;  ///< By leg.
};

}  // namespace sbx::spectral::star
