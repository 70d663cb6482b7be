// The part of `Saver` for a run whose loop solves other runs. Those hear the stops, and cannot save
// it in the middle of its step, so they may begin only once its last cut is saved. It saves each
// such step at its end, and those that the program asks for, and waits for that.
// See journal/inner-runs.md.
#include <fmt/format.h>

#include "checkpoint/saver.hpp"

namespace sbx::checkpoint {

void Saver::tell_outer_runs() {
  for (const OpenRun* outer : open_.outer_runs()) {
    InnerRuns& inner = outer->saver()->inner_;
    inner.has_new = true;
    inner.looks |= open_.covers(*outer);
    inner.come_before_step |= !outer->has_stepped();
  }
}

void Saver::look_for_inner_runs() {
  if (!started_ || !saves() || !inner_.looks || open_.is_member()) return;
  agree_on_inner_runs();
  owes_save_ |= inner_.awaits_save;
}

// An inner run may have only some of the ranks.
void Saver::agree_on_inner_runs() {
  std::array any{std::exchange(inner_.has_new, false) ? 1 : 0, inner_.come_before_step ? 1 : 0};
  session_.comm().start_all_reduce(std::span<int>(any), MPI_MAX).wait();
  inner_.awaits_save |= any[0] > 0;
  inner_.has_had_any |= any[0] > 0;
  // A first inner run may follow the first `end_step`.
  inner_.looks = inner_.has_had_any || (!open_.is_driven() && step_ == resumed_.id.step);
  inner_.come_before_step = any[1] > 0;
}

void Saver::save_next() {
  if (!started_ || !saves()) return;
  // From now on, inner runs on fewer ranks may come in every body.
  inner_.looks = inner_.has_had_any = true;
  // A loop on `end_step` may go on past its last step.
  if (everywhere(open_.covers(open_.leader()) && open_.is_sealed() &&
                 open_.why_seal_is_broken().empty()))
    return save_at_seal();
  inner_.is_asked = inner_.awaits_save = owes_save_ = true;
}

void Saver::after_loop() {
  // A resume from the held save would begin past the test that has just ended the loop.
  if (kept_.holds_commit()) offered_.ledger = open_.loop().snapshot().moment.ledger;
  if (inner_.is_asked && everywhere(open_.is_sealed())) save_at_seal();
}

void Saver::amend_held_save(std::int64_t step, std::vector<std::byte> ledger) {
  if (kept_.holds_commit() && offered_.step == step) offered_.ledger = std::move(ledger);
}

void Saver::save_at_seal() {
  const auto is_saved = [](const OpenRun* run) {
    return run->saver() == nullptr || (run->is_saved() && !run->saver()->owes_save_);
  };
  const bool owes_cut = open_.is_member() && open_.declared()->owes_cut;
  if (!open_.covers(open_.leader()) ||
      everywhere(!owes_cut && std::ranges::all_of(open_.group(), is_saved)))
    return;
  session_.comm().refuse_together(open_.why_seal_is_broken());
  const double began_s = now_s();
  save({open_.loop().snapshot().moment, {}}, Urgency::now);
  session_.await(drain);
  note_wait(began_s);
}

void Saver::complete_asked_save() {
  if (inner_.asked_step != saved_step_ || !kept_.holds_commit()) return;
  kept_.release_commit();
  session_.await(drain);
}

void Saver::before_inner_run() {
  // By the word of `save_next`, that step has all its results.
  complete_asked_save();
  if (everywhere(open_.is_sealed())) save_at_seal();
}

// A program that asks for a save is not refused for the speed of its disks.
std::string Saver::why_cut_is_unsaved() {
  if (std::max(saved_step_, inner_.skipped_step) >= open_.step_at_last_cut()) return "";
  std::string_view way =
      "Call save_next on that run in the body before the one that begins this run";
  if (!open_.is_driven()) {
    way =
        "Begin this run before the end_step of the step that it belongs to, and call save_next on "
        "that run just before the end_step of the step before";
  }
  if (open_.is_sealed()) way = "This run lacks some of its ranks, so call save_next on it first";
  return fmt::format(
      "this run begins while the run{} is open and has steps that are not saved, which a stop "
      "would lose. {}. If that loop is over, call end_here or finish on it first",
      options_.folder.empty() ? " before it" : " in " + options_.folder.string(), way);
}

void Saver::await_outer_step() {
  if (!inner_.awaits_save || owes_save_ || inner_.is_asked) return;
  inner_.awaits_save = false;
  session_.await(drain);
}

std::string Saver::settle_outer_runs(bool has_failed) {
  std::string failure;
  // Resumed partners count too, until their group is declared.
  const auto members = covered_savers();
  auto youngest_first = open_.live_runs();
  std::ranges::reverse(youngest_first);
  for (const OpenRun* outer : youngest_first) {
    if (outer->saver() == nullptr || !open_.covers(*outer) ||
        std::ranges::count(members, outer->saver()) > 0)
      continue;
    Saver& saver = *outer->saver();
    // This run then belongs to the outer one's next step, so the last has all its results.
    if (saver.inner_.come_before_step && !saver.kept_.may_add_results())
      saver.kept_.release_commit();
    saver.kept_.release_if_stepped();
    saver.withhold_unshared_cut(has_failed || !failure.empty());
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
