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
};

/// The noise rms for each claim, such that together they add an error energy of 1.
/// Bits go as `-log(noise)` a value, so the fewest in all are sent when each claim's share
/// is in proportion to `coded`.
std::vector<double> unit_noise(std::span<const Claim> claims);

}  // namespace sbx::budget
