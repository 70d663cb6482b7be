// The part of `Saver` for a run whose loop solves other runs. Those hear the stops, and cannot save
// it in the middle of its step, so they may begin only once its last cut is saved. It saves each
// such step at its end, and those that the program asks for, and waits for that.
// See journal/inner-runs.md.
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
  if (!started_ || !saves() || !nest_.looks || turn_.is_member()) return;
  share_nest();
  owes_save_ |= nest_.awaits_save;
}

// An inner run may have only some of the ranks.
void Saver::share_nest() {
  std::array any{std::exchange(nest_.has_new_inner, false) ? 1 : 0, nest_.come_before_step ? 1 : 0};
  session_.comm().start_all_reduce(std::span<int>(any), MPI_MAX).wait();
  nest_.awaits_save |= any[0] > 0;
  nest_.has_had_inner |= any[0] > 0;
  // A first inner run may follow the first `end_step`.
  nest_.looks = nest_.has_had_inner || (!turn_.is_driven() && step_ == resumed_.id.step);
  nest_.come_before_step = any[1] > 0;
}

void Saver::save_next() {
  if (!started_ || !saves()) return;
  // From now on, inner runs on fewer ranks may come in every body.
  nest_.looks = nest_.has_had_inner = true;
  // A loop on `end_step` may go on past its last step.
  if (everywhere(turn_.covers(turn_.leader()) && turn_.is_sealed() &&
                 turn_.why_seal_is_broken().empty()))
    return save_at_seal();
  nest_.is_asked = nest_.awaits_save = owes_save_ = true;
}

void Saver::after_loop() {
  if (nest_.is_asked && everywhere(turn_.is_sealed())) save_at_seal();
}

void Saver::save_at_seal() {
  const auto is_saved = [](const Turn* run) {
    return run->saver() == nullptr || (run->is_saved() && !run->saver()->owes_save_);
  };
  const bool owes_cut = turn_.is_member() && turn_.declared()->owes_cut;
  if (!turn_.covers(turn_.leader()) ||
      everywhere(!owes_cut && std::ranges::all_of(turn_.group(), is_saved)))
    return;
  session_.comm().refuse_together(turn_.why_seal_is_broken());
  const double began_s = now_s();
  save({turn_.loop().snapshot().moment, {}}, Urgency::now);
  session_.await(drain);
  note_wait(began_s);
}

void Saver::before_inner_run() {
  // By the word of `save_next`, that step has all its results.
  if (nest_.asked_step == saved_step_ && kept_.holds_commit()) {
    kept_.release_commit();
    session_.await(drain);
  }
  if (everywhere(turn_.is_sealed())) save_at_seal();
}

// A program that asks for a save is not refused for the speed of its disks.
std::string Saver::why_cut_is_unsaved() {
  if (std::max(saved_step_, nest_.skipped_step) >= turn_.step_at_last_cut()) return "";
  std::string_view way =
      "Call save_next on that run in the body before the one that begins this run";
  if (!turn_.is_driven()) {
    way =
        "Begin this run before the end_step of the step that it belongs to, and call save_next on "
        "that run just before the end_step of the step before";
  }
  if (turn_.is_sealed()) way = "This run lacks some of its ranks, so call save_next on it first";
  return fmt::format(
      "this run begins while the run{} is open and has steps that are not saved, which a stop "
      "would lose. {}. If that loop is over, call end_here or finish on it first",
      options_.folder.empty() ? " before it" : " in " + options_.folder.string(), way);
}

void Saver::await_outer_step() {
  if (!nest_.awaits_save || owes_save_ || nest_.is_asked) return;
  nest_.awaits_save = false;
  session_.await(drain);
}

std::string Saver::settle_outer_runs() {
  std::string failure;
  // Resumed partners count too, until their group is declared.
  const auto members = covered_savers();
  for (const Turn* outer : turn_.live_runs()) {
    if (outer->saver() == nullptr || !turn_.covers(*outer) ||
        std::ranges::count(members, outer->saver()) > 0)
      continue;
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
