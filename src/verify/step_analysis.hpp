// All checks of the steps, in their order: whether each is linear, whether all are the same, and
// what tells them from another problem's.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "record/findings.hpp"
#include "verify/output_pattern.hpp"
#include "verify/source_sums.hpp"
#include "verify/sweep_log.hpp"
#include "verify/tiles.hpp"
#include "verify/trial.hpp"

namespace sbx::run {

struct AnalysisPlan {
  /// Null if the initial state is not known.
  const StateCopy* initial = nullptr;
  /// If it is not null, what it says of all the steps holds for this solver.
  const Findings* known = nullptr;
  /// Whether to sweep a solver that has failed no check, and one that has.
  bool sweeps_if_sound = true;
  bool sweeps_anyway = true;
  bool wants_signature = false;
  /// What a store has, which the signature must be comparable with. Null if it has no tiles.
  const Identity* stored = nullptr;
  SweepLog* log = nullptr;  ///< Null if no later start could go on with the sweep.
  bool seeks_bent_step = false;
};

/// Where no source fires.
struct Silence {
  std::vector<bool> steps{};  ///< Empty if that is not known.
  double energy = 0;          ///< More than any source that went unheard can add.
};

/// The larger part of an `Identity`.
struct Signature {
  /// To a probe, in the typical step and in the store's.
  std::optional<Tiles> answer{};
  std::optional<Tiles> stored_steps_answer{};
  std::optional<Sketch> samples{};  ///< See `StepChecks::samples`.
  /// What each step makes of a state at rest, and of a probe.
  std::optional<StepProjections> of_sweep{};
  /// Each step's amplitudes, and where the ones that fire first in it act.
  std::optional<StepProjections> of_amplitudes{};
  std::vector<std::uint8_t> scales{};
  /// These three are for `mark_sources`. The tiles are this rank's.
  SourceSums source_sums{};
  SourceMarks source_marks{};
  std::vector<double> source_tiles{};
  /// Either of those as the store has it, if that is with other scales or by other steps.
  std::optional<StepProjections> as_stored{};
  /// The share by which round-off may move what a step makes of its source.
  double source_round_off = 0;
  double loud_amplitude = 0;  ///< Of a probe that drowns the sources.
  bool amplitudes_suffice = false;
  /// If it is not empty, why these cannot tell the problem from another.
  std::string why_unidentified{};
  /// The step is not affine and was not swept, so no test has heard its sources.
  bool may_hide_clock = false;
  Silence silence{};
  std::optional<Recipe> recipe{};
  Deposits deposits{};  ///< They are yet to be measured.
  OutputPattern pattern{};
  std::optional<std::int64_t> bent_step{};  ///< See `find_bent_step`.

  [[nodiscard]] const std::optional<StepProjections>& like(const Identity& identity) const {
    return identity.by_amplitudes ? of_amplitudes : of_sweep;
  }
};

/// Fills in the identity's sizes, typical step and amplitude, and the findings on the steps and on
/// which items a checkpoint must not round. Collective.
Signature analyse_steps(Trial& trial, const AnalysisPlan& plan, Identity& identity,
                        Findings& findings);

}  // namespace sbx::run
