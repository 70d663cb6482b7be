// The part of `Checks` that goes on during the real steps.
#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "run/checks/checks.hpp"
#include "run/checks/identity.hpp"
#include "run/checks/noise_checks.hpp"
#include "run/checks/step_checks.hpp"

namespace sbx::run {
namespace {

/// Looking again takes as long as some 30 compressed steps, the lost histories included.
constexpr std::int64_t kStepsBetweenLooks = 4096;
constexpr std::size_t kMostPatterns = 8;

}  // namespace

void Checks::after_step(std::int64_t steps_done, const std::optional<Energy>& share) {
  auto& findings = dossier_.findings;
  undercharge_ = 1;
  const bool gauged = gauge_ && gauge_->due_step() == steps_done;
  if (gauged && findings) {
    // After a restart the ledger holds reports in the old unit too, so the higher is the safe one.
    findings->report_unit =
        std::max(findings->report_unit, gauge_->read(share ? share->energy : 0));
    gauge_.reset();
    news_.findings_changed = true;
    if (findings->report_unit == 0) {
      give_up(
          "the loop's first step or its energy was not what the callbacks gave. Calibrate with "
          "the loop's own step, sources included, and report whenever wants_energy says so");
    }
  }
  // In a client's loop, the exchanges of its energy look like a part of the step.
  if (allows_loss(steps_done - 1) && (lasting_ || !share)) note_pattern(steps_done);
  if (lasting_ && dossier_.identity.amplitude == 0) replay_now_and_then(steps_done);
  if (silent_) listen_for_first_sound(steps_done, gauged);
  if (lasting_ && allows_loss(steps_done) && steps_done % kStepsBetweenLooks == 0) {
    look_again(steps_done);
  }
}

// A solver that never gets a state of rest shows a clock of its own only while a source is loud.
void Checks::replay_now_and_then(std::int64_t steps_done) {
  const auto steps = static_cast<std::uint64_t>(steps_done);
  if (steps < 8 || steps >> std::countr_zero(steps) > 3) return;
  with_trial([&](Trial& trial) {
    trial.step(steps_done - 1);
    const Sketch first = trial.state().sketch();
    trial.load_real_state();
    trial.step(steps_done - 1);
    if (!alike(first, trial.state().sketch(), kReplayShare)) refuse_hidden_state();
  });
}

// A finer band takes as long to measure as a dozen steps. Those left can spare a two-hundredth.
void Checks::look_again(std::int64_t steps_done) {
  constexpr std::int64_t kStepsForABand = 12 * 200;
  auto& findings = dossier_.findings;
  if (!findings) return;
  const auto uses = std::max<std::int64_t>(std::ssize(findings->costs), 1);
  const auto bands = static_cast<std::uint32_t>(
      std::min<std::int64_t>((subject_.last_step - steps_done) / kStepsForABand / uses, 1024));
  with_trial([&](Trial& trial) {
    const bool steady =
        StepChecks(trial, dossier_.identity, *findings).check_like_typical(steps_done - 1);
    news_.findings_changed |= !steady || bands > findings->bands;
    if (steady && bands > findings->bands)
      NoiseChecks(trial, dossier_.identity, *findings).refine(bands);
  });
}

void Checks::before_step(std::int64_t steps_done) const {
  if (gauge_) gauge_->prepare(steps_done);
}

// From rest, the first state that is not zero is that step's source. No sample need have hit it.
void Checks::listen_for_first_sound(std::int64_t steps_done, bool marked) {
  silent_ = subject_.state->at_rest();
  if (silent_ || marked) return;
  auto& sources = dossier_.identity.sources;
  const SourceSample heard{steps_done - 1, subject_.state->sketch(), !lasting_};
  const auto known = [&](auto step) {
    return std::ranges::count(sources, step, &SourceSample::step) > 0;
  };
  if (known(heard.step)) return;
  sources.push_back(heard);
  if (!lasting_) return;
  with_trial([&](Trial& trial) {
    if (!alike(heard.sketch, trial.source(heard.step), kReplayShare)) refuse_hidden_state();
    for (const std::int64_t step : {heard.step + 16, heard.step + 48}) {
      if (step < subject_.last_step && !known(step)) sources.push_back({step, trial.source(step)});
    }
  });
}

// A use is known by its place in the step, so a step with other uses may have put noise elsewhere.
void Checks::note_pattern(std::int64_t steps_done) {
  const auto uses = subject_.exchanger->uses();
  auto& findings = dossier_.findings;
  if (patterns_.size() > kMostPatterns || !findings) return;
  if (!patterns_.emplace(uses.begin(), uses.end()).second || patterns_.size() == 1) return;
  if (watch_) watch_->expect_losses();
  if (!lasting_ || findings->costs.empty()) return;
  if (patterns_.size() > kMostPatterns) {
    findings->unbounded = true;
    return give_up("the steps use the plans in ever new orders. Give each kind of exchange a plan");
  }
  with_trial([&](Trial& trial) {
    if (!StepChecks(trial, dossier_.identity, *findings).check_like_typical(steps_done - 1)) return;
    undercharge_ = NoiseChecks(trial, dossier_.identity, *findings).cover_step(steps_done - 1);
  });
  news_.findings_changed = true;
}

void Checks::note_energy(std::int64_t steps_done, const budget::Reading& reading,
                         double error_energy) {
  if (!watch_ || !allows_loss(reading.step - 1)) return;
  const auto calm_step = watch_->last_calm_step();
  const auto surprise = watch_->note(reading, error_energy);
  if (surprise == budget::EnergyWatch::Surprise::imbalance && dossier_.findings) {
    dossier_.findings->unbounded = dossier_.findings->guard_tripped = true;
    return give_up(fmt::format(
        "by step {} the energy had changed by more than the net input and the noise explain. "
        "Check net_input, and that every step is the same",
        reading.step));
  }
  if (surprise == budget::EnergyWatch::Surprise::none || trusts_sources_ ||
      steps_done < watch_from_)
    return;
  if (lasting_) return explain(surprise, calm_step, steps_done);
  give_up(fmt::format(
      "by step {} the energy had changed in a way that the checked steps do not explain, so either "
      "a source has fired or the step has changed. Use Run::solve, or give Experiment::last_step",
      reading.step));
}

void Checks::explain(budget::EnergyWatch::Surprise surprise, std::int64_t from, std::int64_t to) {
  using Surprise = budget::EnergyWatch::Surprise;
  auto& findings = dossier_.findings;
  if (!findings) return;
  bool fired = false;
  with_trial([&](Trial& trial) {
    for (auto n = from; n < to && !fired; ++n) {
      trial.source(n);
      fired = !trial.state().at_rest();
    }
    // With no source to blame, the step may have changed and changed back.
    constexpr std::int64_t kStride = 7;
    StepChecks steps(trial, dossier_.identity, *findings);
    auto n = to - 1;
    while (steps.check_like_typical(n) && !fired && n - kStride >= std::max(from, kStartUpSteps))
      n -= kStride;
  });
  news_.findings_changed |= !findings->why_exact.empty();
  if (fired) {
    watch_from_ = 2 * to + kStepsBetweenLooks / 8;
  } else if (surprise == Surprise::fall && watch_) {
    watch_->expect_losses();
  } else {
    findings->unbounded = true;
    give_up(
        fmt::format("the energy rose between steps {} and {} with no source firing, so errors "
                    "may grow too. Is the step stable, and the same every time?",
                    from, to));
  }
}

void Checks::give_up(std::string why) {
  auto& findings = dossier_.findings;
  if (findings && findings->why_exact.empty()) findings->why_exact = std::move(why);
  news_.findings_changed = true;
}

}  // namespace sbx::run
