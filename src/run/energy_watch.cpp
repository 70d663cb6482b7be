// The part of a run that reads the energy of its real steps, and looks for jumps in it. See
// journal/watching-the-energy.md.
#include <algorithm>
#include <cfloat>
#include <cmath>
#include <limits>

#include "base/square.hpp"
#include "run/impl.hpp"
#include "verify/energy/memory.hpp"
#include "verify/energy/replay.hpp"

namespace sbx {
namespace {

using run::Revisit;
using run::Setback;

/// The booked errors may have taken the rest of the budget.
constexpr double kUnbookedShare = 1 - budget::kStepShare;
/// A solver that often jumps by itself pays with so many test steps, and one for so many real ones.
constexpr std::int64_t kFreeReplays = 512;
constexpr std::int64_t kStepsForAReplay = 32;
/// Of the energy, by promise 2. That also covers its sum over other boxes.
constexpr double kMostChangeByRestore = 1e-3;

/// No balance holds while a wavelet's first values are denormal, or the squares of doubles are. A
/// jump is judged some steps later, by when they have grown. Collective.
bool has_just_underflowed(run::State& state, const run::Jump& jump) {
  constexpr double kClearOfDenormals = 0x1p48;
  // An energy in `float` may lose each square that is denormal.
  double nodes = 0;
  for (std::size_t array = 0; array < state.size(); ++array)
    nodes += static_cast<double>(volume(state[array].grid));
  if (jump.is_in_float && std::abs(jump.imbalance) < nodes * FLT_MIN) return true;
  const std::vector<double> largest = state.largest();
  bool is_tiny = true;
  state.for_each([&]<class T>(std::span<T>, std::size_t array) {
    const double least = std::max<double>(std::numeric_limits<T>::min(), std::sqrt(DBL_MIN));
    is_tiny &= largest[array] < kClearOfDenormals * least;
  });
  return is_tiny;
}

}  // namespace

// A replay must find what the real steps did. It would not for a filter that has just acted, nor
// for a model that a body may edit.
bool Run::Impl::is_energy_watched() const {
  if (watch_.damage || (has_body_ && !inputs_.is_declared())) return false;
  if (own_energy_) return solver_.report || solver_.advance;
  if (!takes_test_steps_ || block_bounds_.is_set()) return false;
  if (const auto& findings = checks_.findings()) {
    return are_steps_linear() && (findings->conserves || findings->has_net_input) &&
           findings->period == 1 && (findings->linear_in_sources || !options_.validated);
  }
  if (checks_.passes_for_linear()) return solver_.report != nullptr;
  const run::Identity& identity = checks_.record().identity;
  return solver_.report && stores_ && identity.by_amplitudes && identity.source_step &&
         identity.why_unidentified.empty();
}

// A sum tells where a finite jump was made.
Revisit Run::Impl::revisit(std::int64_t step) const {
  const Revisit how = revisit_of(watch_.sightings, step);
  return how == Revisit::none || how == Revisit::overflow || !is_summed() ? how : Revisit::none;
}

// A jump of the solver's own excuses its like from then on, which must not hide a flipped bit.
void Run::Impl::note_shape(std::int64_t step) {
  // An exact pass may keep a jump that its sum has found.
  const auto is_seen = [this](std::int64_t n) {
    return (mode().lossy() ? revisit(n) : revisit_of(watch_.sightings, n)) != Revisit::none;
  };
  const bool is_retried = !watch_.sightings.empty() && (is_seen(step) || is_seen(step + 1));
  const bool is_needed = is_retried || (has_recorded(Setback::kUnbalanced) && !is_summed());
  if (!is_needed || !is_energy_watched()) return watch_.shapes.pause();
  watch_.shapes.note(step, state_, is_retried);
}

// Test steps lose the net input since the last reading.
bool Run::Impl::watch_wants_energy(std::int64_t step) const {
  if (!is_energy_watched()) return false;
  if (step == last_step_ || watch_.owes_save || revisit(step) != Revisit::none) return true;
  if (own_energy_ && (!solver_.report || own_energy_->is_running_away()))
    return own_energy_->is_due(step, watch_.test);
  const bool expects_tests =
      checks_.expects_tests(step) || (watch_.sum && step == watch_.sum->due_step());
  return solver_.report && (expects_tests || watch_.readings.has_gap());
}

// A sum needs no earlier readings.
Bytes Run::Impl::watch_item() {
  const std::function save = [this] {
    if (comm_.rank() != 0 || !is_energy_watched()) return std::vector<std::byte>();
    if (is_summed()) {
      const bool keeps_errors = watch_.sums.keeps_errors.value_or(false);
      return run::WatchMemory{.summed_steps = keeps_errors ? watch_.sums.lengths[0].value_or(0) : 0}
          .write();
    }
    return run::WatchMemory{watch_.test.memory(),
                            own_energy_ ? own_energy_->course() : run::Course{},
                            watch_.unread_change}
        .write();
  };
  const auto load = [this](std::span<const std::byte> bytes) {
    if (!bytes.empty()) watch_.restored.assign(bytes.begin(), bytes.end());
  };
  return {"sbx.watch", own_energy_ || solver_.report ? save : nullptr, load, true};
}

void Run::Impl::begin_watch() {
  if (stores_ && steps_done() > 0) comm_.broadcast(watch_.restored, 0);
  const auto restored = std::exchange(watch_.restored, {});
  const auto stored =
      restored.empty() || steps_done() == 0 ? run::WatchMemory{} : run::WatchMemory::read(restored);
  const auto memory = is_summed() ? run::WatchMemory{} : stored;
  watch_.test = {memory.jumps, steps_done(), watch_.is_restored_alike ? 0 : kMostChangeByRestore};
  watch_.readings.clear();
  watch_.readings.follow(steps_done(), memory.jumps.energy);
  watch_.unread_change = watch_.test.follows_restore() ? memory.unread_change : HUGE_VAL;
  watch_.shapes = {};
  watch_.jump_in_onset.reset();
  watch_.sum.reset();
  watch_.sums = {};
  if (const auto steps = stored.summed_steps; steps > 0 && checks_.is_same_solver())
    watch_.sums = {.keeps_errors = true, .lengths = {steps, steps}};
  watch_.replayed_steps = 0;
  watch_.first_step = watch_.saved_step = steps_done();
  if (own_energy_) own_energy_->follow(memory.course);
  watch_.has_launcher = own_energy_ && saves() && !comm_.any(pulse::job().empty());
  for (auto* pending : {&watch_.damage, &watch_.suspect}) {
    if (*pending && steps_done() == 0)
      checks_.record().program.setbacks.push_back(*std::exchange(*pending, {}));
  }
  note_shape(steps_done());
}

// A solver may have added the test steps' input to that of the real ones.
void Run::Impl::drop_input_of_tests() {
  const auto before = std::exchange(watch_.test_steps, checks_.test_steps());
  if (before == watch_.test_steps || !solver_.report || !is_energy_watched()) return;
  watch_.readings.drop_input();
  if (watch_.readings.has_begun() || watch_.suspect || watch_.test.follows_restore())
    checks_.drop_report();
}

// A program may take an energy that is not finite for its own overflow, and end the job. So this
// cannot wait for the reading's sum.
void Run::Impl::require_finite(const std::optional<Energy>& share) {
  if (!share || !is_energy_watched() || !std::isfinite(watch_.test.memory().energy)) return;
  const bool is_finite = std::isfinite(share->energy);
  const std::int64_t step = steps_done() + 1;
  if (revisit(step) != Revisit::overflow) {
    if (!is_finite && watch_.test.memory().step >= 0) go_back_alone_for_overflow();
    return;
  }
  if (comm_.all(is_finite)) return;
  if (watch_.suspect && steps_done() == watch_.first_step) return settle_suspect(HUGE_VAL);
  go_back_for(
      {.first_step = steps_done(), .last_step = step, .imbalance = HUGE_VAL, .focus = {step}},
      Setback::kNotFinite);
}

void Run::Impl::note_step_for_watch(const std::optional<Energy>& share,
                                    const run::Spending& spending) {
  if (std::exchange(watch_.owes_save, false)) checkpointer_.save_next();
  if (!is_energy_watched()) return watch_.readings.skip_step();
  // What was left unspent is no sign that the noise was far from the field.
  const double allowed = spending.departs ? step_allowance_ / comm_.size() : 0;
  const double noise = std::max(spending.charge, allowed);
  watch_.readings.note_step(noise,
                            std::max(ledger().rounding(), base::square(ledger().precision())));
  if (share) watch_.readings.read(steps_done(), *share);
}

// Solvers often leave a filter's losses out of their net input, and only under sbx's launchers does
// a false alarm cost nothing but time. One such alarm is enough for a run.
run::OwnEnergy::Faint Run::Impl::faint_jumps_to_heed() const {
  using enum run::OwnEnergy::Faint;
  const double faint = run::OwnEnergy::kLeastJumpWithNetInput * watch_.test.memory().peak;
  if (has_recorded(Setback::kUnbalanced) || are_faint_jumps_usual(watch_.sightings, faint))
    return none;
  return watch_.has_launcher ? all : rises;
}

void Run::Impl::check_energy(bool waits) {
  const auto& findings = checks_.findings();
  const double tolerance = options_.tolerance > 0 ? options_.tolerance : Options().tolerance;
  while (const auto reading =
             waits ? watch_.readings.take_now() : watch_.readings.take(steps_done())) {
    if (!is_energy_watched() ||
        !(own_energy_ || reading->net_input || (findings && findings->conserves))) {
      watch_.test = {};
      continue;
    }
    if (watch_.suspect) settle_suspect(reading->energy - reading->net_input.value_or(0));
    // A start's first report is held to the checkpoint only with its second.
    const bool is_first = watch_.test.follows_restore() && reading->step == watch_.first_step + 1;
    const Revisit how = revisit(reading->step);
    const bool can_wait =
        std::isfinite(reading->energy) && !reading->has_gap && watch_.test.memory().step >= 0;
    if ((how == Revisit::inside || (is_first && how == Revisit::none)) && can_wait &&
        (!waits || watch_.readings.has_more())) {
      watch_.readings.put_off(*reading);
      continue;
    }
    const double share = std::max(kUnbookedShare * tolerance * tolerance, ledger().precision());
    const auto nodes = static_cast<double>(volume(state_[0].grid));
    const double modes = findings ? std::fmin(nodes, 2 / base::square(findings->spread)) : nodes;
    const run::JumpTerms terms{share * ledger().peak_energy(), modes, !is_summed()};
    const auto jump = own_energy_ ? own_energy_->hold(*reading, watch_.test, faint_jumps_to_heed())
                                  : watch_.test.hold(*reading, terms);
    if (jump) take_up(*jump);
    if (!watch_.jump_in_onset || watch_.test.is_in_onset()) continue;
    // What underflow has done is nothing beside the field that has risen out of it.
    run::Jump early = std::exchange(watch_.jump_in_onset, {}).value();
    early.is_in_onset = false;
    if (std::abs(early.imbalance) > run::FaintJumps::kLeastShare * watch_.test.memory().peak)
      take_up(early);
  }
  if (!waits || !is_at_end() || !is_energy_watched()) return;
  if (const auto jump = watch_.test.end()) take_up(*jump);
}

bool Run::Impl::may_replay() const {
  return watch_.replayed_steps <= kFreeReplays + steps_done() / kStepsForAReplay;
}

// The sum sees damage in any case, so a jump only spares the steps until that is due.
void Run::Impl::take_up(const run::Jump& jump) {
  if (!is_summed() && !watch_.sum) {
    if (jump.is_in_onset && std::isfinite(jump.imbalance) &&
        (own_energy_ ? has_just_underflowed(state_, jump)
                     : is_near_underflow(state_, checks_.subject().precision))) {
      auto& largest = watch_.jump_in_onset;
      if (!largest || std::abs(jump.imbalance) > std::abs(largest->imbalance)) largest = jump;
      return watch_.test.excuse(jump);
    }
    if (!own_energy_ && replays_jump(jump)) return watch_.test.excuse(jump);
    return go_back_for(jump,
                       std::isfinite(jump.imbalance) ? Setback::kEnergy : Setback::kNotFinite);
  }
  watch_.test.excuse(jump);
  if (!watch_.sum || jump.last_step <= watch_.sum->first_step() || !may_replay()) return;
  watch_.replayed_steps += kStepsForAReplay;
  check_step_sum();
}

bool Run::Impl::replays_jump(const run::Jump& jump) {
  checks_.test_linearity(jump.first_step);
  if (!is_energy_watched() || (!ends_pass_first_ && known_objection(accounts_.totals())))
    return true;
  const Setback setback{Setback::kEnergy, jump.first_step, jump.last_step, jump.imbalance};
  if (!may_replay() && run::is_like_own(watch_.replayed, setback, jump.peak_before)) return true;
  bool is_own = false;
  checks_.with_lenient_trial([&](run::Trial& trial) {
    const bool seems_own = run::is_solvers_own(trial, jump, checks_.record().identity.sizes);
    is_own = comm_.any(seems_own || trial.read_erased_frame());
    watch_.replayed_steps += trial.steps_taken();
  });
  const Setback own = run::own_jump(setback, jump.peak_before);
  if (is_own && own.size > watch_.replayed.size) watch_.replayed = own;
  return is_own;
}

// A report needs a step that has been told of it. After `end_here` or `save_next`, only a test
// step can be.
void Run::Impl::read_by_test_step() {
  if (!takes_test_steps_ || steps_done() >= last_step_ || !solver_.report || !is_energy_watched() ||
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

void Run::Impl::note_unread_change() {
  const run::JumpMemory& last = watch_.test.memory();
  double energy = last.energy;
  if (solver_.report)
    ghosts_.keep_during([&] { energy = comm_.all_reduce(own_energy_.value().share(), MPI_SUM); });
  watch_.unread_change = std::abs(energy - last.energy);
}

// The energy can be asked for at any time.
void Run::Impl::check_energy_before_cut() {
  read_by_test_step();
  if (is_energy_watched() && !solver_.report && watch_.readings.has_unread_steps())
    ghosts_.keep_during([&] {
      watch_.readings.read(steps_done(),
                           {own_energy_ ? own_energy_->share() : checks_.own_energy()});
    });
  check_energy(true);
  if (const auto jump = own_energy_ && is_energy_watched() ? own_energy_->end() : std::nullopt)
    take_up(*jump);
  if (own_energy_ && is_energy_watched() && checkpoint_due(step_)) note_unread_change();
  check_step_sum();
}

}  // namespace sbx
