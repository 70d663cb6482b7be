// The tests that decide whether a lossy run's errors have grown. With a steady step and steady
// noise the expected error only rises, and the last state contains it. So each test but the twin
// asks that state. docs/accuracy.md has the rules, and journal/verdict.md the reasons.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>

#include "record/findings.hpp"
#include "verify/loud_places.hpp"
#include "verify/precedents.hpp"
#include "verify/seams.hpp"
#include "verify/trial.hpp"
#include "verify/verdict/stored.hpp"

namespace sbx::run {

/// The run that is judged. Energies are in the units of `Solver::energy`.
struct LossyRun {
  const Identity* identity = nullptr;
  const Findings* findings = nullptr;
  std::span<const UseCost> costs{};  ///< Empty if this start's exchanges are exact.
  std::int64_t steps = 0;
  std::span<const Surge> surges{};
  double peak = 0;       ///< In the units of the surges.
  double limit = 0;      ///< The most energy that its error may have.
  double room = 0;       ///< The share of that which the booked error leaves.
  double energy = 0;     ///< Some steps old.
  double round_off = 0;  ///< The error energy that all steps' rounding adds, if it does not grow.
  const LoudPlaces* loud_places = nullptr;  ///< Of that round-off.
  double step_noise = 0;                    ///< The error energy that a step's exchanges may add.
  bool restored_lossily = false;
  /// If some of its noise entered where this start's does not, the seams of all its boxes.
  std::optional<std::span<const Seam>> seams{};
  double undercharge = 1;             ///< See `ErrorHistory::undercharge`.
  bool has_unbalanced_steps = false;  ///< So a balance of other steps shows nothing.
  Precedent* precedent = nullptr;
  std::int64_t steps_of_audit = 0;  ///< The launcher counts the verdict's on from those.
};

enum class Outcome : std::uint8_t { holds, fails, paused };

/// Tries the tiers from `progress.trying` on, until one holds or the last has failed. `pause` is
/// asked now and then, on all ranks; the arrays then hold the test state to go on from.
Outcome try_tiers(Trial& trial, const LossyRun& run, TierProgress& progress, LegLog& balance,
                  const std::function<bool()>& pause);

}  // namespace sbx::run
