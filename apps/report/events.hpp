// What the stores' events tell of a run. They are all that a client of the library leaves.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <set>
#include <vector>

namespace report {

/// Those of one run's stores, each once, in the order of time.
std::vector<nlohmann::json> read_events(const std::set<std::filesystem::path>& stores);

/// The events for the time line.
nlohmann::json milestones(const std::vector<nlohmann::json>& events);

/// The page's summary, charts and gather, or nothing if no step was reported.
nlohmann::json results_in(const std::vector<nlohmann::json>& events);

}  // namespace report
