#include "input/settings.hpp"

#include <algorithm>
#include <cfloat>
#include <cmath>
#include <numbers>
#include <sstream>

#include "file.hpp"
#include "input/entry.hpp"
#include "input/model_entry.hpp"

namespace wave {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t kMaxRunFileBytes = 64 << 20;
constexpr std::int64_t kMaxAxis = 1 << 16;
constexpr std::int64_t kMaxSteps = 10'000'000;
/// For intervals and budgets, which cost no memory.
constexpr std::int64_t kMaxCount = 1'000'000'000'000;

Index3 nearest_node(const Entry& position_m, const Problem& problem) {
  Index3 node{};
  const auto items = position_m.items(3);
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const auto n = problem.grid[axis];
    const double metres = items[axis].number();
    const double length_m = n * problem.spacing_m[axis];
    if (metres < 0 || metres >= length_m) {
      position_m.refuse(
          fmt::format("is outside the grid: {} is {} m, and must be from 0 to below {}",
                      "xyz"[axis], metres, length_m));
    }
    node[axis] = std::llrint(metres / problem.spacing_m[axis]) % n;
  }
  return node;
}

Sponge read_boundary(const Entry& boundary, const Index3& grid) {
  if (!boundary["kind"].choice<bool>({{"periodic", false}, {"sponge", true}})) {
    boundary.allow({"kind"});
    return {};
  }
  boundary.allow({"kind", "width_cells", "g_max_per_s"});
  const auto width = boundary["width_cells"];
  const Sponge sponge{width.integer(1, kMaxAxis), boundary["g_max_per_s"].at_least(0)};
  for (std::size_t axis = 0; axis < 3; ++axis) {
    if (!sponge.absorbs() || grid[axis] == 1 || grid[axis] > 2 * sponge.width_cells) continue;
    width.refuse(fmt::format("leaves no interior: {} has {} nodes, and needs over twice the width",
                             kAxisNames[axis], grid[axis]));
  }
  return sponge;
}

Source read_source(const Entry& source, const Problem& problem) {
  source.allow({"position_m", "peak_hz", "delay_s", "amplitude"});
  return {nearest_node(source["position_m"], problem), source["peak_hz"].positive(),
          source["delay_s"].number(), source["amplitude"].number()};
}

Problem read_problem(const Entry& run) {
  Problem problem;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    problem.grid[axis] = run["grid"].items(3)[axis].integer(1, kMaxAxis);
    problem.spacing_m[axis] = run["spacing_m"].items(3)[axis].positive();
  }
  problem.dt_s = run["dt_s"].positive();
  if (const auto precision = run.find("precision")) {
    problem.precision = precision->choice<Precision>(
        {{"float32", Precision::float32}, {"float64", Precision::float64}});
  }
  if (const auto boundary = run.find("boundary"))
    problem.sponge = read_boundary(*boundary, problem.grid);
  if (const auto sources = run.find("sources")) {
    for (const auto& item : sources->items()) problem.sources.push_back(read_source(item, problem));
  }
  if (const auto receivers = run.find("receivers_m")) {
    for (const auto& item : receivers->items()) {
      problem.receivers.push_back(nearest_node(item, problem));
    }
  }
  return problem;
}

double read_tolerance(const Entry& tolerance) {
  if (tolerance.at_least(0) >= 1) tolerance.refuse("must be below 1");
  return tolerance.number();
}

sbx::CheckpointOptions read_checkpoint_options(const Entry& run, const fs::path& folder) {
  sbx::CheckpointOptions options;
  if (const auto e = run.find("checkpoint_every_steps")) {
    options.every_steps = e->integer(0, kMaxCount);
    options.every_s = 0;
  }
  if (const auto e = run.find("checkpoint_every_s")) options.every_s = e->at_least(0);
  if (const auto e = run.find("checkpoint_tolerance")) options.tolerance = read_tolerance(*e);
  if (const auto e = run.find("checkpoint_copies")) options.copies = e->integer(1, 16);
  if (const auto e = run.find("archive"); e && !e->text().empty()) {
    options.archive = folder / e->text();
  }
  if (const auto e = run.find("wall_time_limit_s")) options.wall_time_limit_s = e->at_least(0);
  return options;
}

sbx::Options read_options(const Entry& run, const fs::path& folder) {
  using sbx::Compress;
  sbx::Options options;
  options.steps = run.find("budget_steps").value_or(run["steps"]).integer(1, kMaxCount);
  if (const auto e = run.find("tolerance")) options.tolerance = read_tolerance(*e);
  if (const auto e = run.find("compress")) {
    options.compress = e->choice<Compress>({{"auto", Compress::automatic},
                                            {"always", Compress::always},
                                            {"lossless", Compress::lossless},
                                            {"off", Compress::off}});
  }
  if (const auto e = run.find("block_bound")) options.block_bound = e->at_least(0);
  if (const auto e = run.find("block_tolerance")) options.block_tolerance = read_tolerance(*e);
  if (const auto e = run.find("time_budget_s")) options.time_budget_s = e->at_least_or_infinite(0);
  options.checkpoint = read_checkpoint_options(run, folder);
  return options;
}

}  // namespace

