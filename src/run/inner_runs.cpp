// The part of a run that begins while others are open. It hears the stops, and cannot save a run
// whose step or body is under way. See journal/inner-runs.md.
#include <utility>

#include "run/impl.hpp"

namespace sbx {

void Run::Impl::save_next() {
  run::refuse_in_test_step("save_next");
  if (ended_) throw Error(Exit::bad_input, "save_next must come before finish");
  require_restore();
  require_no_exception();
  checkpointer_.save_next();
}

// Their results may be this run's input, so a restart must hand back their very bits.
void Run::Impl::save_audited_runs() {
  for (Loop* loop : checkpointer_.turn().other_open_runs()) {
    Impl& other = *static_cast<Impl*>(loop);
    if (!other.is_result_ || std::exchange(other.result_is_saved_, true)) continue;
    other.watched([&] {
      other.comm_.refuse_together(other.checkpointer_.turn().why_seal_is_broken());
      other.checkpointer_.save_now(other.moment_of(other.accounts_.exact()));
    });
    if (!other.checkpointer_.has_saved()) run::Whereabouts::note_unsaved_result();
  }
}

void Run::Impl::require_saved_outer_runs() {
  if (!saves()) return;
  const checkpoint::Turn& turn = checkpointer_.turn();
  const auto outer_runs = turn.enclosing_runs();
  for (checkpoint::Turn* outer : outer_runs) {
    if (!turn.covers(*outer)) continue;
    Impl& other = static_cast<Impl&>(outer->loop());
    const bool covers_group = turn.covers(*outer->group().front());
    other.watched([&] { other.checkpointer_.before_inner_run(covers_group); });
  }
  std::string why;
  for (const checkpoint::Turn* outer : outer_runs) {
    if (why.empty()) why = static_cast<Impl&>(outer->loop()).checkpointer_.why_cut_is_unsaved();
  }
  comm_.refuse_together(why);
}

}  // namespace sbx
