// What the stores' events tell of a run. They are all that a client of the library leaves.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <vector>

namespace report {

/// A run's last step is saved several times: rounded, in its verdict, and as its result.
enum class Saves : std::uint8_t { first_of_each_step, all };

/// Those of one run's stores, each once, in the order of time.
std::vector<nlohmann::json> read_events(const std::set<std::filesystem::path>& stores,
                                        Saves saves = Saves::first_of_each_step);

/// The points of the steps that count. A restart or a second pass replaces those from its own on.
std::map<double, nlohmann::json> points_in(const std::vector<nlohmann::json>& events);

/// The events for the time line.
nlohmann::json milestones(const std::vector<nlohmann::json>& events);

/// The page's summary, charts and gather, or nothing if no step was reported.
nlohmann::json results_in(const std::vector<nlohmann::json>& events);

}  // namespace report
