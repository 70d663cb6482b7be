#include "scaling.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "constants.hpp"
#include "forecast.hpp"

namespace sbx::cli {
namespace {

/// A block this thick spends as long on its edge modes as on its cells. Only steps that have those
/// shrink their bytes this much.
constexpr double kPlanesOfEdgeModes = 32;
constexpr double kRatioOfEdgeModes = 10;
/// An audit of more than this share of the steps, and over `kShortAudit`, grows as they do.
constexpr double kLongAuditShare = 0.25;
constexpr double kShortAudit = 100;
/// What a verdict and an audit may take, in runs, if the trial has not shown them.
constexpr double kMostVerdict = 1.5;
constexpr double kMostAudit = 1;

double cells(const Size& size) { return static_cast<double>(volume(size.grid)); }
double count(std::int64_t number) { return static_cast<double>(number); }

/// In proportion to the cores' time for a step.
double work(const Size& size, const Target& target, bool has_edge_modes) {
  const double workers =
      std::min<double>(size.ranks, count(size.machines) * target.cores.value_or(size.ranks));
  const double planes = std::sqrt(count(size.grid[0]) * count(size.grid[1]) / size.machines);
  return cells(size) / workers * (1 + (has_edge_modes ? kPlanesOfEdgeModes / planes : 0));
}

/// The same for the bytes of a step.
double traffic(const Size& size) { return cells(size) * (1 - 1.0 / size.machines); }

double on_link_s(double bytes, const Size& size) {
  return size.link_bytes_per_s > 0 ? bytes / size.ranks / size.link_bytes_per_s : 0;
}

/// Steps for each node along a side. The waves of runs that have the same fill their boxes alike.
double crossings(const Size& size) { return count(size.steps) / std::cbrt(cells(size)); }

/// An array that is much thinner than the grid, as a PML's memory is, stays as thin.
double growth_of_state(const Trial& trial, const Index3& grid) {
  const Index3& then = trial.size.grid;
  double before = 0;
  double after = 0;
  for (const Index3& array : trial.arrays.empty() ? std::vector{then} : trial.arrays) {
    double values = count(volume(array));
    before += values;
    for (int axis = 0; axis < 3; ++axis) {
      if (count(array[axis]) > 0.9 * count(then[axis]))
        values *= count(grid[axis]) / count(then[axis]);
    }
    after += values;
  }
  return after / before;
}

/// See docs/checkpoint-codec.md: a small state with no weights is not worth rounding.
bool was_too_small_to_round(const Trial& trial, const Index3& grid) {
  constexpr double kLeastValues = 1 << 19;
  const double values = trial.state_bytes / trial.value_bytes;
  return trial.is_lossy && !trial.rounds_checkpoints && values < kLeastValues &&
         values * growth_of_state(trial, grid) >= kLeastValues;
}

Prediction scale(const Trial& trial, const Target& target) {
  const Size& from = trial.size;
  Size to = target.size;
  if (to.link_bytes_per_s == 0)
    to.link_bytes_per_s =
        from.link_bytes_per_s * from.ranks / from.machines * to.machines / to.ranks;
  const bool has_edge_modes = trial.bytes_raw > kRatioOfEdgeModes * trial.bytes_sent;
  const double more_work = work(to, target, has_edge_modes) / work(from, target, has_edge_modes);
  const double more_traffic = from.machines > 1 ? traffic(to) / traffic(from) : 0;
  const double more_state = growth_of_state(trial, to.grid);
  const double more_steps = count(to.steps) / count(from.steps);

  const double link_then_s = on_link_s(trial.bytes_sent, from);
  Prediction run{.link_s = on_link_s(more_traffic * trial.bytes_sent, to)};
  const auto step_like = [&](double then_s) {
    // A step that took about what its bytes need has hidden its work, so some is left to it.
    const double link_share = std::min(link_then_s / then_s, 0.98);
    const double link_s = link_then_s > 0 ? link_share * then_s * run.link_s / link_then_s : 0;
    return overlapped(link_s, more_work * then_s * std::cbrt(1 - std::pow(link_share, 3)));
  };
  run.step_s = step_like(trial.step_s);
  const double slower = run.step_s / trial.step_s;
  // Test steps wait for the whole blocks that some of them send, and in an exact run all do.
  const auto tests_like = [&](double then_s, double raw_steps) {
    const double raw_then_s = on_link_s(trial.bytes_raw, from);
    if (raw_then_s == 0) return more_work * then_s;
    if (2 * trial.bytes_sent > trial.bytes_raw) return slower * then_s;
    const double waits_s = std::min(raw_steps * raw_then_s, 0.8 * then_s);
    return more_work * (then_s - waits_s) +
           waits_s * on_link_s(more_traffic * trial.bytes_raw, to) / raw_then_s;
  };

  const double early = std::min(count(from.steps), count(to.steps));
  run.steps_s = trial.unevenness *
                (early * step_like(trial.early_step_s) + (count(to.steps) - early) * run.step_s);
  run.start_s = more_work * trial.start_s;
  run.checks_s =
      tests_like(trial.checks_s, kRawStepsOfAStart) * std::lerp(1, more_steps, trial.sweep_share);
  run.looks_s =
      tests_like(trial.looks_s / looks_in(from.steps), kRawStepsOfALook) * looks_in(to.steps);

  const double audit_steps = trial.audit_s / trial.step_s;
  const bool has_long_audit =
      audit_steps > std::max(kLongAuditShare * count(from.steps), kShortAudit);
  run.audit_s = trial.audit_s * slower * (has_long_audit ? more_steps : std::sqrt(more_steps));
  run.verdict_s = trial.has_long_verdict ? trial.verdict_s * slower * more_steps
                                         : tests_like(trial.verdict_s, kRawStepsOfAVerdict);
  if (trial.lacks_proof) {
    run.audit_s = kMostAudit * count(to.steps) * run.step_s;
    run.verdict_s = kMostVerdict * count(to.steps) * run.step_s;
  }

  const auto& [every_s, every_steps] =
      std::pair(target.checkpoint.every_s, target.checkpoint.every_steps);
  const double saves = std::max(every_s > 0 ? run.steps_s / every_s : 0,
                                every_steps > 0 ? count(to.steps) / count(every_steps) : 0);
  run.saves_s = std::ceil(saves) * tests_like(trial.save_s, kRawStepsOfASave);
  run.finish_s = tests_like(trial.finish_s, HUGE_VAL);

  const double raw_bytes = more_state * trial.state_bytes;
  run.result_bytes = trial.result_bytes > 0 ? more_state * trial.result_bytes : raw_bytes;
  const bool rounds = trial.rounds_checkpoints || was_too_small_to_round(trial, to.grid);
  run.checkpoint_bytes = rounds ? more_state * trial.checkpoint_bytes : run.result_bytes;
  if (rounds && (trial.checkpoint_bytes == 0 || crossings(to) > 1.2 * crossings(from))) {
    const double filled =
        raw_bytes * bits_of_a_filled_checkpoint(trial.tolerance) / (8 * trial.value_bytes);
    run.checkpoint_bytes = std::max(run.checkpoint_bytes, std::min(filled, run.result_bytes));
  }
  return run;
}

/// What trials on more and more machines show beyond the model, such as waits for the slowest, is
/// taken as a power of their number.
double combine(std::span<const Trial> trials, std::span<const Prediction> each,
               double Prediction::*member, int machines) {
  // More machines are never quicker for the same work, and noise must not run away.
  constexpr double kMostPower = 0.5;
  std::vector<std::array<double, 2>> logs;
  for (std::size_t i = 0; i < trials.size(); ++i) {
    if (each[i].*member > 0)
      logs.push_back(
          {std::log(count(trials[i].size.machines) / machines), std::log(each[i].*member)});
  }
  if (logs.empty()) return 0;
  std::array<double, 2> mean{};
  for (const auto& [x, y] : logs) mean = {mean[0] + x / logs.size(), mean[1] + y / logs.size()};
  double spread = 0;
  double trend = 0;
  for (const auto& [x, y] : logs) {
    spread += (x - mean[0]) * (x - mean[0]);
    trend += (x - mean[0]) * (y - mean[1]);
  }
  const double power = spread > 1e-3 ? std::clamp(trend / spread, 0.0, kMostPower) : 0;
  return std::exp(mean[1] - power * mean[0]);
}

std::vector<std::string> doubts_of(std::span<const Trial> trials, const Target& target) {
  const Size& to = target.size;
  const auto on_a_machine = [](const Size& size) { return count(size.ranks) / size.machines; };
  std::vector<std::string> doubts;
  for (const Trial& trial : trials) {
    const std::string name = trial.folder.string();
    const bool was_faster =
        to.link_bytes_per_s > 0 && trial.size.link_bytes_per_s > 2 * to.link_bytes_per_s;
    if (trial.lacks_proof) {
      doubts.push_back(fmt::format(
          "{} did not pass its audit and verdict, so the plan takes long ones. Let a trial end, "
          "and let its waves reach the receivers",
          name));
    }
    if (was_too_small_to_round(trial, to.grid))
      doubts.push_back(name + " was too small to round its checkpoints, so their size is a guess");
    if (!target.cores && on_a_machine(to) > 1.2 * on_a_machine(trial.size)) {
      doubts.push_back(name +
                       " had fewer ranks on a machine, and the plan gives each rank a core. If "
                       "they share cores, give --cores");
    }
    if (trial.size.link_bytes_per_s > 0 && to.link_bytes_per_s > 2 * trial.size.link_bytes_per_s) {
      doubts.push_back(fmt::format(
          "{} timed its link at {:.2g} MB/s a rank, but busy cores time it too low. If its "
          "machines had the links that the run's will have, leave out --link",
          name, trial.size.link_bytes_per_s / 1e6));
    }
    if (trial.size.machines == 1 && to.machines > 1) {
      doubts.push_back(name + " had one machine, so the plan has no network. Give it several");
    } else if (was_faster && trial.bytes_sent > 0.9 * trial.bytes_raw) {
      doubts.push_back(name +
                       " sent raw data on a faster link, and so does the plan. Give the "
                       "trial your link, as with sbx run --rate");
    }
  }
  const int machines = trials[0].size.machines;
  const auto has_as_many = [&](const Trial& trial) { return trial.size.machines == machines; };
  if (to.machines > 4 * machines && std::ranges::all_of(trials, has_as_many)) {
    doubts.emplace_back(
        "more machines wait longer for their slowest. To include that, give a "
        "second trial on more machines");
  }
  return doubts;
}

}  // namespace

Prediction predict(std::span<const Trial> trials, const Target& target) {
  using P = Prediction;
  std::vector<P> each;
  for (const Trial& trial : trials) each.push_back(scale(trial, target));
  P run{.doubts = doubts_of(trials, target)};
  for (const auto phase : {&P::start_s, &P::checks_s, &P::steps_s, &P::looks_s, &P::saves_s,
                           &P::audit_s, &P::verdict_s, &P::finish_s}) {
    run.total_s += run.*phase = combine(trials, each, phase, target.size.machines);
  }
  run.step_s = combine(trials, each, &P::step_s, target.size.machines);
  // A link is timed too low, if anything, so the best timing counts. A single machine has none.
  const auto timed = [](const P& one) { return one.link_s > 0 ? one.link_s : HUGE_VAL; };
  run.link_s = std::ranges::min(each, {}, timed).link_s;
  for (const auto bytes : {&P::checkpoint_bytes, &P::result_bytes})
    run.*bytes = std::ranges::max(each, {}, bytes).*bytes;
  return run;
}

}  // namespace sbx::cli
