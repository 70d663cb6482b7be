// A sum of results that should cancel is held to the round-off of the whole grid, which hides a
// term on a few nodes. This looks for such a term value by value.
// See journal/local-differences.md.
#pragma once

#include <functional>

#include "verify/local_steps.hpp"

namespace sbx::run {

/// Collective. That of the probe whose largest values the arrays with energy have.
double amplitude_in_energy(const LocalSteps& steps);

/// Collective. The state holds what `take(1)` leaves, and does so again afterwards. Says whether a
/// value with energy exceeds a probe of the `limit`'s amplitude, stands out from its array, and is
/// no round-off. `take(factor)` must scale its inputs, which gives a term other round-off.
bool has_local_term(const LocalSteps& steps, double limit,
                    const std::function<void(double factor)>& take);

}  // namespace sbx::run
