#include "output/summary.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <fstream>
#include <vector>

namespace wave {
namespace {

using nlohmann::json;

json describe(const Settings& settings) {
  constexpr std::array kCompress{"auto", "always", "lossless", "off", "round_off"};
  constexpr std::array kLaplacian{"fft", "transposes", "edges", "fft_edges"};
  const auto& problem = settings.problem;
  json summary{{"grid", problem.grid},
               {"spacing_m", problem.spacing_m},
               {"dt_s", problem.dt_s},
               {"precision", problem.precision == Precision::float32 ? "float32" : "float64"},
               {"compress", kCompress[static_cast<int>(settings.options.compress)]},
               {"laplacian", kLaplacian[static_cast<int>(settings.laplacian)]},
               {"tolerance", settings.options.tolerance},
               {"budget_steps", settings.options.steps},
               {"sources_m", json::array()},
               {"receivers_m", json::array()}};
  for (const auto& source : problem.sources)
    summary["sources_m"].push_back(problem.position_m(source.point));
  for (const auto& point : problem.receivers)
    summary["receivers_m"].push_back(problem.position_m(point));
  if (problem.shot) summary["shot"] = *problem.shot;
  return summary;
}

}  // namespace

std::int64_t peak_rss_bytes() {
  // getrusage would include the launcher's memory from before exec.
  std::ifstream status("/proc/self/status");
  std::string word;
  while (status >> word && word != "VmHWM:") {
  }
  std::int64_t kib = 0;
  status >> kib;
  return kib * 1024;
}

json summarise(const Team& team, const Settings& settings, const sbx::Statistics& statistics,
               const RankUsage& mine) {
  const auto parts = team.gather(std::as_bytes(std::span(&mine, 1)));
  if (!team.is_root()) return {};
  auto summary = describe(settings);
  RankUsage total;
  for (const auto& bytes : parts) {
    RankUsage rank;
    std::memcpy(&rank, bytes.data(), sizeof rank);
    summary["by_rank"].push_back({{"machine", rank.machine},
                                  {"compute_s", rank.compute_s},
                                  {"exchange_s", rank.exchange_s},
                                  {"peak_rss_bytes", rank.peak_rss_bytes}});
    total.compute_s += rank.compute_s;
    total.exchange_s += rank.exchange_s;
    total.idle_rss_bytes += rank.idle_rss_bytes;
    total.stepping_rss_bytes += rank.stepping_rss_bytes;
    total.peak_rss_bytes += rank.peak_rss_bytes;
    total.allowance_bytes += rank.allowance_bytes;
    total.machine = std::max(total.machine, rank.machine);
  }
  summary.update({{"ranks", team.size()},
                  {"machines", total.machine + 1},
                  {"compute_s", total.compute_s / team.size()},
                  {"exchange_s", total.exchange_s / team.size()},
                  {"idle_rss_bytes", total.idle_rss_bytes},
                  {"stepping_rss_bytes", total.stepping_rss_bytes},
                  {"peak_rss_bytes", total.peak_rss_bytes},
                  {"allowance_bytes", total.allowance_bytes},
                  {"bytes_raw", statistics.bytes_raw},
                  {"bytes_sent", statistics.bytes_sent},
                  {"error_estimate", statistics.error_estimate},
                  {"budget_used", statistics.budget_used},
                  {"checkpoint_ratio", statistics.checkpoint_ratio},
                  {"checkpoints_saved", statistics.checkpoints_saved},
                  {"restarts", statistics.restarts},
                  {"steps_given_up", statistics.steps_given_up},
                  {"guard_tripped", statistics.guard_tripped},
                  {"checks_s", statistics.checks_s},
                  {"why_exact", statistics.why_exact},
                  {"verdict", sbx::name_of(statistics.verdict.tier)},
                  {"verdict_steps", statistics.verdict.extra_steps},
                  {"verdict_s", statistics.verdict.seconds},
                  {"verdict_advice", statistics.verdict.advice}});
  return summary;
}

std::string to_text(const json& summary) {
  std::vector<std::string> lines;
  for (const auto& [key, value] : summary.items()) {
    lines.push_back(fmt::format("  \"{}\": {}", key, value.dump()));
  }
  std::stable_partition(lines.begin(), lines.end(),
                        [](const auto& line) { return line.size() <= 80; });
  return fmt::format("{{\n{}\n}}\n", fmt::join(lines, ",\n"));
}

}  // namespace wave
