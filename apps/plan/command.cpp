#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cmath>
#include <memory>
#include <nlohmann/json.hpp>

#include "cli/command.hpp"
#include "forecast.hpp"
#include "scaling.hpp"

namespace sbx::cli {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Forecast, slabs, values, bits, memory_bytes, link_s, cpu_s,
                                   messages_s, step_s, checkpoint_bytes, save_s, series_bytes,
                                   checks_s, total_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Prediction, step_s, link_s, start_s, checks_s, steps_s, looks_s,
                                   saves_s, audit_s, verdict_s, finish_s, total_s, checkpoint_bytes,
                                   result_bytes, doubts)

namespace {

/// Stands in for a run file. Nothing in it bears on a forecast.
constexpr std::string_view kNoRunFile = R"(spacing_m = [1, 1, 1]
dt_s = 1
model = { kind = "basin" })";

struct Arguments {
  std::vector<std::filesystem::path> paths;  ///< A run file, or trials.
  std::vector<std::filesystem::path> stores;
  std::vector<std::string> overrides;
  Work work;
  Cluster cluster;
  bool json = false;
};

struct Unit {
  double size;
  const char* name;
};
constexpr std::array<Unit, 4> kBytes{{{1e12, "TB"}, {1e9, "GB"}, {1e6, "MB"}, {1e3, "kB"}}};
constexpr std::array<Unit, 4> kSeconds{{{86'400, "days"}, {3600, "h"}, {1, "s"}, {1e-3, "ms"}}};

std::string in_units(double value, const std::array<Unit, 4>& units) {
  const auto* unit =
      std::find_if(units.begin(), units.end() - 1, [&](const Unit& u) { return value >= u.size; });
  return fmt::format("{:.1f} {}", value / unit->size, unit->name);
}

void print_table(const Forecast& raw, const Forecast& sbx) {
  const auto line = [](const char* name, const auto& left, const auto& right) {
    fmt::print("{:<22}{:>12}{:>12}\n", name, left, right);
  };
  const auto row = [&](const char* name, double Forecast::*member, const auto& units) {
    line(name, in_units(raw.*member, units), in_units(sbx.*member, units));
  };
  line("", "raw", "sbx");
  line("slabs along x", raw.slabs, sbx.slabs);
  line("bits a value", raw.bits, fmt::format("{:.1f}", sbx.bits));
  row("memory a rank", &Forecast::memory_bytes, kBytes);
  row("step", &Forecast::step_s, kSeconds);
  row("  on the link", &Forecast::link_s, kSeconds);
  row("  on a core", &Forecast::cpu_s, kSeconds);
  row("  for messages", &Forecast::messages_s, kSeconds);
  row("checkpoint, one copy", &Forecast::checkpoint_bytes, kBytes);
  row("  time to save it", &Forecast::save_s, kSeconds);
  if (raw.series_bytes > 0) row("series, one copy", &Forecast::series_bytes, kBytes);
  row("checks and verdict", &Forecast::checks_s, kSeconds);
  row("time to result", &Forecast::total_s, kSeconds);
  fmt::print("\n{:.1f}x sooner. This is a projection; docs/plan.md gives its errors.\n",
             raw.total_s / sbx.total_s);
}

void print_table(const Size& size, const Prediction& run) {
  fmt::print("{} cells for {} steps, on {} machines with {} ranks\n\n", fmt::join(size.grid, " x "),
             size.steps, size.machines, size.ranks);
  const auto row = [&](const char* name, double value, const auto& units) {
    if (value > 0) fmt::print("{:<26}{:>12}\n", name, in_units(value, units));
  };
  row("late step", run.step_s, kSeconds);
  row("  its bytes on the link", run.link_s, kSeconds);
  row("time to result", run.total_s, kSeconds);
  for (const auto& [name, seconds] : {std::pair("  start", run.start_s),
                                      {"  checks", run.checks_s},
                                      {"  steps", run.steps_s},
                                      {"  looks", run.looks_s},
                                      {"  saves", run.saves_s},
                                      {"  audit", run.audit_s},
                                      {"  verdict", run.verdict_s},
                                      {"  finish", run.finish_s}})
    row(name, seconds, kSeconds);
  row("checkpoint, one copy", run.checkpoint_bytes, kBytes);
  row("last checkpoint, one copy", run.result_bytes, kBytes);
  fmt::print("\nThis is a projection; docs/plan.md gives its errors.\n");
  for (const std::string& doubt : run.doubts) fmt::print("Note: {}.\n", doubt);
}

void check_ranks(int ranks, int machines) {
  if (ranks < machines)
    throw wave::bad_input("--ranks counts all ranks, so it must be at least --machines");
}

/// What is not given is as in the last trial.
Target target_of(const Arguments& arguments, const Size& trial) {
  constexpr std::array kKeys{"grid", "steps", "checkpoint_every_s", "checkpoint_every_steps"};
  for (const std::string& word : arguments.overrides) {
    if (std::ranges::count(kKeys, word.substr(0, word.find_first_of(" ="))) > 0) continue;
    throw wave::bad_input("with a trial, --set takes only {}. To change {}, take another trial",
                          fmt::join(kKeys, ", "), word);
  }
  const auto text = fmt::format("{}\ngrid = [{}]\nsteps = {}", kNoRunFile,
                                fmt::join(trial.grid, ", "), trial.steps);
  const auto settings = wave::parse_settings(text, "--set", arguments.overrides);
  if (settings.steps < 1) throw wave::bad_input("--set steps must be 1 or more");
  const Cluster& given = arguments.cluster;
  const int machines = given.machines > 0 ? given.machines : trial.machines;
  const int ranks = given.ranks > 0
                        ? given.ranks
                        : static_cast<int>(std::int64_t{trial.ranks} * machines / trial.machines);
  check_ranks(ranks, machines);
  return {{settings.problem.grid, settings.steps, machines, ranks, 1e6 * given.link_mb_s},
          settings.options.checkpoint,
          given.cores};
}

int plan_from_trials(const Arguments& arguments, const CLI::App& app) {
  constexpr std::array kOptions{"paths",   "--store", "--set",  "--machines",
                                "--ranks", "--cores", "--link", "--json"};
  for (const CLI::Option* option : app.get_options()) {
    if (option->count() > 0 && std::ranges::count(kOptions, option->get_name()) == 0)
      throw wave::bad_input("the trial shows what {} would say; leave it out", option->get_name());
  }
  std::vector<Trial> trials;
  for (const auto& folder : arguments.paths) trials.push_back(read_trial(folder, arguments.stores));
  const Target target = target_of(arguments, trials.back().size);
  const Prediction run = predict(trials, target);
  if (arguments.json) {
    const auto replace = nlohmann::json::error_handler_t::replace;
    fmt::print("{}\n", nlohmann::json(run).dump(2, ' ', false, replace));
  } else {
    print_table(target.size, run);
  }
  return 0;
}

int plan(const Arguments& arguments, const CLI::App& app) {
  const auto& paths = arguments.paths;
  if (paths.size() > 1 || !arguments.stores.empty() || (!paths.empty() && is_directory(paths[0]))) {
    if (paths.empty()) throw wave::bad_input("name the trial's output folder beside --store");
    return plan_from_trials(arguments, app);
  }
  const std::filesystem::path file = paths.empty() ? "" : paths[0];
  if (!file.empty() && !exists(file))
    throw wave::bad_input("{} is neither a trial's folder nor a run file", file.string());
  for (const char* name : {"--machines", "--ranks", "--link"}) {
    if (app.count(name) == 0) throw wave::bad_input("{} is required, with no trial", name);
  }
  const auto& cluster = arguments.cluster;
  check_ranks(cluster.ranks, cluster.machines);
  Work work = arguments.work;
  const auto& overrides = arguments.overrides;
  work.settings = file.empty() ? wave::parse_settings(kNoRunFile, "--set", overrides)
                               : wave::parse_settings(wave::read_run_file(file), file, overrides);
  const auto raw = forecast_raw(work, cluster);
  const auto sbx = forecast_compressed(work, cluster);
  if (arguments.json) {
    fmt::print("{}\n", nlohmann::json{{"raw", raw}, {"sbx", sbx}}.dump(2));
  } else {
    print_table(raw, sbx);
  }
  return 0;
}

Action define(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  auto& cluster = arguments->cluster;
  const auto count = [&](const char* name, int& value, const char* help) {
    app.add_option(name, value, help)->check(CLI::Range(1, 1 << 16));
  };
  const auto rate = [&](const char* name, auto& value, const char* help) {
    const auto refuse_nan = [](const std::string& text) {
      return std::isnan(std::strtod(text.c_str(), nullptr)) ? "give a number" : "";
    };
    return app.add_option(name, value, help)
        ->check(CLI::Range(1e-3, 1e9).description(""))
        ->check(refuse_nan);
  };
  app.add_option("paths", arguments->paths,
                 "The output folders or stores of short runs of your program. Or a run file of "
                 "sbx-wave, whose model is not read. With neither, --set grid and steps");
  app.add_option("--store", arguments->stores, "The trials' stores, if they lie elsewhere")
      ->allow_extra_args(false);
  app.add_option("--set", arguments->overrides, "KEY=VALUE overrides the run file")
      ->allow_extra_args(false);
  auto& work = arguments->work;
  const auto amount = [&](const char* name, auto& value, double least, const char* help) {
    app.add_option(name, value, help)
        ->check(CLI::Range(least, 1e9).description(""))
        ->capture_default_str();
  };
  amount("--arrays", work.arrays, 1, "Your solver's arrays that a checkpoint holds");
  amount("--other-arrays", work.other_arrays, 0, "Its coefficients and work arrays");
  amount("--ffts", work.ffts, 0.1, "Its 3D FFTs a step, both ways. A Laplacian is 2");
  amount("--frames", work.frames, 0, "Its frames in all series, of one array each");
  amount("--frame-bits", work.frame_bits, 1, "Bits a value in a frame");
  app.add_flag("--twin", work.needs_twin, "Its energy does not balance, as with a PML");
  count("--machines", cluster.machines, "Without the spares");
  count("--ranks", cluster.ranks, "In all");
  app.add_option("--cores", cluster.cores, "Of a machine; by default one for each rank")
      ->check(CLI::Range(1, 1 << 16));
  rate("--link", cluster.link_mb_s, "The network's MB/s for each rank, each way");
  rate("--disk", cluster.disk_mb_s, "The stores' MB/s for each rank")->capture_default_str();
  rate("--compute-ns", cluster.compute_ns, "A core's time for a grid point and 2 FFTs, in float32")
      ->capture_default_str();
  rate("--codec-ns", cluster.codec_ns, "A core's time to encode and decode a value");
  rate("--message-us", cluster.message_us, "A machine's time to send a message and receive one")
      ->capture_default_str();
  rate("--latency-ms", cluster.latency_ms, "The wait at the end of an exchange between machines")
      ->capture_default_str();
  rate("--bits", cluster.bits, "Bits a value between machines, if a short run has measured them");
  app.add_flag("--json", arguments->json, "Print JSON");
  return [arguments, &app] { return plan(*arguments, app); };
}

const Command kPlan("plan", "Predict a run's time and checkpoints, from a trial or a run file",
                    define);

}  // namespace
}  // namespace sbx::cli
