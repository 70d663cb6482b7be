// What the receivers read of test states. See journal/units-of-traces.md.
#pragma once

#include <span>
#include <vector>

#include "verify/trial.hpp"

namespace sbx::run {

struct Gains {
  /// By array, and by receiver of this rank: about the most that it reads where no value is over 1.
  std::vector<std::vector<double>> by_array{};
  /// By receiver of any rank: the same where all arrays have the same energy.
  std::vector<double> units{};
};

/// See `Identity::sizes`. It takes no step. Collective.
Gains measure_gains(Trial& trial, std::span<const double> sizes);

}  // namespace sbx::run
