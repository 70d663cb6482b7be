// A new output folder goes on with another's store, if that proves to hold the same problem.
#include <fmt/format.h>

#include "run/impl.hpp"

namespace sbx {

void Run::Impl::follow_another_folder() {
  if (!checks_.may_follow()) return;
  const auto visited = checkpointer_.visit();
  if (!visited) return;
  run::Totals totals = accounts_.totals();
  auto stored = visited->ledger.empty() ? std::nullopt : run::read_record(visited->ledger, totals);
  const std::int64_t steps = visited->step - totals.steps_given_up;
  if (steps == 0 || (stored && checks_.is_of_this_start(*stored)))
    return checkpointer_.end_visit(false);

  std::string why = visited->why_unfit;
  if (why.empty() && driver_ != run::Driver::sbx)
    why = "sbx cannot compare it, since a loop on end_step restores before it gives a solver";
  // Starting over in that store would cost the other folder its results.
  if (why.empty()) why = request_.why_unmet(totals.leeway, totals.ledger);
  if (why.empty() && totals.ledger.overdrawn()) why = "its error is over the tolerance";
  if (why.empty() && steps > last_step_) why = "it is past the last step";
  if (why.empty()) {
    // The test steps' blocks must not pass for those of that run's first start.
    exchanger_.begin(visited->starts, visited->step);
    const run::Subject subject = subject_of(solver_, last_step_);
    why = run::Checks(subject, options_, true).why_foreign(std::move(stored), steps);
  }
  checkpointer_.end_visit(why.empty());
  if (why.empty()) return;
  warn(
      fmt::format("another folder's store holds step {} under this run's fingerprint, but {}. This "
                  "run gets a store of its own. To resume that one, give its folder",
                  steps, why));
}

}  // namespace sbx
