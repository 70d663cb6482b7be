#include "trial.hpp"

#include <algorithm>
#include <fstream>
#include <map>

#include "problem.hpp"
#include "report/events.hpp"
#include "report/report.hpp"
#include "store/catalog.hpp"

namespace sbx::cli {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;
using wave::bad_input;

constexpr std::int64_t kFewestSteps = 20;

/// As `sbx run --store stores -- solver out` leaves them.
std::vector<fs::path> stores_beside(const fs::path& folder) {
  std::vector<fs::path> stores;
  std::error_code ignored;
  for (const fs::path& other :
       fs::directory_iterator(fs::canonical(folder).parent_path(), ignored)) {
    if (fs::exists(other / "machine0" / checkpoint::kEventsName, ignored)) stores.push_back(other);
  }
  return stores;
}

/// Its largest array's, from a checkpoint, or else from the summary of sbx-wave.
void read_grid(const std::set<fs::path>& stores, Trial& trial) {
  const checkpoint::Survey survey({stores.begin(), stores.end()});
  for (const auto& run : survey.runs()) {
    const checkpoint::Catalog catalog(run);
    for (const auto& saved : catalog.checkpoints()) {
      if (!saved.manifest || !trial.arrays.empty()) continue;
      for (const checkpoint::Item& item : saved.manifest->state().items) {
        const Index3 grid{item.grid[0], item.grid[1], item.grid[2] / (item.is_complex ? 2 : 1)};
        if (item.name.starts_with("sbx.") || volume(grid) == 0) continue;
        trial.arrays.push_back(grid);
        if (volume(grid) <= volume(trial.size.grid)) continue;
        trial.size.grid = grid;
        trial.value_bytes = item.value_bytes;
      }
    }
  }
  if (volume(trial.size.grid) > 0) return;
  for (const fs::path& file : fs::recursive_directory_iterator(trial.folder)) {
    if (file.filename() != "summary.json") continue;
    const json summary = json::parse(std::ifstream(file), nullptr, false);
    if (!summary.contains("grid") || !summary.contains("precision")) continue;
    trial.size.grid = summary["grid"];
    trial.value_bytes = summary["precision"] == "float64" ? 8 : 4;
    if (std::ranges::min(trial.size.grid) > 0) return;
  }
  throw bad_input("the trial in {} has no checkpoint of an array; let it save one",
                  trial.folder.string());
}

/// `counts` has the number of steps that took each time.
double quantile_of(const std::map<double, double>& counts, double share) {
  double below = 0;
  for (const auto& [seconds, count] : counts) below += share * count;
  for (const auto& [seconds, count] : counts) {
    if ((below -= count) <= 0) return seconds;
  }
  return 0;
}

void read_steps(const std::vector<json>& events, Trial& trial) {
  const auto points = report::points_in(events);
  const double steps = points.empty() ? 0 : points.rbegin()->first;
  if (steps < kFewestSteps || points.size() < 4) {
    throw bad_input("the trial in {} has logged {} steps; let it take {} or more, and end",
                    trial.folder.string(), steps, kFewestSteps);
  }
  trial.size.steps = static_cast<std::int64_t>(steps);
  std::map<double, double> late;
  double before = 0;
  for (const auto& [step, point] : points) {
    const double median_s = point.at("step_s_p50");
    const double count = step - std::exchange(before, step);
    trial.early_step_s += median_s * count / steps;
    if (step < 0.75 * steps) continue;
    // The median of a stretch of two steps is the quicker one, so its longest step counts too.
    late[median_s] += count - 1;
    late[point.value("step_s_max", median_s)] += 1;
  }
  trial.step_s = quantile_of(late, 0.5);
  // The totals come in some steps late, so a short stretch would be coarse.
  const auto& [first, then] = *std::min(points.lower_bound(steps / 2), std::prev(points.end(), 2),
                                        [](auto a, auto b) { return a->first < b->first; });
  const auto in_a_step = [&, &from = then, count = steps - first](const char* key) {
    const double all = points.rbegin()->second.at(key);
    return std::max(all - from.at(key).get<double>(), 0.0) / count;
  };
  trial.bytes_sent = in_a_step("bytes_sent");
  trial.bytes_raw = in_a_step("bytes_raw");
  // Busy cores can time a link at a fifth of its rate. It has at least carried the quick steps.
  trial.size.link_bytes_per_s = trial.bytes_sent / trial.size.ranks / quantile_of(late, 0.1);
}

/// A `progress` event has the sums of its start so far.
void read_phases(const std::vector<json>& events, Trial& trial) {
  std::map<json, json> last_of_start;
  std::map<json, double> reached;
  double medians_s = 0;
  for (const json& event : events) {
    if (event["event"] != "progress") continue;
    last_of_start[event["incarnation"]] = event;
    trial.tolerance = event.at("tolerance");
    const json& steps = event.at("steps_done");
    for (std::size_t i = 0; i < steps.size(); ++i) {
      const double step = steps[i];
      const auto [before, is_first] =
          reached.try_emplace(event["incarnation"], reached.empty() ? 0 : step - 1);
      medians_s += event.at("step_s_p50").at(i).get<double>() * (step - before->second);
      before->second = step;
    }
    trial.size.link_bytes_per_s = std::max(trial.size.link_bytes_per_s,
                                           event.value("link_bytes_per_s", 0.0) / trial.size.ranks);
  }
  const auto sum_of = [&](const char* key) {
    double sum = 0;
    for (const auto& [start, event] : last_of_start) sum += event.value(key, 0.0);
    return sum;
  };
  const json& first = last_of_start.begin()->second;
  trial.start_s = first.value("in_start_s", 0.0);
  trial.checks_s = first.value("in_checks_s", 0.0);
  trial.unevenness = std::max(sum_of("in_steps_s") / medians_s, 1.0);
  trial.looks_s = sum_of("in_looks_s");
  trial.audit_s = sum_of("in_audit_s");
  trial.verdict_s = sum_of("in_verdict_s");
  const auto saves = std::ranges::count(events, "checkpoint_saved",
                                        [](const json& event) { return event["event"]; });
  trial.save_s = sum_of("in_saves_s") / std::max(static_cast<double>(saves - 1), 1.0);
  if (events.back()["event"] == "run_finished") {
    const json& last = last_of_start.rbegin()->second;
    trial.finish_s = events.back()["time"].get<double>() - last["time"].get<double>();
  }
}

void read_findings(const std::vector<json>& events, Trial& trial) {
  bool has_ended = false;
  for (const json& event : events) {
    const json& name = event["event"];
    if (name == "checked") {
      trial.is_lossy = event.value("lossy_uses", 0) > 0;
      trial.rounds_checkpoints = event.value("lossy_checkpoints", 0) > 0;
      if (trial.is_lossy && event.value("has_sweep", 0) > 0) {
        const auto steps = static_cast<double>(trial.size.steps);
        trial.sweep_share = steps / std::max(event.value("test_steps", 0.0), steps);
      }
    }
    if (name == "judged")
      trial.has_long_verdict = event.at("verdict") == "twin" || event.at("verdict") == "coda";
    has_ended |= name == "run_finished";
  }
  trial.lacks_proof = trial.is_lossy && !has_ended;
}

void read_saves(const std::vector<json>& events, Trial& trial) {
  std::vector<json> saves;
  std::ranges::copy_if(events, std::back_inserter(saves),
                       [](const json& event) { return event["event"] == "checkpoint_saved"; });
  if (saves.empty()) return;
  trial.state_bytes = saves.front().at("bytes_raw");
  for (const json& save : saves)
    trial.state_bytes = std::min<double>(trial.state_bytes, save.at("bytes_raw"));
  for (const json& save : saves) {
    // One in an audit or a verdict holds a test state too.
    if (save.at("bytes_raw") > 1.3 * trial.state_bytes) continue;
    double& largest = save.at("error_energy") > 0 ? trial.checkpoint_bytes : trial.result_bytes;
    largest = std::max<double>(largest, save.at("bytes"));
  }
  trial.rounds_checkpoints |= trial.checkpoint_bytes > 0;
}

}  // namespace

