// Gives the verdict on a lossy run, and keeps it in the checkpoints. They also hold a verdict that
// is under way, since a twin takes longer than the run itself. The format is in
// docs/formats/verdict.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <vector>

#include "checkpoint/checkpointer.hpp"
#include "verify/checks.hpp"
#include "verify/held_state.hpp"
#include "verify/verdict/stored.hpp"
#include "verify/verdict/tiers.hpp"

namespace sbx::run {

/// Every call is collective unless it is const.
class Judge {
 public:
  Judge(const comm::Communicator& comm, State& state, checkpoint::Checkpointer& checkpointer)
      : comm_(&comm),
        state_(&state),
        checkpointer_(&checkpointer),
        held_(comm, state, checkpointer) {}

  /// Protect it before the restore, and call `after_restore` afterwards.
  Bytes item();
  /// Returns whether the store was written by a run that owes its lossy steps a verdict.
  bool after_restore();

  /// Every checkpoint has these two. Not collective.
  [[nodiscard]] RoundOffMap& round_off_map() { return stored_.round_off; }
  [[nodiscard]] ErrorHistory& history() { return stored_.history; }

  /// Call it after each step. Not collective.
  void note_peak(std::int64_t steps_done, double peak_energy);

  /// On the run at `step`, which counts the steps of all passes.
  [[nodiscard]] Verdict verdict(std::int64_t step) const;
  /// For a run that needs no test.
  void settle(std::int64_t step, Verdict::Tier tier);
  /// Returns whether the run counts. `save` must checkpoint the real state. It is called when the
  /// checkpointer wants that, as between real steps, and throws if the run is to stop.
  bool judge(std::int64_t step, Checks& checks, LossyRun run, const std::function<void()>& save);
  /// For stores that have no room for it. A restart then begins the tier again.
  void save_no_test_state() { held_.save_no_more(); }

 private:
  /// Puts the test state back into the arrays, or else has its tier begin again.
  void take_up_test_state(Trial& trial, double amplitude);

  const comm::Communicator* comm_;
  State* state_;
  checkpoint::Checkpointer* checkpointer_;
  StoredVerdict stored_;
  double last_peak_ = 0;
  bool restored_ = false;
  HeldState held_;
};

}  // namespace sbx::run
