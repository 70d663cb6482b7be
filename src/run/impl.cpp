#include "run/impl.hpp"

namespace sbx {

/// Measuring it takes a pass over the state.
constexpr std::int64_t kStepsBetweenRoundOffs = 61;

Run::Impl::~Impl() {
  if (!ended_ && std::uncaught_exceptions() > 0) {
    checkpointer_.halted(Error(Exit::halted, "an exchange or the solver failed"));
  } else if (!ended_ && !comm::finalized()) {
    try {
      settle();
    } catch (const Error& error) {
      warn(error.what());
    }
  }
  pulse::rest();
}

std::int64_t Run::Impl::restore() {
  if (restored_ || step_ > 0) {
    throw Error(Exit::bad_input, "restore must be called once, before the first step");
  }
  const auto [moment, restarts] = checkpointer_.restore();
  restored_ = true;
  restarts_ = restarts;
  step_ = moment.step;
  if (!moment.ledger.empty()) {
    run::read_record(moment.ledger, accounts_.books(), calibration_);
    budget().book_restart(moment.error_energy);
  }
  plans_.exchanger().begin(restarts_, step_);
  heed_guard(budget());
  if (budget().ledger().overdrawn()) {
    warn(
        fmt::format("the error so far is over the tolerance of {}, so this pass will not count. "
                    "To keep it, start again with a higher tolerance",
                    terms_.stated_tolerance));
  }
  for (const auto& observer : observers_) observer->begin(steps_done());
  set_bounds();
  return steps_done();
}

void Run::Impl::record(const Traces& traces, run::Loop loop) {
  if (restored_ || step_ > 0 || recorder_ != nullptr) {
    throw Error(Exit::bad_input, "give all traces at once, and before restore");
  }
  auto recorder = std::make_unique<run::Recorder>(comm_, checkpointer_, options_, traces, loop);
  recorder_ = recorder.get();
  protects_ = true;
  observe(std::move(recorder));
}

run::Recorder& Run::Impl::recorder() {
  if (recorder_ == nullptr) throw Error(Exit::bad_input, "the run was given no traces");
  return *recorder_;
}

void Run::Impl::solve(const Solver& solver) {
  const bool has_traces = solver.traces.sample || !solver.traces.receivers.empty();
  if (comm_.all_reduce(has_traces ? 1 : 0, MPI_MAX) > 0) record(solver.traces, run::Loop::own);
  last_step_ = solver.last_step.value_or(last_step_);
  const auto copy = [](auto array) {
    return std::vector(std::as_bytes(array).begin(), std::as_bytes(array).end());
  };
  std::vector<std::vector<std::byte>> initial;
  initial.reserve(state_.size());
  for (const auto& array : state_) initial.push_back(std::visit(copy, array));
  if (restore() > last_step_) {
    throw Error(Exit::bad_input,
                fmt::format("the store holds step {}, but the last step is {}; raise that, or "
                            "start over with a new store",
                            steps_done(), last_step_));
  }
  if ((terms_.tolerance > 0 || budget().exposure() > 0) && last_step_ > 0) {
    const auto step = [&](std::int64_t n) { solver.step(std::min(n, last_step_ - 1)); };
    calibrate({step, solver.energy});
  }
  while (true) {
    if (solver.before_steps) solver.before_steps(steps_done());
    while (steps_done() < last_step_) {
      solver.step(steps_done());
      std::optional<Energy> share;
      if (wants_energy()) share = solver.report ? solver.report() : Energy{solver.energy()};
      if (solver.after_step) solver.after_step(steps_done() + 1);
      end_step(share);
    }
    if (audit(HUGE_VAL)) break;
    for (std::size_t i = 0; i < state_.size(); ++i) {
      std::visit(
          [&](auto array) { std::ranges::copy(initial[i], std::as_writable_bytes(array).begin()); },
          state_[i]);
    }
  }
  finish();
}

void Run::Impl::set_bounds() {
  double ceiling = ceiling_;
  for (const auto& observer : observers_) ceiling = std::min(ceiling, observer->error_ceiling());
  budget().set_ceiling(ceiling);
  plans_.allow(budget().step_allowance(steps_done() + 1));
  plans_.exchanger().begin_step();
}

run::Standing Run::Impl::standing(const run::Books& books) const {
  const auto& budget = books.budget;
  return {.steps_done = steps_done(),
          .last_step = last_step_,
          .energy = budget.ledger().energy(),
          .peak_energy = budget.ledger().peak_energy(),
          .error_energy = budget.ledger().spent(),
          .exposure = budget.exposure(),
          .round_off = budget.ledger().rounding() * budget.ledger().peak_energy(),
          .statistics = statistics()};
}

void Run::Impl::require_restore() const {
  if (protects_ && !restored_) {
    throw Error(Exit::bad_input, "call restore after protect and before the first step");
  }
}

Calibration Run::Impl::calibrate(const Experiment& experiment) {
  require_restore();
  if (!calibration_ || calibration_->sensitivities.size() != plans_.size()) {
    plans_.allow(0);
    calibration_ =
        run::calibrate(comm_, plans_, state_, bytes_, steps_done(), experiment, recorder_, places_);
    plans_.exchanger().take_traffic();
  }
  if (!calibration_->model_holds) {
    warn(
        fmt::format("errors in this solver grow by themselves ({:.3g} times in energy over {} "
                    "steps), so no budget can bound them; exchanges and checkpoints are lossless",
                    calibration_->growth, experiment.steps / 2));
  } else if (std::ranges::count(calibration_->sensitivities, 0) ==
             std::ssize(calibration_->sensitivities)) {
    warn(
        "calibration saw no exchange's noise in the energy, so all are lossless. Is the energy a "
        "quadratic form of the protected arrays, with no constant among them?");
  }
  for (std::size_t plan = 0; plan < plans_.size(); ++plan) {
    plans_.set_sensitivity(plan, calibration_->sensitivities[plan]);
  }
  set_bounds();
  return *calibration_;
}

bool Run::Impl::audit(double bearable) {
  require_restore();
  if (ended_) throw Error(Exit::bad_input, "audit must come before finish");
  if (!(bearable >= 0)) {
    throw Error(Exit::bad_input, fmt::format("audit was given {}; it must be 0 or more", bearable));
  }
  const auto books = accounts_.exact();
  for (const auto& observer : observers_)
    bearable = std::min(bearable, observer->bearable_exposure(standing(books)));
  const double exposure = books.budget.exposure();
  const bool overdrawn = books.budget.ledger().overdrawn();
  if (exposure <= bearable && !overdrawn) return true;
  // The second pass aims a little low. If even that fails, round-off is to blame.
  const bool lossless = overdrawn || books.steps_given_up > 0;
  accounts_.start_over(books, step_, lossless ? 0 : 0.7 * bearable / exposure);
  checkpointer_.forget_results();
  warn(fmt::format("{}, so the run starts over at a tolerance of {:.2g}",
                   overdrawn ? "round-off or an earlier start has used up the tolerance"
                             : "the results are too faint for the noise that the tolerance allowed",
                   budget().ledger().terms().tolerance));
  for (const auto& observer : observers_) observer->begin(0);
  set_bounds();
  return false;
}

bool Run::Impl::wants_energy() const {
  const bool sets_bounds = terms_.tolerance > 0 && plans_.can_be_lossy();
  return checkpoint_due(step_ + 1) || (sets_bounds && accounts_.wants_energy(steps_done() + 1));
}

void Run::Impl::end_step(const std::optional<Energy>& share) {
  require_restore();
  plans_.exchanger().end_step();
  pulse::step(++step_);
  for (const auto& watch : swap_watches_) watch();
  auto spending = plans_.take_spending();
  // Two runs round alike until one of them has lost something.
  if (steps_done() % kStepsBetweenRoundOffs == 0 && budget().ledger().spent() > 0) {
    for (const auto& measure : round_offs_) spending.round_off += measure();
  }
  accounts_.end_step(steps_done(), spending, share);
  heed_guard(budget());
  if (budget().guard().suspicious()) plans_.exchanger().whiten_noise();
  for (const auto& observer : observers_) observer->after_step(standing());
  set_bounds();
  plans_.exchanger().adapt();
  if (checkpoint_due(step_)) checkpointer_.save(moment_of(accounts_.exact()));
  if (restored_) checkpointer_.end_step(step_);
}

void Run::Impl::finish() {
  if (ended_) return;
  const auto moment = moment_of(final_books_.emplace(accounts_.exact()));
  if (final_books_->budget.ledger().overdrawn()) {
    throw Error(Exit::promise_lost,
                fmt::format("round-off, or an earlier start with a higher tolerance, may have "
                            "taken the error past {}; raise Options::round_off or the tolerance, "
                            "or call Run::audit before finish",
                            terms_.stated_tolerance));
  }
  for (const auto& observer : observers_) {
    if (standing().exposure <= observer->bearable_exposure(standing())) continue;
    throw Error(Exit::promise_lost,
                "the traces may be too faint for the noise that the run has had; use Run::solve, "
                "or call Run::audit before finish");
  }
  for (const auto& observer : observers_) observer->finish(standing());
  if (restored_) checkpointer_.finish(moment);
  settle();
}

checkpoint::Moment Run::Impl::moment_of(const run::Books& books) {
  heed_guard(books.budget);
  const double energy = books.budget.ledger().energy();
  const bool bounded = !calibration_ || calibration_->model_holds;
  const double allowed = std::min(books.budget.restart_allowance(),
                                  checkpoint_tolerance_ * checkpoint_tolerance_ * energy);
  return {.step = step_,
          .ledger = run::write_record(books, calibration_),
          .energy = energy,
          .error_energy = bounded ? allowed : 0};
}

void Run::Impl::heed_guard(const budget::Budget& budget) {
  const auto& guard = budget.guard();
  if (!guard.tripped()) return;
  const auto finding = fmt::format(
      "by step {} the energy balance showed up to {:.2g} times the error energy that the "
      "sensitivities explain. Check them and net_input, or use Run::calibrate",
      budget.ledger().steps_booked(), guard.observed_error() / guard.expected_error());
  if (budget.promise_lost()) {
    throw Error(Exit::promise_lost,
                fmt::format("the error may be {:.2g}, over the tolerance of {}: {}",
                            budget.error_estimate(), terms_.tolerance, finding));
  }
  if (!std::exchange(warned_, true))
    warn("the guard tripped, and the run is now lossless: " + finding);
}

void Run::Impl::halt(const Error& error) {
  note_exit(error.exit());
  checkpointer_.halted(error);
  // Every rank throws these two in the same step, so they can leave MPI in good order.
  if (error.exit() == Exit::run_again || error.exit() == Exit::promise_lost) settle();
  ended_ = true;
}

void Run::Impl::settle() {
  accounts_.wait();
  plans_.exchanger().finish();
  ended_ = true;
}

Statistics Run::Impl::statistics() const {
  const base::DefaultArithmetic arithmetic;
  const auto& books = final_books_ ? *final_books_ : accounts_.books();
  return {.bytes_raw = books.bytes_raw,
          .bytes_sent = books.bytes_sent,
          .error_estimate = books.budget.error_estimate(),
          .budget_used = books.budget.used(),
          .checkpoint_ratio = checkpointer_.ratio(),
          .checkpoints_saved = checkpointer_.saved_count(),
          .restarts = restarts_,
          .steps_given_up = books.steps_given_up,
          .guard_tripped = books.budget.guard().tripped()};
}

}  // namespace sbx
