// The part of `Checks` that keeps the prices right during the real steps.
#include <algorithm>

#include "run/checks/checks.hpp"
#include "run/checks/noise_checks.hpp"

namespace sbx::run {
namespace {

/// Looking again takes as long as some 30 compressed steps, the lost histories included.
constexpr std::int64_t kStepsBetweenLooks = 4096;
/// A finer band takes as long to measure as a dozen steps. Those left can spare a two-hundredth.
constexpr std::int64_t kStepsForABand = 12 * 200;

}  // namespace

double Checks::after_lossy_step(std::int64_t steps_done) {
  auto& findings = dossier_.findings;
  if (!findings || findings->costs.empty()) return 1;
  const bool new_order = note_order(*findings, subject_.exchanger->uses());
  const auto bands = static_cast<std::uint32_t>(std::clamp<std::int64_t>(
      (subject_.last_step - steps_done) / kStepsForABand / std::ssize(findings->costs), 0, 1024));
  const bool finer = steps_done % kStepsBetweenLooks == 0 && bands > findings->bands;
  if (!new_order && !finer) return 1;

  double undercharge = 1;
  with_trial([&](Trial& trial) {
    NoiseChecks noise(trial, dossier_.identity, *findings);
    const auto n = steps_done - 1;
    if (!new_order) return noise.refine(bands);
    undercharge = noise.cover_step(n);
  });
  findings_changed_ = true;
  return undercharge;
}

}  // namespace sbx::run