std::string read_run_file(const fs::path& path) {
  const auto file = File::open(path);
  if (file.size() > kMaxRunFileBytes) {
    throw bad_input("{} is over {} MiB, too large for a run file", path.string(),
                    kMaxRunFileBytes >> 20);
  }
  return file.head(kMaxRunFileBytes);
}

bool say_the_same(std::string_view text, std::string_view other, const fs::path& path) {
  if (text == other) return true;
  const auto table = parse_with_overrides(text, path, {});
  try {
    return table == parse_with_overrides(other, path, {});
  } catch (const sbx::Error&) {
    return false;
  }
}

Settings parse_settings(std::string_view text, const fs::path& path,
                        const std::vector<std::string>& overrides, std::string* rest) {
  auto table = parse_with_overrides(text, path, overrides);
  const Entry run(table, "");
  // clang-format off
  run.allow({"grid", "spacing_m", "dt_s", "steps", "precision", "model", "model_grid",
             "boundary", "sources", "block_tolerance",
             "receivers_m", "tolerance", "budget_steps", "compress", "block_bound", "time_budget_s",
             "memory_factor", "checkpoint_every_s", "checkpoint_every_steps",
             "checkpoint_tolerance", "checkpoint_copies", "archive", "wall_time_limit_s",
             "snapshot_every_steps", "snapshot_bound", "snapshot_file_limit_gb",
             "laplacian", "layout", "message_cost_bytes", "noise_share", "fading_db"});
  // clang-format on
  Settings settings;
  settings.problem = read_problem(run);
  settings.model = read_model(run["model"], path.parent_path());
  const auto model_grid = run.find("model_grid").value_or(run["grid"]).items(3);
  for (std::size_t axis = 0; axis < 3; ++axis) {
    settings.model_grid[axis] = model_grid[axis].integer(1, settings.problem.grid[axis]);
  }
  settings.steps = run["steps"].integer(1, kMaxSteps);
  settings.options = read_options(run, path.parent_path());
  settings.dt_label = run["dt_s"].label();
  if (const auto e = run.find("snapshot_every_steps")) {
    settings.snapshot_every_steps = e->integer(0, kMaxCount);
  }
  if (const auto e = run.find("snapshot_bound")) settings.snapshot_bound = e->at_least(0);
  if (const auto e = run.find("snapshot_file_limit_gb")) {
    settings.snapshot_file_limit_gb = e->at_least(0);
  }
  if (const auto e = run.find("memory_factor")) settings.memory_factor = e->at_least(1);
  if (const auto e = run.find("noise_share")) {
    if (e->positive() > 1) e->refuse("must be at most 1");
    settings.options.noise_share = e->number();
  }
  if (const auto e = run.find("fading_db")) settings.options.fading_db = e->number();
  if (const auto e = run.find("laplacian")) {
    using enum LaplacianKind;
    settings.laplacian = e->choice<LaplacianKind>(
        {{"fft", fft}, {"transposes", transposes}, {"edges", edges}, {"fft_edges", fft_edges}});
    if (settings.laplacian == fft || settings.laplacian == fft_edges)
      settings.layout.method = sbx::Method::fft;
    if (settings.laplacian == edges) settings.layout.method = sbx::Method::edges;
  }
  if (const auto e = run.find("layout")) {
    using enum sbx::Shape;
    settings.layout.shape =
        e->choice<sbx::Shape>({{"auto", automatic}, {"slabs", slabs}, {"pencils", pencils}});
  }
  if (const auto e = run.find("message_cost_bytes")) settings.layout.message_bytes = e->at_least(0);
  if (rest != nullptr) {
    table.erase("receivers_m");
    std::ostringstream printed;
    printed << table;
    *rest = printed.str();
  }
  return settings;
}

// A run is lossless if round-off would take 60% of its budget. Against the energy, rounding `u`
// costs the more the less `u` changes in a step.
bool Settings::may_lose() const {
  double units = options.round_off;
  for (const auto& source : problem.sources)
    units = std::max(units, 1 / (2 * std::numbers::pi * source.peak_hz * problem.dt_s));
  const double a_step =
      units * (problem.precision == Precision::float32 ? FLT_EPSILON : DBL_EPSILON) / 2;
  return lossy() && options.block_tolerance == 0 &&
         a_step * std::sqrt(options.steps / 0.6) < options.tolerance;
}

}  // namespace wave
