// The part of `Run::Impl` that answers for the errors of a pass's earlier starts. See
// journal/the-whole-history.md.
#include <algorithm>

#include "run/impl.hpp"
#include "verify/seams.hpp"

namespace sbx {

void Run::Impl::take_up_history(const std::optional<run::Findings>& findings) {
  if (!stores_ || !takes_test_steps_) return;
  judge_.history().count(accounts_.totals(), findings);
  judge_.history().note_boxes(run::seams_of(comm_, state_));
  round_off_mapper_.resume(accounts_.totals().steps_given_up, steps_done(), judge_.round_off_map());
  if (!findings) return;
  resumed_.priced_steps = findings->last_step;
  resumed_.round_off_gain = findings->round_off_law.gain;
}

run::ErrorHistory Run::Impl::whole_history(const run::Totals& totals) {
  run::ErrorHistory history = judge_.history();
  history.count(totals, checks_.findings());
  return history;
}

void Run::Impl::map_round_off(double round_off) {
  const auto& findings = checks_.findings();
  if (!findings || !findings->why_exact.empty() || !(mode().lossy() || ledger().spent() > 0))
    return;
  round_off_mapper_.add(accounts_.totals().steps_given_up, steps_done(), state_,
                        findings->round_off, round_off / findings->report_unit);
}

const run::RoundOffMap& Run::Impl::renew_round_off_map(const run::Totals& totals) {
  return judge_.round_off_map() = totals.ledger.spent() > 0
                                      ? round_off_mapper_.map(totals.steps_given_up, comm_, state_)
                                      : run::RoundOffMap{};
}

// The checks follow an error for longer in a longer run. The rise that they then find is that of
// the earlier errors too. One that they find on other boxes need not be, so only the final tests
// allow for that.
std::string Run::Impl::reprice_earlier_errors() {
  const auto& findings = checks_.findings();
  const bool has_steps_left = steps_done() < last_step_ && !body_.has_ended_for_good(last_step_);
  const bool is_judged = judge_.verdict(step_).tier != Verdict::Tier::pending;
  if (!findings || !takes_test_steps_ || ledger().spent() == 0 || ledger().overdrawn() ||
      (is_judged && !has_steps_left)) {
    return "";
  }
  run::ErrorHistory& history = judge_.history();
  const bool is_extended = resumed_.priced_steps > 0 && findings->last_step > resumed_.priced_steps;
  // Else the verdict tests that error. It would do so late, and leave only an exact pass.
  const bool is_young = is_extended && 2 * steps_done() < last_step_;
  if (findings->why_exact.empty() && history.has_other_rounding(*findings) &&
      (options_.validated || is_young))
    return "a restart has rounded arrays whose errors now prove to grow";
  if (!is_extended) return "";

  const double factor = history.undercharge();
  const double share_booked = factor * resumed_.round_off_gain / findings->round_off_law.gain;
  const double round_off =
      ledger().rounding() * ledger().peak_energy() * static_cast<double>(steps_done());
  ledger().reprice(factor);
  history.note_charges(ledger());
  ledger().book_unforeseen(std::max(1 - share_booked, 0.0) * round_off, 0);
  return ledger().overdrawn() ? "their errors would grow past the tolerance in the longer run" : "";
}

}  // namespace sbx