Trial read_trial(const fs::path& folder, std::vector<fs::path> stores) try {
  auto found = report::stores_of_run({folder, stores, {}});
  if (found.empty() && stores.empty()) {
    stores = stores_beside(folder);
    found = report::stores_of_run({folder, stores, {}});
  }
  std::vector<json> events = report::read_events(found, report::Saves::all);
  const auto is_of_later_pass = [](const json& event) {
    return event.value("steps_given_up", 0) > 0;
  };
  events.erase(std::ranges::find_if(events, is_of_later_pass), events.end());
  const auto started =
      std::ranges::find(events, "run_started", [](const json& event) { return event["event"]; });
  if (started == events.end()) {
    throw bad_input("no store has the events of a run in {}; name the trial's stores with --store",
                    folder.string());
  }
  Trial trial{.folder = folder,
              .size = {.machines = started->at("machines"), .ranks = started->at("ranks")}};
  read_steps(events, trial);
  if (!(trial.step_s > 0) || std::min(trial.size.machines, trial.size.ranks) < 1)
    throw bad_input("the events of {} are not as they were written", folder.string());
  read_phases(events, trial);
  read_findings(events, trial);
  read_saves(events, trial);
  read_grid(found, trial);
  return trial;
} catch (const json::exception& error) {
  throw bad_input("the events of {} are not as they were written ({})", folder.string(),
                  error.what());
}

}  // namespace sbx::cli
