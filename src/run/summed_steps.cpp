// The part of a run that tests the sum of its real steps. See journal/summing-every-step.md.
#include <fmt/format.h>
#include <malloc.h>

#include <algorithm>

#include "run/impl.hpp"

namespace sbx {
namespace {

using run::Setback;

run::SumBasis basis_of(const run::Checks& checks, const Options& options, run::EnergyWatch& watch,
                       const budget::Ledger& ledger) {
  return {checks.subject(), checks.record().identity, checks.findings().value(),
          ledger,           options.tolerance,        watch.sums};
}

}  // namespace

// What has ended a lossy pass may have been damage, or errors that grow. Neither is a reason to
// watch the exact one less.
bool Run::Impl::are_steps_linear() const {
  const auto& findings = checks_.findings();
  if (!findings || findings->why_exact.empty()) return findings.has_value();
  return (has_recorded(Setback::kUnbalanced) || findings->guard_tripped) &&
         !has_recorded(Setback::kNotLinear) && !checks_.record().identity.step_was_edited;
}

// An error that an earlier step or a restore has made needs linear steps as much as new noise does.
// With no sweep, the steps of a `validated` `step(n)` are not known to be of two kinds at most.
bool Run::Impl::is_summed() const {
  const auto& findings = checks_.findings();
  if (!takes_test_steps_ || watch_.damage || block_bounds_.is_set() ||
      (has_body_ && !inputs_.is_declared()) || !findings || !are_steps_linear()) {
    return false;
  }
  if (!findings->linear_in_sources &&
      (options_.validated || steps_done() < findings->first_lossy_step)) {
    return false;
  }
  if (!findings->why_exact.empty())
    return has_recorded(Setback::kUnbalanced) && latest_totals().steps_given_up > 0;
  return latest_totals().ledger.spent() > 0 ||
         (mode().lossy() && (exchanger_.plans() > 0 || findings->item_unit > 0));
}

// Two tries compare only if they sum the same steps.
bool Run::Impl::is_sum_due() const {
  const auto is_edge = [this](const Setback& seen) {
    return steps_done() == seen.first_step || steps_done() == seen.last_step;
  };
  return watch_.sum &&
         (steps_done() >= watch_.sum->due_step() || std::ranges::any_of(watch_.sightings, is_edge));
}

void Run::Impl::with_sum_test(const budget::Ledger& ledger,
                              const std::function<void(const run::SumTest&)>& work) {
  checks_.with_lenient_trial([&](run::Trial& trial) {
    work({basis_of(checks_, options_, watch_, ledger), trial});
  });
  // The next sum may not fit the holes in the heap, whose pages would stay resident beside it.
  malloc_trim(0);
}

void Run::Impl::begin_step_sum() {
  if (watch_.sum || !is_summed()) return;
  if (!std::exchange(watch_.has_memory, true)) {
    using Saves = run::StepSum::Saves;
    const Saves kind = options_.checkpoint.tolerance > 0 ? Saves::rounded : Saves::lossless;
    exchanger_.set_aside(run::StepSum::extra_bytes(state_, checks_.findings().value(),
                                                   saves() ? kind : Saves::none));
  }
  const run::Totals totals = accounts_.exact();
  malloc_trim(0);
  run::StepSum& sum =
      watch_.sum.emplace(basis_of(checks_, options_, watch_, totals.ledger), steps_done());
  if (!sum.needs_tests()) return;
  with_sum_test(totals.ledger, [&](const run::SumTest& test) { sum.begin_by_tests(test); });
  if (!is_summed()) watch_.sum.reset();
}

void Run::Impl::add_to_step_sum() {
  if (!watch_.sum) return;
  const run::Findings& findings = checks_.findings().value();
  watch_.sum->add(
      findings.linear_in_sources ? solver_.sources(steps_done()) : std::vector<double>(),
      allotment_.uses() > 0 ? step_allowance_ : 0, basis_of(checks_, options_, watch_, ledger()));
}

void Run::Impl::check_step_sum() {
  using Kind = run::SumFinding::Kind;
  auto sum = std::exchange(watch_.sum, {});
  if (!sum || sum->is_empty()) return;
  const run::Totals totals = accounts_.exact();
  // A pass that this start's options rule out may count for the next start.
  const auto is_given_up = [this](const run::Totals& by) {
    return watch_.damage || (checks_.findings().value().unbounded && !is_summed()) ||
           (!ends_pass_first_ && known_objection(by));
  };
  if (is_given_up(totals)) return;

  const run::Findings& findings = checks_.findings().value();
  sum->close(basis_of(checks_, options_, watch_, totals.ledger));
  run::SumFinding found;
  with_sum_test(totals.ledger, [&](const run::SumTest& test) {
    found = sum->check(test);
    // Steps that are taken again must find the sources that the real ones had.
    if (found.kind != Kind::sound && !comm_.any(!test.trial.read_series().empty()) &&
        !checks_.has_same_sources(test.trial)) {
      found.kind = Kind::unexplained;
    }
    if (found.kind == Kind::sound && checkpoint_due(step_)) checks_.compare_ahead(test.trial);
  });
  if (found.kind == Kind::sound) return;

  const double peak = std::max(totals.ledger.peak_energy(), watch_.sums.peak_energy);
  const run::Jump jump{.first_step = sum->first_step(),
                       .last_step = steps_done(),
                       .energy_before = peak,
                       .imbalance = found.energy,
                       .limit = found.limit,
                       .peak_before = peak,
                       .focus = {.own_part = found.own_part}};
  if (found.kind != Kind::not_linear) {
    // Noise that the prices had missed is booked by a look. One at a state that is far from the
    // right one would find only its round-off.
    if (totals.ledger.spent() > 0 && found.energy < jump.energy_before / 4)
      checks_.look_at_stretches(ledger(), true);
    const run::Totals looked = accounts_.exact();
    if (looked.ledger.spent() > totals.ledger.spent() &&
        (is_given_up(looked) ||
         comm_.all(found.energy <= sum->most_error(findings, looked.ledger)))) {
      return;
    }
  }
  if (totals.ledger.spent() > 0 && finds_edit()) return;
  if (found.kind == Kind::damaged) return go_back_for(jump, Setback::kEnergy, true);
  if (found.kind == Kind::unexplained) return go_back_for(jump, Setback::kUnexplained, true);
  checks_.record().program.setbacks.push_back(
      {Setback::kNotLinear, jump.first_step, jump.last_step});
  make_run_exact(fmt::format(
      "steps {} to {} are not linear in the real state, as with a friction or a limiter",
      jump.first_step, jump.last_step - 1));
}

bool Run::Impl::finds_edit() {
  watch_.has_found_edit |= checks_.step_has_changed();
  return watch_.has_found_edit;
}

// The findings are saved, so a later start knows it too. A pass with no error yet goes on.
void Run::Impl::make_run_exact(const std::string& why) {
  auto& findings = checks_.record().findings;
  if (!findings) return;
  findings->unbounded = true;
  checks_.give_up(why);
  checkpointer_.note_change();
  apply_findings();
}

}  // namespace sbx
