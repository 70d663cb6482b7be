// The part of `Checks` that keeps the prices right during the real steps.
#include <algorithm>

#include "run/checks/checks.hpp"
#include "run/checks/noise_checks.hpp"
#include "run/checks/step_checks.hpp"

namespace sbx::run {
namespace {

/// Looking again takes as long as some 30 compressed steps, the lost histories included.
constexpr std::int64_t kStepsBetweenLooks = 4096;
constexpr std::size_t kMostPatterns = 8;

}  // namespace

void Checks::after_lossy_step(std::int64_t steps_done) {
  undercharge_ = 1;
  note_pattern(steps_done);
  if (steps_done % kStepsBetweenLooks == 0) look_again(steps_done);
}

// A finer band takes as long to measure as a dozen steps. Those left can spare a two-hundredth.
void Checks::look_again(std::int64_t steps_done) {
  constexpr std::int64_t kStepsForABand = 12 * 200;
  auto& findings = dossier_.findings;
  if (!findings) return;
  const auto uses = std::max<std::int64_t>(std::ssize(findings->costs), 1);
  const auto bands = static_cast<std::uint32_t>(
      std::min<std::int64_t>((subject_.last_step - steps_done) / kStepsForABand / uses, 1024));
  if (bands <= findings->bands) return;
  with_trial([&](Trial& trial) { NoiseChecks(trial, dossier_.identity, *findings).refine(bands); });
  findings_changed_ = true;
}

// A use is known by its place in the step, so a step with other uses may have put noise elsewhere.
void Checks::note_pattern(std::int64_t steps_done) {
  const auto uses = subject_.exchanger->uses();
  auto& findings = dossier_.findings;
  if (patterns_.size() > kMostPatterns || !findings) return;
  if (!patterns_.emplace(uses.begin(), uses.end()).second || patterns_.size() == 1) return;
  if (findings->costs.empty()) return;
  if (patterns_.size() > kMostPatterns) {
    findings->unbounded = true;
    return give_up("the steps use the plans in ever new orders. Give each kind of exchange a plan");
  }
  with_trial([&](Trial& trial) {
    if (!StepChecks(trial, dossier_.identity, *findings).check_like_typical(steps_done - 1)) return;
    undercharge_ = NoiseChecks(trial, dossier_.identity, *findings).cover_step(steps_done - 1);
  });
  findings_changed_ = true;
}

}  // namespace sbx::run
