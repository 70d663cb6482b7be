// The part of the checks that readies an exact run for a second pass which a partner asks for.
#include <utility>

#include "verify/checks.hpp"

namespace sbx::run {

void Checks::keep_start_for_partners() {
  keeps_start_for_partners_ = !initial_;
  if (!initial_) initial_.emplace(*subject_.state, *subject_.checkpointer);
}

void Checks::settle_start_for_partners(bool may_be_taken_back) {
  if (std::exchange(keeps_start_for_partners_, false) && !may_be_taken_back) initial_.reset();
}

// Once the steps are taken, a clock of the solver's own may be past all that it could show.
void Checks::require_repeatable_steps() {
  if (test_steps_ > 0 || validated_ || subject_.state->size() == 0) return;
  make_up_sweep();
}

std::string Checks::why_no_way_back() const {
  if (!initial_ && real_steps_ > 0) {
    return "This run has not kept its initial state, since it is exact, has no store, and took its "
           "first step with no other run open. Give it a checkpoint folder, or add it to its Turns "
           "before that step";
  }
  return handed_ ? handed_->why_no_way_back(record_.handed) : "";
}

}  // namespace sbx::run
