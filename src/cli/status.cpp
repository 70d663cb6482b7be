// `sbx status`: how a job is doing, from the stores on this machine.
#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <fstream>
#include <memory>

#include "base/clock_text.hpp"
#include "cli/command.hpp"
#include "cli/events.hpp"
#include "launch/ranks/pulse_reader.hpp"
#include "launch/vote_file.hpp"
#include "sbx/error.hpp"
#include "store/store.hpp"
#include "store/store_finder.hpp"

namespace sbx::cli {
namespace {

namespace fs = std::filesystem;

using checkpoint::kEventsName;

bool is_store(const fs::path& folder) {
  std::error_code ignored;
  return fs::exists(folder / launch::kVoteFileName, ignored) ||
         fs::exists(folder / kEventsName, ignored) ||
         fs::exists(folder / checkpoint::kRunsFolder, ignored);
}

/// The folder itself, or the stores that `sbx run` or a run under mpirun has made in it.
std::vector<fs::path> stores_in(const fs::path& folder) {
  if (is_store(folder)) return {folder};
  std::vector<fs::path> stores;
  std::error_code ignored;
  for (const auto& entry : fs::directory_iterator(folder, ignored)) {
    if (is_store(entry)) stores.push_back(entry);
  }
  if (stores.empty()) {
    throw Error(Exit::bad_input, fmt::format("there is no store in {}", folder.string()));
  }
  // This puts machine2 before machine10.
  std::ranges::sort(stores, {},
                    [](const fs::path& path) { return std::pair(path.native().size(), path); });
  return stores;
}

/// Of the runs that share a machine's store, the store of the one that logged last.
fs::path latest_run(const fs::path& store) {
  constexpr std::streamoff kTailBytes = 1 << 16;
  const auto last_time = [](const fs::path& run) {
    auto events = events_of(run, kTailBytes);
    if (events.empty()) events = events_of(run, kWholeLog);
    const Json time = events.empty() ? Json() : events.back()["time"];
    return time.is_number() ? time.get<double>() : 0;
  };
  std::pair latest(last_time(store), store);
  std::error_code ignored;
  for (const fs::path& run : fs::directory_iterator(store / checkpoint::kRunsFolder, ignored)) {
    latest = std::max(latest, {last_time(run), run});
  }
  return latest.second;
}

void add_folder(const fs::path& store, Json& status) {
  std::ifstream names(store / checkpoint::kFoldersName);
  for (std::string name; std::getline(names, name);) status["folder"] = name;
}

double number_in(const Json& event, const char* key) {
  const auto value = event.find(key);
  if (value == event.end()) return 0;
  const Json& last = value->is_array() && !value->empty() ? value->back() : *value;
  return last.is_number() ? last.get<double>() : 0;
}

/// From the last `progress` event of a start that goes on. The ranks' own word is newer.
void add_progress(const Json& event, Json& status) {
  const std::chrono::duration<double> now = std::chrono::system_clock::now().time_since_epoch();
  const double age_s = std::max(now.count() - number_in(event, "time"), 0.0);
  if (!status.contains("step")) {
    status["step"] = count_of(event, "step") - count_of(event, "steps_given_up");
    if (event.contains("phase")) status["phase"] = event["phase"];
  }
  for (const char* key : {"last_step", "step_s", "why_raw"}) {
    if (event.contains(key)) status[key] = event[key];
  }
  if (event.contains("left_s"))
    status["left_s"] = std::max(number_in(event, "left_s") - age_s, 0.0);
  status["age_s"] = age_s;
}

void add_events(const fs::path& store, Json& status) {
  Json progress;
  std::int64_t given_up = 0;
  for (const Json& event : events_of(store, kWholeLog)) {
    if (event.contains("steps_given_up")) given_up = count_of(event, "steps_given_up");
    status["last_event"] = event;
    if (given_up > 0 && count_of(event, "step") >= given_up)
      status["last_event"]["steps_given_up"] = given_up;
    if (event["event"] == "checkpoint_saved" || event["event"] == "restored") {
      status["saved_step"] = count_of(event, "step") - count_of(event, "steps_given_up");
    } else if (event["event"] == "machine_slow" && event.contains("reason")) {
      status["slow_machine"] = event["reason"];
    } else if (event["event"] == "checked") {
      status["why_exact"] = event.value("why_exact", Json(""));
      if (status["why_exact"] == Json("")) status.erase("why_exact");
    } else if (event["event"] == "progress") {
      progress = event;
      if (count_of(event, "unbounded") > 0) status["error_bound"] = "none on the whole run";
      if (const double sent = number_in(event, "bytes_sent"); sent > 0)
        status["ratio"] = number_in(event, "bytes_raw") / sent;
    } else if (event["event"] == "run_started" || event["event"] == "run_halted" ||
               event["event"] == "run_finished") {
      progress = {};
    }
  }
  if (progress.is_object() && (status.contains("step") || status["state"] == "no node"))
    add_progress(progress, status);
}

const char* state_of(const launch::Record& record, bool node_alive) {
  const bool ended = record.has_ended();
  if (!node_alive) {
    if (!ended) return "down";
    if (record.ending.exit_code == 0) return "finished";
    return record.ending.exit_code == static_cast<int>(Exit::run_again) ? "stopped" : "failed";
  }
  return record.view.round == record.promised && !ended ? "running" : "waiting";
}

void add_node(const launch::Votes& votes, bool node_alive, Json& status) {
  const launch::Record& record = votes.record;
  status["state"] = state_of(record, node_alive);
  status["node"] = votes.self;
  status["incarnation"] = record.view.round;
  status["machines"] = record.view.active.size();
  status["members"] = votes.members;
  if (!record.view.cause.empty()) status["last_restart"] = record.view.cause;
  if (record.view.set_aside.size() > 0) status["set_aside"] = record.view.set_aside.size();
  if (record.view.drained.size() > 0) {
    status["drained"] = record.view.drained.size();
    status["drained_for"] = record.view.drained_for;
  }
  if (!node_alive && record.has_ended()) {
    status["exit_code"] = record.ending.exit_code;
    status["cause"] =
        record.ending.cause + (record.ending.quote.empty() ? "" : ": ") + record.ending.quote;
  }
  if (status["state"] != "running") return;

  const fs::path pulses =
      launch::pulse_folder(fs::path(votes.scratch) / std::to_string(record.view.round));
  if (!record.view.active.contains(votes.member)) status["state"] = "standby";
  if (record.view.drained.contains(votes.member)) status["state"] = "drained";
  const launch::PulseSample sample = launch::PulseReader(pulses).sample();
  if (sample.in_run) status["step"] = sample.position.step - sample.steps_given_up;
  if (!sample.phase.empty()) {
    status["phase"] = sample.phase;
    status["test_steps"] = sample.test_steps;
  } else if (sample.in_run) {
    status["phase"] = sample.has_stepped && sample.position.step > 0 ? "steps" : "start";
  }
  if (!sample.awaited.empty()) status["awaited_ranks"] = sample.awaited;
}

/// Whether a run has been started with no nodes since they were written.
bool are_votes_outdated(const fs::path& store, const fs::path& run) {
  const std::chrono::duration<double> written =
      std::chrono::file_clock::to_sys(fs::last_write_time(store / launch::kVoteFileName))
          .time_since_epoch();
  bool is_later = false;
  for (const Json& event : events_of(run, kWholeLog)) {
    if (event["event"] == "run_started")
      is_later = event.value("vote", Json()) == 0 && number_in(event, "time") > written.count();
  }
  return is_later;
}

Json status_of(const fs::path& store) {
  Json status{{"store", store.string()}, {"state", "no node"}};
  const auto [votes, node_alive] = launch::inspect_votes(store);
  const fs::path run = latest_run(store);
  if (votes && (node_alive || !are_votes_outdated(store, run)))
    add_node(*votes, node_alive, status);
  add_folder(run, status);
  add_events(run, status);
  return status;
}

std::string text_of(const Json& value) {
  if (value.is_string()) return value;
  return value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

/// A field's label and text.
std::pair<std::string, std::string> line_of(std::string key, const Json& value) {
  if (value.is_number()) {
    const double number = value;
    if (key == "step_s") return {"rate", fmt::format("{:.2f} ms a step", 1e3 * number)};
    if (key == "ratio") return {"ratio", fmt::format("{:.2f}", number)};
    if (key == "left_s") return {"time left", base::clock_text(number)};
    if (key == "age_s") return {"estimated", base::clock_text(number) + " ago"};
  }
  std::ranges::replace(key, '_', ' ');
  if (!value.is_object() || !value.contains("event")) return {key, text_of(value)};
  return {key, fmt::format("{} at step {}", text_of(value["event"]),
                           count_of(value, "step") - count_of(value, "steps_given_up"))};
}

void print(const Json& status) {
  fmt::print("{}: {}\n", text_of(status["store"]), text_of(status["state"]));
  for (const auto& field : status.items()) {
    if (field.key() == "store" || field.key() == "state") continue;
    const auto [label, text] = line_of(field.key(), field.value());
    fmt::print("  {:<14} {}\n", label, text);
  }
}

Action define(CLI::App& app) {
  const auto folder = std::make_shared<std::string>();
  app.add_option("store,--store", *folder, "A store, or a folder of stores")->required();
  const CLI::Option* json =
      app.add_flag("--json")->description("Print a JSON list, with an object a store");
  return [folder, json] {
    Json all = Json::array();
    for (const fs::path& store : stores_in(*folder)) all.push_back(status_of(store));
    if (*json) {
      print_json(all);
    } else {
      for (const Json& status : all) print(status);
    }
    return 0;
  };
}

const Command kStatus("status", "Show how the job that uses a store is doing", define);

}  // namespace
}  // namespace sbx::cli
