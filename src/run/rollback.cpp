// The part of a run that goes back when its state has been damaged, as by a flipped bit. See
// journal/watching-the-energy.md.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/square.hpp"
#include "run/impl.hpp"
#include "verify/energy/replay.hpp"

namespace sbx {
namespace {

using run::Setback;

/// The booked errors may have taken the rest of the budget.
constexpr double kUnbookedShare = 1 - budget::kStepShare;
/// A solver that often jumps by itself pays with so many test steps, and one for so many real ones.
constexpr std::int64_t kFreeReplays = 512;
constexpr std::int64_t kStepsForAReplay = 32;
/// For each cause that no launcher counts, or that may be a mistake in the program.
constexpr int kMostSetbacks = 3;

std::int64_t count_of(std::span<const Setback> setbacks, Setback::Cause cause) {
  return std::ranges::count(setbacks, cause, &Setback::cause);
}

Setback setback_of(const run::Jump& jump) {
  return {Setback::kEnergy, jump.first_step, jump.last_step,
          std::isfinite(jump.imbalance) ? jump.imbalance : HUGE_VAL};
}

std::string describe(const Setback& setback) {
  if (setback.cause != Setback::kEnergy)
    return fmt::format("the state changed while step {} was being saved", setback.last_step);
  return fmt::format(
      "the energy jumped between steps {} and {}, as if a value in memory had been damaged",
      setback.first_step, setback.last_step);
}

}  // namespace

bool Run::Impl::has_unbalanced_steps() const {
  return count_of(checks_.record().program.setbacks, Setback::kUnbalanced) > 0;
}

// A replay must find what the real steps did. It would not for a filter that has just acted, nor
// for a model that a body may edit.
bool Run::Impl::is_energy_watched() const {
  if (driver_ != run::Driver::sbx || watch_.damage || has_unbalanced_steps() ||
      block_bounds_.is_set() || (has_body_ && !inputs_.is_declared())) {
    return false;
  }
  if (const auto& findings = checks_.findings()) {
    return findings->why_exact.empty() && (findings->conserves || findings->has_net_input) &&
           findings->period == 1 && (findings->linear_in_sources || !options_.validated);
  }
  if (checks_.passes_for_linear()) return solver_.report != nullptr;
  const run::Identity& identity = checks_.record().identity;
  return solver_.report && stores_ && identity.by_amplitudes && identity.source_step &&
         identity.why_unidentified.empty();
}

// Test steps lose the net input since the last reading.
bool Run::Impl::watch_wants_energy(std::int64_t step) const {
  return is_energy_watched() &&
         (step == last_step_ || watch_.doubt ||
          (solver_.report && (checks_.expects_tests(step) || watch_.readings.has_gap())));
}

void Run::Impl::take_up_setbacks() {
  if (!stores_) return;
  auto& known = checks_.record().program.setbacks;
  for (const Setback& note : watch_.notes.read()) {
    if (std::ranges::count(known, note) > 0) continue;
    const bool is_saved = note.cause != Setback::kChangedState && note.first_step < steps_done() &&
                          steps_done() <= note.last_step;
    if (is_saved) {
      watch_.damage = note;
    } else if (note.cause == Setback::kEnergy && note.first_step == steps_done() &&
               steps_done() > 0) {
      if (watch_.suspect) known.push_back(*watch_.suspect);
      watch_.suspect = note;
      watch_.saved_energy = ledger().energy();
    } else {
      known.push_back(note);
    }
  }
}

void Run::Impl::begin_watch() {
  watch_.readings.clear();
  watch_.test = {};
  watch_.doubt.reset();
  watch_.sum.reset();
  watch_.sources_known_until = 0;
  watch_.replayed_steps = 0;
  if (steps_done() > 0) return;
  for (auto* pending : {&watch_.damage, &watch_.suspect}) {
    if (*pending) checks_.record().program.setbacks.push_back(*std::exchange(*pending, {}));
  }
}

void Run::Impl::settle_suspect(const run::EnergyReading& first) {
  const Setback suspect = std::exchange(watch_.suspect, {}).value();
  const double change = first.energy - watch_.saved_energy - first.net_input.value_or(0);
  if (std::abs(change) <= std::min(std::abs(suspect.imbalance) / 2, watch_.saved_energy)) {
    checks_.record().program.setbacks.push_back(suspect);
  } else {
    watch_.damage = suspect;
  }
}

std::string Run::Impl::why_damaged() const { return watch_.damage ? describe(*watch_.damage) : ""; }

// A solver may have added the test steps' input to that of the real ones.
void Run::Impl::drop_input_of_tests() {
  const auto before = std::exchange(watch_.test_steps, checks_.test_steps());
  if (before == watch_.test_steps || !solver_.report || !is_energy_watched()) return;
  watch_.readings.drop_input();
  if (watch_.readings.has_begun() || watch_.suspect) checks_.drop_report();
}

// A program may take an energy that is not finite for its own overflow, and end the job. So this
// rank does not wait for the sum.
void Run::Impl::require_finite(const std::optional<Energy>& share) {
  if (!share || std::isfinite(share->energy) || !is_energy_watched() || !watch_.test.is_ready())
    return;
  const Setback setback{Setback::kEnergy, watch_.test.step(), steps_done() + 1, HUGE_VAL};
  if (pulse::job().empty() || !saves() ||
      run::is_repeat(checks_.record().program.setbacks, setback) || !watch_.notes.add(setback)) {
    return;
  }
  throw Error(Exit::halted, describe(setback) + ". The job goes back to its last checkpoint");
}

void Run::Impl::note_step_for_watch(const std::optional<Energy>& share,
                                    const run::Spending& spending) {
  if (!is_energy_watched()) return watch_.readings.skip_step();
  // What was left unspent is no sign that the noise was far from the field.
  const double allowed = spending.departs ? step_allowance_ / comm_.size() : 0;
  const double noise = std::max(spending.charge, allowed);
  watch_.readings.note_step(noise,
                            std::max(ledger().rounding(), base::square(ledger().precision())));
  if (share) watch_.readings.read(steps_done(), *share);
}

void Run::Impl::check_energy(bool waits) {
  const auto& findings = checks_.findings();
  const double tolerance = options_.tolerance > 0 ? options_.tolerance : Options().tolerance;
  while (const auto reading = waits || watch_.doubt ? watch_.readings.take_now()
                                                    : watch_.readings.take(steps_done())) {
    if (auto& doubt = watch_.doubt) {
      doubt->foreseen.lowest += reading->net_input.value_or(0);
      doubt->foreseen.highest += reading->net_input.value_or(0);
      doubt->has_gap |= reading->has_gap;
    }
    if (!is_energy_watched() || !(reading->net_input || (findings && findings->conserves))) {
      watch_.test = {};
      continue;
    }
    if (watch_.suspect) settle_suspect(*reading);
    const double share = std::max(kUnbookedShare * tolerance * tolerance, ledger().precision());
    const auto nodes = static_cast<double>(volume(state_[0].grid));
    const double modes = findings ? std::fmin(nodes, 2 / base::square(findings->spread)) : nodes;
    const auto jump = watch_.test.hold(*reading, {share * ledger().peak_energy(), modes});
    if (jump) take_up(*jump);
    // A restart may pass the steps of a jump in its first readings, which only a sum would judge.
    if (const auto& change = watch_.test.unjudged(); change && !watch_.sum)
      ends_watch(*change, false);
  }
  if (watch_.doubt && (waits || !watch_.readings.has_unread_steps())) settle_doubt();
}

bool Run::Impl::may_replay() const {
  return watch_.replayed_steps <= kFreeReplays + steps_done() / kStepsForAReplay;
}

// A report that a lossy step works out hears that step's noise, and the more loudly the shorter the
// step. That error is not in the state, so an exact reading tells it from damage.
void Run::Impl::take_up(const run::Jump& jump) {
  if (watch_.doubt) return watch_.doubt->jumps.push_back(jump);
  const bool may_be_misread =
      solver_.report && ledger().spent() > 0 && std::abs(jump.imbalance) < jump.energy_before;
  if (!may_be_misread) return answer(jump);
  watch_.doubt = {{jump}, jump.foreseen};
}

void Run::Impl::settle_doubt() {
  const run::Doubt doubt = std::exchange(watch_.doubt, {}).value();
  bool is_misread = false;
  if (!doubt.has_gap && !watch_.readings.has_unread_steps() && may_replay() &&
      !known_objection(accounts_.totals())) {
    checks_.with_lenient_trial([&](run::Trial& trial) {
      const double energy = run::exact_reading(trial, steps_done());
      const double limit = doubt.jumps.front().limit;
      const bool fits =
          doubt.foreseen.lowest - limit <= energy && energy <= doubt.foreseen.highest + limit;
      is_misread = comm_.any(fits);
      watch_.replayed_steps += trial.steps_taken();
    });
  }
  for (const run::Jump& jump : doubt.jumps) {
    if (is_misread) watch_.test.note_misreading(jump);
    if (!is_misread && is_energy_watched()) answer(jump);
  }
}

// A report needs a step that has been told of it. After `end_here` or `save_next`, only a test
// step can be.
void Run::Impl::read_by_test_step() {
  if (steps_done() >= last_step_ || !solver_.report || !is_energy_watched() ||
      !watch_.readings.has_unread_steps()) {
    return;
  }
  drop_input_of_tests();
  Energy total;
  checks_.with_lenient_trial([&](run::Trial& trial) {
    trial.step(steps_done());
    total = trial.report();
    Energy share{trial.last_share(), total.net_input};
    if (share.net_input) *share.net_input /= comm_.size();
    watch_.readings.read(steps_done() + 1, share);
  });
  watch_.readings.skip_step();
  check_energy(true);
  checks_.note_energy(steps_done() + 1, total.energy, accounts_.exact().ledger.spent());
}

// The energy can be asked for at any time.
void Run::Impl::check_energy_before_cut() {
  read_by_test_step();
  if (is_energy_watched() && !solver_.report && watch_.readings.has_unread_steps())
    ghosts_.keep_during([&] { watch_.readings.read(steps_done(), {checks_.own_energy()}); });
  check_energy(true);
  check_step_sum();
}

// A source's work that no report has would hide a flip from the readings. The ranks agree, since an
// amplitude may underflow on one CPU alone.
void Run::Impl::begin_or_end_step_sum() {
  constexpr std::int64_t kStepsAhead = 128;
  auto& findings = checks_.record().findings;
  if (!is_energy_watched() || !findings || findings->reports_sources.value_or(false) ||
      steps_done() < (findings->linear_in_sources ? 0 : findings->first_lossy_step)) {
    return watch_.sum.reset();
  }
  if (steps_done() < watch_.sources_known_until) return;
  // A test step would leave a gap in the readings.
  const bool may_test = watch_.sum || (findings->has_net_input && !findings->reports_sources);
  if (may_test && solver_.report && watch_.readings.has_unread_steps()) return;
  watch_.sources_known_until = std::min(steps_done() + kStepsAhead, last_step_);
  bool fires = steps_done() < findings->end_of_sources;
  if (findings->linear_in_sources) {
    fires = false;
    for (auto n = steps_done(); n < watch_.sources_known_until && !fires; ++n)
      fires = std::ranges::any_of(solver_.sources(n), [](double value) { return value != 0; });
    fires = comm_.any(fires);
  }
  if (fires && findings->has_net_input && !findings->reports_sources) {
    checks_.with_lenient_trial([&](run::Trial& trial) {
      findings->reports_sources = run::reports_work_of_sources(trial, findings->loudest_step);
    });
  }
  if (!fires || findings->reports_sources.value_or(false)) {
    check_step_sum();
  } else if (!watch_.sum) {
    watch_.sum.emplace(checks_.subject(), steps_done());
  }
}

void Run::Impl::add_to_step_sum() {
  if (!watch_.sum) return;
  const run::Findings& findings = checks_.findings().value();
  watch_.sum->add(
      findings.linear_in_sources ? solver_.sources(steps_done()) : std::vector<double>(),
      step_allowance_, findings);
}

void Run::Impl::check_step_sum() {
  /// A solver may round its amplitudes to `float`.
  constexpr double kFinestTolerance = 1e-5;
  auto sum = std::exchange(watch_.sum, {});
  if (!sum) return;
  watch_.sources_known_until = 0;
  if (sum->is_empty()) return;
  const run::Totals totals = accounts_.exact();
  if (!is_energy_watched() || known_objection(totals)) return;
  const double peak = std::max(totals.ledger.peak_energy(), totals.ledger.energy());
  run::Jump jump;
  bool is_damaged = false;
  checks_.with_lenient_trial([&](run::Trial& trial) {
    const run::Identity& identity = checks_.record().identity;
    const run::Findings& findings = checks_.findings().value();
    const double budget = base::square(std::max(options_.tolerance, kFinestTolerance)) * peak;
    jump = sum->check(trial, identity, findings, budget);
    is_damaged = !(jump.imbalance <= jump.limit);
    // A faint term that is not linear is in the sum too, but it comes again. Many steps are sooner
    // repeated by going back.
    if (comm_.all(is_damaged) && may_replay() && jump.last_step - jump.first_step <= kFreeReplays) {
      is_damaged = !(sum->error_by_replay(trial, identity, findings) <= budget);
      watch_.replayed_steps += trial.steps_taken();
    }
    // Steps that are taken again must find the sources that the real ones had.
    if (!findings.linear_in_sources && comm_.all(is_damaged))
      is_damaged = checks_.has_same_sources(trial);
    is_damaged = is_damaged && !trial.read_erased_frame();
  });
  jump.energy_before = peak;
  if (comm_.all(is_damaged) && !has_other_cause(jump)) go_back_for(jump);
}

// Noise that the prices had missed, or an edit of the step, ends the pass in its own way. A look at
// a state that is far too large would find only its round-off.
bool Run::Impl::has_other_cause(const run::Jump& jump) {
  constexpr double kMostRise = 1e4;
  if (ledger().spent() == 0) return false;
  if (std::abs(jump.imbalance) < kMostRise * jump.energy_before)
    checks_.look_at_stretches(ledger(), true);
  return known_objection(accounts_.totals()) || checks_.step_has_changed();
}

bool Run::Impl::ends_watch(const run::Jump& jump, bool is_judged) {
  auto& known = checks_.record().program.setbacks;
  const bool is_repeat = run::is_repeat(known, setback_of(jump));
  if (!is_repeat && !is_judged) return false;
  checkpointer_.log(
      checkpoint::Event("energy_jumped", step_)
          .with("first_step", jump.first_step)
          .with("last_step", jump.last_step)
          .with("over_the_limit", std::fmin(std::abs(jump.imbalance) / jump.limit, 1e300))
          .with("again", std::int64_t{is_repeat ? 1 : 0}));
  if (!is_repeat) return false;
  known.push_back({Setback::kUnbalanced, jump.first_step, jump.last_step});
  warn(fmt::format(
      "the energy has jumped between steps {} and {} again, so the solver does that itself, and "
      "sbx watches it no more",
      jump.first_step, jump.last_step));
  return true;
}

void Run::Impl::answer(const run::Jump& jump) {
  checks_.test_linearity(jump.first_step);
  if (!is_energy_watched()) return;
  bool is_own = true;
  if (may_replay() && !known_objection(accounts_.totals())) {
    checks_.with_lenient_trial([&](run::Trial& trial) {
      const bool seems_own = run::is_solvers_own(trial, jump, checks_.record().identity.sizes);
      is_own = comm_.any(seems_own || trial.read_erased_frame());
      watch_.replayed_steps += trial.steps_taken();
    });
  }
  if (is_own || has_other_cause(jump)) {
    watch_.test.excuse(jump);
  } else {
    go_back_for(jump);
  }
}

void Run::Impl::go_back_for(const run::Jump& jump) {
  if (ends_watch(jump, true)) return;
  const Setback setback = setback_of(jump);

  // A source on a clock of the solver's own looks the same, and is refused unless a launcher would
  // show by a restart that it is none. A second pass in this process would only lose it.
  if (comm_.any(pulse::job().empty() || !saves())) {
    const run::Totals totals = accounts_.exact();
    try {
      checks_.note_energy(totals.energy_step, totals.ledger.energy(), totals.ledger.spent());
    } catch (const Error& error) {
      if (error.exit() != Exit::bad_input) throw;
      throw Error(Exit::bad_input, fmt::format("{}. If so, the same command goes back. If not, {}",
                                               describe(setback), error.what()));
    }
  }
  if (saves() && comm_.any(watch_.notes.add(setback))) {
    throw Error(Exit::halted, describe(setback) +
                                  ". Nothing more is saved. A restart, or the same command, goes "
                                  "back to the last checkpoint");
  }
  if (count_of(checks_.record().program.setbacks, Setback::kEnergy) >= kMostSetbacks) {
    throw Error(Exit::halted,
                describe(setback) + ", as in each of the passes before. Check the machines");
  }
  watch_.damage = setback;
}

void Run::Impl::go_back_for_change(const std::string& what) {
  const Setback setback{Setback::kChangedState, steps_done() - 1, steps_done()};
  const auto& known = checks_.record().program.setbacks;
  if (pulse::job().empty() || !saves() || run::is_repeat(known, setback) ||
      count_of(known, Setback::kChangedState) >= kMostSetbacks || !watch_.notes.add(setback)) {
    return;
  }
  pulse::unfit(fmt::format("had {} change by itself after step {}", what, steps_done()));
  throw Error(Exit::halted,
              fmt::format("{} of rank {}, on {}, has changed after step {}, as if "
                          "its memory were damaged. The job goes back to its last checkpoint",
                          what, comm_.rank(), comm::machine_name(), steps_done()));
}

// The last reading came before it, and a restart takes the checkpoint's energy as it finds it.
void Run::Impl::require_intact_save(std::uint64_t digest) {
  if (state_.digest() == digest) return;
  const Setback setback{Setback::kChangedInSave, steps_done() - 1, steps_done()};
  if (run::is_repeat(checks_.record().program.setbacks, setback)) {
    throw Error(Exit::bad_input,
                describe(setback) + ", twice. Saving Bytes must not change a protected array");
  }
  watch_.notes.add(setback);
  pulse::unfit(fmt::format("had a protected array change by itself after step {}", steps_done()));
  throw Error(Exit::halted,
              fmt::format("{}, on {}. A restart, or the same command, goes back to before that",
                          describe(setback), comm::machine_name()));
}

}  // namespace sbx
