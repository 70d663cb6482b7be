// The two ways to hand a solver over: for the whole run, or for the checks alone.
#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "run/impl.hpp"

namespace sbx {
namespace {

/// Calls the client in its own arithmetic, and keeps any change that it makes to that.
template <class Call>
void in_arithmetic(std::fenv_t& clients, const Call& call) {
  const base::DefaultArithmetic ours;
  std::fesetenv(&clients);
  call();
  std::fegetenv(&clients);
}

}  // namespace

void Run::Impl::solve(const Solver& solver) {
  last_step_ = solver.last_step.value_or(last_step_);
  const bool one_end =
      comm_.all_reduce(last_step_, MPI_MAX) == comm_.all_reduce(last_step_, MPI_MIN);
  if (!one_end || last_step_ < 0) {
    throw Error(Exit::bad_input, "the last step must be 0 or more, and the same on every rank");
  }
  if (restored_ || step_ > 0) {
    throw Error(Exit::bad_input, "solve restores by itself, and a Run can solve only once");
  }
  energy_is_free_ = comm_.all_reduce(solver.report ? 1 : 0, MPI_MIN) == 1;
  comm_.refuse_together(
      solver.report && !energy_is_free_ ? "give a report on every rank, or on none" : "");
  const bool has_traces = solver.traces.sample || !solver.traces.receivers.empty();
  if (comm_.all_reduce(has_traces ? 1 : 0, MPI_MAX) > 0) record(solver.traces, run::Loop::own);
  solving_ = true;
  restore();
  examine(solver, last_step_, true);
  do {
    if (solver.before_steps)
      in_arithmetic(clients_arithmetic_, [&] { solver.before_steps(steps_done()); });
    while (steps_done() < last_step_ && doom(accounts_.books()).empty()) take_step(solver);
  } while (!audit(HUGE_VAL));
  finish();
}

void Run::Impl::take_step(const Solver& solver) {
  std::optional<Energy> share;
  exchanger_.begin_step();
  in_arithmetic(clients_arithmetic_, [&] { solver.step(steps_done()); });
  exchanger_.end_step();
  if (wants_energy()) {
    in_arithmetic(clients_arithmetic_,
                  [&] { share = solver.report ? solver.report() : Energy{solver.energy()}; });
  }
  if (solver.after_step) {
    const auto before = swap_watch_.glance();
    in_arithmetic(clients_arithmetic_, [&] { solver.after_step(steps_done() + 1); });
    if (swap_watch_.glance() != before) {
      throw Error(Exit::bad_input,
                  "after_step changed a protected array. Do that in step, where sbx can check it");
    }
  }
  close_step(share);
}

Calibration Run::Impl::calibrate(const Experiment& experiment) {
  require_restore();
  if (experiment.steps < 8) throw Error(Exit::bad_input, "calibration needs at least 8 steps");
  if (steps_done() > experiment.last_step.value_or(steps_done())) {
    throw Error(Exit::bad_input,
                fmt::format("the store holds step {}, which is past the last step; raise that, or "
                            "start over with a new store",
                            steps_done()));
  }
  last_step_ = experiment.last_step.value_or(last_step_);
  const auto surely_taken =
      options_.steps > 0 ? std::min(experiment.steps, options_.steps) : experiment.steps;
  examine({.step = experiment.step,
           .energy = experiment.energy,
           .traces = recorder_ != nullptr ? recorder_->traces() : Traces{}},
          experiment.last_step.value_or(std::max(surely_taken, steps_done())),
          experiment.last_step.has_value());

  Calibration result{.sensitivities = std::vector<double>(exchanger_.plans())};
  const auto& findings = checks_.findings();
  if (!findings) return result;
  result.growth = findings->growth;
  result.model_holds = findings->why_exact.empty();
  for (const run::UseCost& cost :
       result.model_holds ? findings->costs : std::vector<run::UseCost>()) {
    double& most = result.sensitivities.at(cost.plan);
    most = std::max(most, run::mean_sensitivity(cost, exchanger_.census(cost.plan)));
  }
  return result;
}

void Run::Impl::examine(const Solver& solver, std::int64_t last_step, bool last_step_is_known) {
  const bool whole = solver.step && solver.energy && state_.size() > 0;
  comm_.refuse_together(
      whole ? "" : "a solver needs a step, an energy and protected arrays, on every rank");
  for (std::size_t plan = 0; plan < exchanger_.plans(); ++plan) {
    if (exchanger_.census(plan).value_bytes == sizeof(float)) {
      ledger().note_precision(std::numeric_limits<float>::epsilon() / 2);
    }
  }
  const bool lossy =
      ledger().terms().tolerance > 0 || (ledger().spent() > 0 && !checks_.findings());
  if (last_step > 0 && (lossy || stores_ || solving_)) {
    const bool listens = lossy && recorder_ != nullptr && recorder_->wants_noise();
    checks_.examine({.solver = &solver,
                     .steps_done = steps_done(),
                     .last_step = last_step,
                     .last_step_is_known = last_step_is_known,
                     .lasting = solving_,
                     .lossy = lossy,
                     .bytes = bytes_,
                     .precision = ledger().precision(),
                     .arithmetic = clients_arithmetic_,
                     .listener = listens ? recorder_ : nullptr});
  }
  // A resumed run knows its energy already, and must not lose a bit before it knows this.
  ledger().note_round_off(comm_.all_reduce(measure_round_off(), MPI_SUM));
  heed_checks();
  say_what_is_exact();
  set_bounds();
}

}  // namespace sbx
