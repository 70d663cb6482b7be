// The part of `Saver` for a run whose loop solves other runs. Those hear the stops, and cannot save
// it in the middle of its step. So it saves each such step at its end, and waits for that. It
// also saves the step before the one in which it expects the next.
#include <fmt/format.h>

#include "checkpoint/saver.hpp"

namespace sbx::checkpoint {

void Saver::tell_outer_runs() {
  for (const Turn* outer : turn_.outer_runs()) {
    Nest& nest = outer->saver()->nest_;
    nest.has_new_inner = true;
    nest.looks |= turn_.covers(*outer);
    nest.come_before_step |= !outer->has_stepped();
  }
}

void Saver::look_for_inner_runs() {
  if (!started_ || !saves() || !nest_.looks) return;
  share_nest();
  owes_save_ |= nest_.awaits_save;
}

// An inner run may have only some of the ranks.
void Saver::share_nest() {
  std::array any{std::exchange(nest_.has_new_inner, false) ? 1 : 0, nest_.come_before_step ? 1 : 0};
  session_.comm().start_all_reduce(std::span<int>(any), MPI_MAX).wait();
  nest_.awaits_save |= any[0] > 0;
  nest_.looks = nest_.has_had_inner |= any[0] > 0;
  nest_.come_before_step = any[1] > 0;
  if (any[0] == 0) return;
  nest_.next_step = 2 * step_ - nest_.last_step.value_or(resumed_.step - 1);
  nest_.last_step = step_;
}

void Saver::await_outer_step() {
  if (!nest_.awaits_save || owes_save_) return;
  nest_.awaits_save = false;
  session_.await(drain);
}

std::string Saver::settle_outer_runs() {
  std::string failure;
  for (const Turn* outer : turn_.outer_runs()) {
    if (!turn_.covers(*outer)) continue;
    Saver& saver = *outer->saver();
    // This run then belongs to the outer one's next step, so the last has all its results.
    if (saver.nest_.come_before_step && !saver.kept_.may_add_results())
      saver.kept_.release_commit();
    saver.kept_.release_if_stepped();
    saver.session_.await(
        [&](Coordinator& coordinator) { return saver.settle_as_outer(coordinator); });
    failure = std::max(failure,
                       saver.session_.from_root<std::string>([&] { return saver.stop_failure_; }));
  }
  return session_.comm().first_of(failure);
}

Task<> Saver::settle_as_outer(Coordinator& coordinator) {
  const bool is_archived = co_await coordinator.drain();
  if (is_archived && !last_save_failed_) co_return;
  stop_failure_ = fmt::format("asked to stop, but the run in {} could not be {}",
                              options_.folder.string(), last_save_failed_ ? "saved" : "archived");
}

}  // namespace sbx::checkpoint
