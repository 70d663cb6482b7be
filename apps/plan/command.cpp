#include <fmt/format.h>

#include <memory>
#include <nlohmann/json.hpp>
#include <tuple>

#include "cli/command.hpp"
#include "forecast.hpp"

namespace sbx::cli {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Forecast, slabs, values, bits, memory_bytes, link_s, cpu_s,
                                   messages_s, step_s, checkpoint_bytes, save_s, series_bytes,
                                   checks_s, total_s)

namespace {

/// Stands in for a run file. Nothing in it bears on a forecast.
constexpr std::string_view kNoRunFile = R"(spacing_m = [1, 1, 1]
dt_s = 1
model = { kind = "basin" })";

struct Arguments {
  std::filesystem::path run_file;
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

int plan(const Arguments& arguments) {
  const auto& cluster = arguments.cluster;
  if (cluster.ranks < cluster.machines) {
    throw wave::bad_input("--ranks counts all ranks, so it must be at least --machines");
  }
  Work work = arguments.work;
  const auto& [file, overrides] = std::tie(arguments.run_file, arguments.overrides);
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
    app.add_option(name, value, help)->required()->check(CLI::Range(1, 1 << 16));
  };
  const auto rate = [&](const char* name, auto& value, const char* help) {
    return app.add_option(name, value, help)->check(CLI::Range(1e-3, 1e9).description(""));
  };
  app.add_option(
      "run_file", arguments->run_file,
      "A run file of sbx-wave, whose model is not read. With none, --set grid and steps");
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
  rate("--link", cluster.link_mb_s, "The network's MB/s for each rank, each way")->required();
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
  return [arguments] { return plan(*arguments); };
}

const Command kPlan("plan", "Predict a run's memory and time, raw and compressed", define);

}  // namespace
}  // namespace sbx::cli
