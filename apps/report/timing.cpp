#include "report/timing.hpp"

#include <algorithm>
#include <map>
#include <string>

namespace report {
namespace {

using nlohmann::json;
using Phases = std::map<std::string, double>;

constexpr std::size_t kMostMachines = 8;

/// A `progress` event has its start's sums, as `in_PHASE_s`. Later time shows only between events.
Phases phases_in(const std::vector<json>& events) {
  std::map<json, const json*> last_of_start;
  Phases phases;
  double booked_until = 0;  // 0 while no start is under way.
  for (const json& event : events) {
    const json& name = event["event"];
    const double time = event["time"];
    const bool ends = name == "run_finished" || name == "run_halted";
    if (name == "progress") {
      last_of_start[event["incarnation"]] = &event;
      booked_until = time;
    } else if (ends || name == "run_started") {
      if (booked_until > 0)
        phases[name == "run_finished" ? "finish" : "restarts"] += time - booked_until;
      booked_until = ends ? 0 : time;
    }
  }
  for (const auto& [start, event] : last_of_start) {
    for (const auto& [key, value] : event->items()) {
      if (key.starts_with("in_")) phases[key.substr(3, key.size() - 5)] += value.get<double>();
    }
  }
  return phases;
}

}  // namespace

json timing_in(const std::vector<json>& events, const json& summary) {
  const Phases phases = phases_in(events);
  if (!phases.contains("start")) return {};
  json timing{{"phases", phases}};
  // Busy cores make a link read as slower, which would flatter the gain.
  double link = 0;
  for (const json& event : events) {
    if (event["event"] == "progress") {
      link = std::max(link, event.value("link_bytes_per_s", 0.0));
      for (const char* key : {"phase", "left_s", "why_raw", "time"})
        timing[key] = event.value(key, json());
    } else if (event["event"] == "run_finished" || event["event"] == "run_halted") {
      timing["left_s"] = nullptr;
    }
  }
  const double steps = summary.value("steps", 0.0);
  if (link > 0 && steps > 0) {
    // A raw run has no second pass.
    const double share = steps / (steps + summary.value("steps_given_up", 0.0));
    timing["link_bytes_per_s"] = link;
    timing["raw_s"] = share * summary.value("bytes_raw", 0.0) / link;
  }
  return timing;
}

json slowest_machines(const std::vector<json>& events) {
  struct Sums {
    int readings = 0;
    double own_s = 0;
    double median_s = 0;
  };
  std::map<std::string, Sums> sums;
  int readings = 0;
  for (const json& event : events) {
    if (event["event"] != "machines_timed" || !event.contains("slow_machines")) continue;
    ++readings;
    for (std::size_t i = 0; i < event["slow_machines"].size(); ++i) {
      Sums& machine = sums[event["slow_machines"].at(i)];
      ++machine.readings;
      machine.own_s += event.at("slow_s").at(i).get<double>();
      machine.median_s += event.at("median_s").get<double>();
    }
  }
  std::vector<std::pair<std::string, Sums>> machines(sums.begin(), sums.end());
  std::ranges::stable_sort(machines, std::greater(), [](const auto& machine) {
    return machine.second.own_s - machine.second.median_s;
  });
  machines.resize(std::min(machines.size(), kMostMachines));
  auto rows = json::array();
  for (const auto& [name, sum] : machines) {
    rows.push_back({{"name", name},
                    {"own_s", sum.own_s / sum.readings},
                    {"median_s", sum.median_s / sum.readings},
                    {"readings", sum.readings},
                    {"of", readings}});
  }
  return rows;
}

}  // namespace report
