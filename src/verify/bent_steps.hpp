// The sweep's faint probe takes a bounded term for a source, and its loud one drowns it. So a step
// with such a term passes for linear, unless it is the typical one.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "verify/local_steps.hpp"

namespace sbx::run {

/// The first step that is not linear at sizes near the run's own, which begin at `amplitude`.
/// `kinds` has each step's in the sweep. The `typical` one has passed the ladder. Collective.
std::optional<std::int64_t> find_bent_step(const LocalSteps& steps,
                                           std::span<const std::int64_t> kinds,
                                           std::int64_t typical, double amplitude);

}  // namespace sbx::run
