// Audits the traces by running the noise, and keeps that in the checkpoints, as `Judge` does its
// tests.
#pragma once

#include <cstdint>
#include <functional>
#include <utility>
#include <vector>

#include "verify/checks.hpp"
#include "verify/held_state.hpp"
#include "verify/traces/noise_run.hpp"
#include "verify/traces/stored_audit.hpp"

namespace sbx::run {

class Auditor {
 public:
  Auditor(const comm::Communicator& comm, State& state, checkpoint::Checkpointer& checkpointer)
      : comm_(&comm),
        state_(&state),
        checkpointer_(&checkpointer),
        held_(comm, state, checkpointer) {}

  /// Protect it before the restore, and call `after_restore` afterwards, which is collective.
  Bytes item();
  void after_restore();

  [[nodiscard]] Schedule& schedule() { return stored_.schedule; }
  /// What the audit of that step has taken, over all starts.
  [[nodiscard]] std::int64_t extra_steps(std::int64_t step) const {
    return stored_.step == step ? stored_.extra_steps : 0;
  }

  /// Every save keeps them until another step is audited, since they take over a hundred steps.
  [[nodiscard]] std::vector<std::vector<double>>& units_of_waves(std::int64_t step) {
    turn_to(step);
    return stored_.units_of_waves;
  }

  /// Collective. The share of the pass's noise that the traces bear: they pass if it is 1 or more.
  /// `step` counts the steps of all passes. See `Judge::judge` for `save`.
  double bearable_share(std::int64_t step, Checks& checks, const NoisyPass& pass,
                        const std::function<void()>& save);
  /// For stores that have no room for it. A restart then begins the audit again.
  void save_no_test_state() { held_.save_no_more(); }

 private:
  /// Forgets the audit of any other step.
  void turn_to(std::int64_t step) {
    if (stored_.step != step) stored_ = {.schedule = std::move(stored_.schedule), .step = step};
  }
  /// Takes the stored hearing to its end.
  double hear(Checks& checks, const NoisyPass& pass, const Schedule& schedule,
              const std::function<void()>& save);
  /// Gives the arrays their test state and each rank its receivers' ears, or else begins anew.
  void take_up_hearing(Trial& trial, const NoisyPass& pass, const Schedule& schedule);

  const comm::Communicator* comm_;
  State* state_;
  checkpoint::Checkpointer* checkpointer_;
  StoredAudit stored_;
  std::vector<StoredAudit> loaded_;  ///< During the restore: one for each saving rank.
  HeldState held_;
};

}  // namespace sbx::run
