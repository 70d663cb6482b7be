// A source's *onset* is the step in which it first fires. A store has one sum for each onset, of
// what its sources alone make of a state at rest. So no source of another onset can hide a faint
// one, and those that are yet to fire may be edited. See journal/changes-at-any-size.md.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "verify/local_steps.hpp"

namespace sbx::run {

/// The onset of a source that never fires.
inline constexpr std::int64_t kNever = INT64_MAX;

/// For each step, the projection of its onset's sources at their test `amplitudes`. Onsets that
/// share no node share their test steps. Collective.
std::vector<Projection> project_onsets(const LocalSteps& steps,
                                       std::span<const std::int64_t> onsets,
                                       std::span<const double> amplitudes);

/// The groups of successive onsets that may get tiles. See verify/source_marks.hpp.
Firings group_onsets(std::span<const std::int64_t> onsets);

}  // namespace sbx::run
