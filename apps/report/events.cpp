#include "report/events.hpp"

#include <algorithm>
#include <fstream>
#include <map>
#include <set>
#include <tuple>

#include "store/event.hpp"
#include "store/store.hpp"

namespace report {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

bool is_milestone(const json& name) {
  static const std::set<json> kNames{"run_started",  "restored",          "checkpoint_saved",
                                     "run_halted",   "checkpoint_failed", "run_finished",
                                     "machine_slow", "machines_changing"};
  return kNames.contains(name);
}

bool is_result(const json& name) {
  return name == "progress" || name == "checked" || name == "judged" || name == "traces_audited" ||
         name == "machines_timed";
}

json gather_in(const json& audit) {
  json gather{{"step_stride", audit.at("step_stride")},
              {"receiver_stride", audit.at("receiver_stride")}};
  const std::vector<int> levels = audit.at("levels");
  const std::int64_t length = audit.at("length");
  for (auto first = levels.begin(); length > 0 && levels.end() - first >= length; first += length) {
    gather["traces"].push_back({{"levels", std::vector(first, first + length)}});
  }
  return gather.contains("traces") ? gather : json();
}

}  // namespace

// Every machine logs the same events, so each is kept with its earliest time.
std::vector<json> read_events(const std::set<fs::path>& stores, Saves saves) {
  std::map<std::tuple<json, json, json, json>, json> unique;
  for (const auto& store : stores) {
    std::ifstream file(store / sbx::checkpoint::kEventsName);
    for (std::string line; std::getline(file, line);) {
      // A crash may have cut a line short.
      auto event = json::parse(sbx::checkpoint::after_zeros(line), nullptr, false);
      if (!event.is_object() || !event["time"].is_number()) continue;
      if (!is_milestone(event["event"]) && !is_result(event["event"])) continue;
      auto& kept =
          unique[{event["incarnation"], event["step"], event["event"],
                  json::array({event.value("phase", json()), event.value("test_steps", json()),
                               saves == Saves::all ? event.value("checkpoint", json()) : json()})}];
      if (kept.is_null() || event["time"] < kept["time"]) kept = event;
    }
  }
  std::vector<json> events;
  events.reserve(unique.size());
  for (const auto& [key, event] : unique) events.push_back(event);
  std::ranges::sort(events, {}, [](const json& event) { return event["time"].get<double>(); });
  return events;
}

std::map<double, json> points_in(const std::vector<json>& events) {
  std::map<double, json> points;
  for (const json& event : events) {
    if (event.at("event") != "progress" || event.at("steps_done").empty()) continue;
    const json& steps = event.at("steps_done");
    points.erase(points.lower_bound(steps.front()), points.end());
    for (std::size_t i = 0; i < steps.size(); ++i) {
      json& point = points[steps[i]] = {{"step", steps[i]}};
      for (const auto& [key, column] : event.items()) {
        if (column.is_array()) point[key] = column.at(i);
      }
    }
  }
  return points;
}

json milestones(const std::vector<json>& events) {
  auto shown = json::array();
  std::ranges::copy_if(events, std::back_inserter(shown),
                       [](const json& event) { return is_milestone(event["event"]); });
  return shown;
}

json results_in(const std::vector<json>& events) {
  const auto points = points_in(events);
  if (points.empty()) return json::object();
  json data;
  json& summary = data["summary"];
  double ratio = 0;
  double earlier_ratio = 0;
  for (const json& event : events) {
    for (const char* key : {"ranks", "machines", "budget_steps", "tolerance", "error_estimate",
                            "restarts", "steps_given_up", "unbounded", "why_exact", "verdict",
                            "verdict_steps", "verdict_s", "verdict_advice"}) {
      if (event.contains(key)) summary[key] = event[key];
    }
    const json& name = event["event"];
    if (name == "run_started" || name == "run_finished")
      summary["unfinished"] = name == "run_started";
    if (name == "traces_audited") data["gather"] = gather_in(event);
    if (name == "checkpoint_saved") {
      earlier_ratio =
          std::exchange(ratio, event.value("bytes_raw", 0.0) / event.value("bytes", 1.0));
      summary["checkpoint_ratio"] = ratio;
    }
    // The result is saved losslessly.
    if (name == "run_finished" && earlier_ratio > 0) summary["checkpoint_ratio"] = earlier_ratio;
  }
  std::vector<double> medians_s;
  for (const auto& [step, point] : points) {
    data["series"].push_back(point);
    // A run that is exact asks for the energy only to save it.
    if (point.at("energy") > 0) data["energy"].push_back({step, point.at("energy")});
    data["step_times"].push_back({step, point.at("step_s_p50"), point.at("step_s_max")});
    medians_s.push_back(point.at("step_s_p50"));
  }
  std::ranges::sort(medians_s);
  summary.update(points.rbegin()->second);
  summary["steps"] = points.rbegin()->first;
  summary["step_s_p50"] = medians_s[medians_s.size() / 2];
  summary["wall_s"] = events.back()["time"].get<double>() - events.front()["time"].get<double>();
  return data;
}

}  // namespace report
