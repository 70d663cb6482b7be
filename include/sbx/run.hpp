#pragma once

#include <mpi.h>

#include <cmath>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "sbx/calibration.hpp"
#include "sbx/error.hpp"
#include "sbx/export.h"
#include "sbx/options.hpp"
#include "sbx/plan.hpp"
#include "sbx/solver.hpp"
#include "sbx/state.hpp"

namespace sbx {

namespace run {
struct Access;
}  // namespace run

/// Totals over all ranks and all restarts, a few steps old until `Run::finish`.
struct Statistics {
  std::int64_t bytes_raw = 0;   ///< What the exchanges between machines would have sent raw.
  std::int64_t bytes_sent = 0;  ///< What they sent.
  double error_estimate = 0;    ///< In the energy norm, against the peak energy.
  double budget_used = 0;       ///< From 0 to 1.
  double checkpoint_ratio = 0;  ///< Of the last checkpoint; 0 before the first.
  std::int64_t checkpoints_saved = 0;
  std::int64_t restarts = 0;
  std::int64_t steps_given_up = 0;  ///< By `Run::audit`.
  bool guard_tripped = false;

  /// Whether sbx has tested the solver, in this start or an earlier one.
  bool checked = false;
  std::int64_t lossy_uses = 0;     ///< The exchanges of a step that may now get noise.
  bool lossy_checkpoints = false;  ///< Whether a checkpoint may now draw on the budget.
  std::string why_exact{};         ///< If neither may: what was found, and what to do about it.
  double checks_s = 0;             ///< The time that this start has spent on tests.
};

/// One simulation: its error budget, its exchanges and its checkpoints. Every call is collective
/// unless it says otherwise, and MPI is called only from the calling thread.
class SBX_EXPORT Run {
 public:
  Run(MPI_Comm comm, const Options& options);
  Run(const Run&) = delete;
  Run& operator=(const Run&) = delete;
  ~Run();

  /// Plans a repeated exchange. Each of its uses in a step has a history and a noise of its own.
  template <class T>
  Plan<T> plan(const Layout& layout, const PlanOptions& options = {});

  /// Says that `back` returns the blocks of `out` in each step, after `between` was applied.
  /// Most of `back` is then predicted, and the noise of `out` goes where it does least harm.
  /// Now and then the data is held to `between`: a mismatch throws `Exit::bad_input` from `back`.
  template <class T>
  void pair(Plan<T>& out, Plan<T>& back, const LineOperator& between);

  /// Adds to what a checkpoint holds. Call these before `restore`.
  template <class T>
  void protect(const WavePair<T>& pair);
  template <class T>
  void protect(const Field<T>& field);
  void protect(const Bytes& bytes);

  /// The traces of a loop of your own; `solve` takes the solver's. Call it before `restore`.
  /// `end_step` reads them, and the run is lossy only as far as they bear that already.
  void record(const Traces& traces);
  /// The traces of the steps done so far, whichever ranks recorded them.
  [[nodiscard]] TraceTable traces(const TraceWindow& window = {});
  /// For a client that used to keep its traces in `Bytes`: call it from their `load`. Not
  /// collective.
  void adopt(const EarlierSamples& earlier);

  /// Takes the solver to its last step: restores, checks the solver, steps, saves, audits and
  /// finishes. The protected arrays must hold the state at step 0, also in a run that resumes.
  void solve(const Solver& solver);

  /// For a loop of your own: loads the newest saved checkpoint, if there is one, and returns the
  /// number of steps done.
  std::int64_t restore();

  /// For a loop of your own: checks the solver as `solve` does. Without this the run is exact.
  /// Call it after `restore`. It leaves the arrays as they were, and keeps neither callback.
  Calibration calibrate(const Experiment& experiment);

  /// Stores a result that never changes, such as a snapshot, losslessly and in the background. It
  /// belongs to every later checkpoint, and the same name again replaces it. After `restore`.
  template <class T>
  void keep(const Field<T>& field);
  /// Fills `field.values` from what was kept under its name, on any number of ranks.
  template <class T>
  void recall(const Field<T>& field);

  /// Moves exchanges and saves along. Cheap, and not collective.
  void progress();
  /// The same, during long work outside the steps, which the launcher would take for a stall.
  /// Never call it while waiting for another rank.
  void still_working();

  /// From now on, spends as if the whole budget were `error_energy`, where that is less than the
  /// tolerance allows. 0 is lossless. It is for a result that is much fainter than the field, such
  /// as a distant trace. Call it between steps, with the same value on every rank, and again after
  /// `restore`.
  void limit_error(double error_energy);

  /// Checks a result that every step adds to, such as a trace, once its size is known. Returns
  /// true if the error's energy, summed over the steps, is at most `bearable`, and round-off has
  /// not used up the tolerance. Otherwise the steps are given up: put the state back to step 0 and
  /// take them again, now at a lower tolerance. What was kept during them is dropped. Call it
  /// before `finish`, with the same value on every rank.
  [[nodiscard]] bool audit(double bearable = HUGE_VAL);

  /// Whether the coming `end_step` needs the energy. The same on every rank; not collective.
  [[nodiscard]] bool wants_energy() const;

  /// Moves the budget on, and starts a checkpoint when one is due. Throws `Exit::run_again` once
  /// a requested stop has been saved. Every rank gives its energy when it is wanted.
  void end_step(const std::optional<Energy>& share = {});

  /// Saves the final state, waits for it and makes the statistics exact.
  void finish();

  /// Not collective.
  [[nodiscard]] Statistics statistics() const;

 private:
  friend struct run::Access;
  class SBX_HIDDEN Impl;
  std::unique_ptr<Impl> impl_;
};

/// A number for each rank's machine, counted from 0 in order of first rank. Collective.
/// A machine is a host, unless `SBX_MACHINE` names several on one host.
SBX_EXPORT std::vector<int> machine_of_each_rank(MPI_Comm comm);

/// Tells `sbx supervise` the code that this rank is about to end with, in case the launcher crashes
/// and loses it. A `Run` does so for its own errors. Not collective.
SBX_EXPORT void note_exit(Exit exit);

}  // namespace sbx
