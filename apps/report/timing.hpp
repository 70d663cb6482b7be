// What a run's events tell of its time. See journal/time-left.md.
#pragma once

#include <nlohmann/json.hpp>
#include <vector>

namespace report {

/// The seconds in each phase over all starts, the time left, and an estimate of a raw run's time.
/// Null if the events have none of that, as those of an earlier release.
nlohmann::json timing_in(const std::vector<nlohmann::json>& events, const nlohmann::json& summary);

/// The machines that were among the slowest in any reading, the one that cost most first.
nlohmann::json slowest_machines(const std::vector<nlohmann::json>& events);

}  // namespace report
