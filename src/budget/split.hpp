// Shares one step's allowance among all that may get noise.
#pragma once

#include <span>
#include <vector>

namespace sbx::budget {

/// One noise group of one use of a plan. The counts are over all ranks.
struct Claim {
  double sensitivity = 0;  ///< The error energy of unit noise in all of `values`. 0 means lossless.
  double values = 0;       ///< Exchanged in the use.
  double coded = 0;        ///< Those of them that are in the group, and may be rounded.
  double weight = 1;       ///< The bits that halving the noise costs each coded value.
};

/// Noise in the back leg of a pair does not reach the out leg's history, but the out leg's noise
/// spoils the prediction of both.
inline constexpr double kBackLegWeight = 0.4;

/// The noise rms for each claim, such that together they add an error energy of 1.
/// Bits go as `-weight * log(noise)` a value, so the fewest in all are sent when each claim's share
/// is in proportion to `weight * coded`.
std::vector<double> unit_noise(std::span<const Claim> claims);

}  // namespace sbx::budget
