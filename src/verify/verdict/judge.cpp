#include "verify/verdict/judge.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "base/stopwatch.hpp"
#include "pulse/pulse.hpp"

namespace sbx::run {
namespace {

using Tier = Verdict::Tier;

const char* advice_for(Tier tier) {
  if (tier == Tier::coda) {
    return "report net_input with an energy that the scheme balances exactly, summed in double";
  }
  if (tier == Tier::twin) {
    return "give the energy that the scheme conserves exactly, summed in double, and report any "
           "losses as net_input. Or set validated, if you have shown that the scheme is stable";
  }
  return "";
}

}  // namespace

Bytes Judge::item() {
  const auto save = [this] {
    StoredVerdict whole = stored_;
    whole.test_state = held_.to_save();
    const bool has_news = comm_->rank() == 0 || !whole.test_state.empty();
    return has_news ? whole.write() : std::vector<std::byte>();
  };
  const auto load = [this](std::span<const std::byte> bytes) {
    stored_ = StoredVerdict::read(bytes);
    restored_ = true;
    auto test_state = std::exchange(stored_.test_state, {});
    const auto layout = std::exchange(stored_.layout, 0);
    if (layout == 0)
      held_.inherit(stored_.extra_steps, std::move(test_state));
    else if (layout == state_->layout())
      held_.inherit_bare(stored_.extra_steps, std::move(test_state));
  };
  return {"sbx.verdict", save, load};
}

bool Judge::after_restore() {
  auto shared = stored_.write();
  comm_->broadcast(shared, 0);
  stored_ = StoredVerdict::read(shared);
  held_.after_restore(stored_.extra_steps);
  return comm_->any(restored_);
}

void Judge::take_up_test_state(Trial& trial, double amplitude) {
  const double then = std::exchange(stored_.amplitude, amplitude);
  const bool has_other_unit = then != 0 && then != amplitude;
  if (has_other_unit) stored_.balance = {};
  const bool has_paused = stored_.progress.age > 0;
  if (has_paused && !has_other_unit && held_.release()) return;
  held_.drop();
  if (has_paused) trial.load_real_state();
  stored_.progress = {};
  stored_.balance.in_arrays = 0;
}

void Judge::note_peak(std::int64_t steps_done, double peak_energy) {
  auto& surges = stored_.surges;
  std::erase_if(surges, [=](const Surge& surge) {
    return surge.step > steps_done || surge.peak > peak_energy;
  });
  const double at_last_surge = surges.empty() ? 0 : surges.back().peak;
  const double before = surges.empty() ? 0 : std::max(last_peak_, at_last_surge);
  last_peak_ = peak_energy;
  if (peak_energy > 4 * at_last_surge) surges.push_back({steps_done, before, peak_energy});
}

Verdict Judge::verdict(std::int64_t step) const {
  if (stored_.step != step) return {};
  return {stored_.tier, stored_.extra_steps, stored_.seconds, advice_for(stored_.tier)};
}

void Judge::settle(std::int64_t step, Tier tier) {
  stored_ = {.step = step,
             .tier = tier,
             .surges = std::move(stored_.surges),
             .round_off = std::move(stored_.round_off),
             .history = std::move(stored_.history)};
  held_.drop();
}

bool Judge::judge(std::int64_t step, Checks& checks, LossyRun run,
                  const std::function<void()>& save) {
  if (stored_.step != step || stored_.tier != Tier::pending) settle(step, Tier::pending);
  run.surges = stored_.surges;
  // The map is only a bound, and the tests have a wide margin on round-off.
  const LoudPlaces loud(stored_.round_off, 1);
  run.loud_places = &loud;
  while (true) {
    const base::Stopwatch watch;
    Outcome outcome = Outcome::paused;
    const auto test = [&](Trial& trial) {
      const std::uint64_t last_paused_leg = stored_.balance.in_arrays;
      take_up_test_state(trial, run.findings->amplitude);
      LegLog& balance = stored_.balance;
      const auto pause = [&] {
        const auto saved = run.steps_of_audit + stored_.extra_steps;
        pulse::judging(step, saved + trial.steps_taken(), saved);
        // Nothing tells how long a balance will take. A twin is the longest tier.
        if (balance.in_arrays != 0)
          return trial.is_save_due(stored_.extra_steps + trial.steps_taken(), true);
        return trial.is_save_due(
            std::max<std::int64_t>(run.steps * 5 / 4 - stored_.progress.age, 0));
      };
      outcome = try_tiers(trial, run, stored_.progress, balance, pause);
      // A test state makes a save several times as large, and most legs take only a few steps. But
      // no start may last for all the steps of one that has been paused before.
      if (outcome == Outcome::paused)
        held_.hold(balance.in_arrays == 0 || balance.in_arrays == last_paused_leg ||
                   std::cmp_greater_equal(balance.steps_in_arrays(), kStepsInAStage));
      stored_.extra_steps += trial.steps_taken();
    };
    checks.with_trial(test);
    stored_.seconds += comm_->all_reduce(watch.seconds(), MPI_MAX);
    if (outcome == Outcome::paused) {
      save();
      continue;
    }
    checkpointer_->set_resumable_tests(false);
    if (outcome == Outcome::holds) stored_.tier = stored_.progress.trying;
    stored_.progress = {};
    stored_.balance = {};
    return outcome == Outcome::holds;
  }
}

}  // namespace sbx::run
