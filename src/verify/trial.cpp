#include "verify/trial.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "base/assert.hpp"
#include "base/stopwatch.hpp"
#include "exchange/choice/price.hpp"
#include "pulse/pulse.hpp"
#include "verify/list_pace.hpp"
#include "verify/no_traps.hpp"
#include "verify/on_test_state.hpp"

namespace sbx::run {
namespace {

constexpr std::int64_t kBytesAStep = 65'536;
constexpr std::int64_t kWatchedSteps = 16;

/// A test step's time, with the bytes that a real one would send in place of its own.
double as_real_step(double test_s, const exchange::Exchanger& exchanger, exchange::Traffic before) {
  const auto link_s = [&](std::int64_t bytes) {
    return std::min(static_cast<double>(bytes) * exchanger.link_s_per_byte(), test_s);
  };
  const exchange::Traffic now = exchanger.traffic();
  const double size = exchanger.compresses() ? exchange::kTransformCost.size : 1;
  return test_s - link_s(now.bytes_sent - before.bytes_sent) +
         size * link_s(now.bytes_raw - before.bytes_raw);
}

double count_if_float(double share) {
  return share != 0 && share == static_cast<float>(share) ? 1 : 0;
}

}  // namespace

Trial::Trial(const Subject& subject)
    : subject_(subject),
      phase_(*subject.progress, subject.progress->phase_of_tests()),
      testing_(subject.checkpointer->kept()),
      real_(copy_state()),
      saved_bytes_(subject.bytes) {
  SBX_ASSERT(subject.solver != nullptr);
  real_.hold_places();
  real_.hold_ghosts();
  exchanger().end_step();
  exchanger().make_exact();
}

// Other ranks may be elsewhere, so nothing here is collective.
Trial::~Trial() {
  if (closed_ || exchanger().has_exchange_in_flight()) return;
  try {
    if (!bytes_are_lost_ && saved_bytes_.find_change() != nullptr) saved_bytes_.load_changed();
    real_.give_back();
    real_.put_back();
  } catch (...) {  // NOLINT(bugprone-empty-catch): the first exception tells the cause.
  }
}

bool Trial::close() {
  std::array any{real_.is_displaced() ? 1 : 0, find_changed_bytes() ? 1 : 0,
                 read_erased_frame() ? 1 : 0};
  reduce_at_close(subject_.comm->start_all_reduce(std::span<int>(any), MPI_MAX));
  comm::Reduction::together(std::exchange(at_close_, {}));
  if (any[0] > 0) settle_places();
  real_.give_back();
  if (any[0] + any[1] > 0) put_bytes_back();
  real_.put_back();
  closed_ = true;
  exchanger().make_exact();
  exchanger().take_traffic();
  return any[2] > 0;
}

void Trial::outlast_disk(const std::function<void()>& work) const {
  while (!subject_.comm->all(subject_.checkpointer->keeps_scratch_during(work))) {
  }
}

void Trial::load_rest() const {
  state().set_zero();
  const StateCopy& start = subject_.initial != nullptr ? *subject_.initial : real_;
  for (std::size_t array = 0; array < state().size(); ++array) {
    if (state()[array].constant) start.put_back(array);
  }
}

void Trial::add_probe(std::span<const double> sizes, double amplitude, std::uint64_t seed) const {
  std::vector<double> scaled(sizes.begin(), sizes.end());
  for (double& size : scaled) size *= amplitude;
  state().add_white(scaled, seed);
}

// A test state may overflow where a real one never does, so nothing traps.
template <class Call>
auto Trial::call_solver(const Call& call) const {
  const NoTraps arithmetic(subject_.arithmetic);
  pulse::checking(name_of(subject_.progress->phase()), subject_.progress->test_steps());
  const OnTestState calling;
  try {
    return call();
  } catch (const Error&) {
    throw;
  } catch (...) {
    OnTestState::explain_failure();
    throw;
  }
}

// After `previous = u`, the real `previous` would land in an array that the program knows as `u`.
// Within a step for each level, that array is left behind or back in its own place.
void Trial::settle_places() {
  for (std::size_t level = 0; level < state().size(); ++level) {
    if (subject_.comm->all_reduce(real_.is_displaced() ? 1 : 0, MPI_MAX) == 0) break;
    exchanger().make_exact();
    real_.put_back();
    exchanger().step([&] { call_solver([&] { subject_.solver->step(0); }); });
  }
}

void Trial::step(std::int64_t steps_done) {
  SBX_ASSERT(steps_done >= 0 && steps_done < subject_.last_step);
  if (steps_done == silent_step_) return advance(std::vector<double>(sources(steps_done).size()));
  take([&] { subject_.solver->step(steps_done); });
}

bool Trial::is_save_due(std::int64_t steps_left, bool may_be_short) const {
  subject_.checkpointer->set_resumable_tests(true);
  subject_.progress->note_most_steps_left(steps_left);
  subject_.watch_machines(steps_taken_, steps_left);
  return subject_.checkpointer->tests_due(may_be_short);
}

void Trial::advance(std::span<const double> amplitudes) {
  take([&] { subject_.solver->advance(amplitudes); });
}

std::vector<double> Trial::sources(std::int64_t steps_done) const {
  return call_solver([&] { return subject_.solver->sources(steps_done); });
}

void Trial::take(const std::function<void()>& step) {
  const exchange::Traffic before = exchanger().traffic();
  const base::Stopwatch watch;
  exchanger().step([&] { call_solver(step); });
  const double real_s = as_real_step(watch.seconds(), exchanger(), before);
  ++steps_taken_;
  if (subject_.orders != nullptr && !exchanger().is_local())
    subject_.orders->emplace(exchanger().uses().begin(), exchanger().uses().end());
  watch_bytes();
  subject_.progress->test_step(real_s);
  heed_stop();
}

void Trial::list_sources(const std::function<void(std::int64_t, std::span<const double>)>& work,
                         std::span<const std::int64_t> only) {
  const auto count = only.empty() ? subject_.last_step : std::ssize(only);
  ListPace pace(*subject_.comm, count);
  for (std::int64_t i = 0; i < count; ++i) {
    const std::int64_t n = only.empty() ? i : only[i];
    work(n, sources(n));
    subject_.progress->go_on_testing();
    if (pace.is_time_to_listen()) heed_stop();
  }
}

void Trial::heed_stop() {
  try {
    subject_.checkpointer->end_test_step();
  } catch (const Error& error) {
    if (error.exit() == Exit::run_again) close();
    throw;
  }
}

double Trial::energy(double amplitude) {
  state().scale(1 / amplitude);
  const double share = call_solver(subject_.solver->energy);
  state().scale(amplitude);
  last_share_ = share;
  std::array sums{share, count_if_float(share)};
  subject_.comm->start_all_reduce(std::span<double>(sums), MPI_SUM).wait();
  has_float_share_ = sums[1] > 0;
  return sums[0];
}

void Trial::rough_step(std::int64_t steps_done, double share) {
  exchanger().coarsen(may_be_rough_ ? share : 0);
  step(steps_done);
  exchanger().coarsen(0);
}

double Trial::rough_energy(double amplitude, double share) {
  exchanger().coarsen(may_be_rough_ ? share : 0);
  const double total = energy(amplitude);
  exchanger().coarsen(0);
  return total;
}

double Trial::first_energy(double amplitude, double share) {
  double total = 0;
  exchanger().expect_zeros([&] { total = rough_energy(amplitude, share); });
  return total;
}

// The star drops couplings that are under the round-off of `float`, but far over that of `double`.
bool Trial::has_short_route() const { return subject_.precision > 1e-10 && has_dear_exact_route(); }

void Trial::by_short_route(bool is_wanted, const std::function<void()>& work) const {
  if (!is_wanted || !exchanger().by_lossy_routes(work)) work();
}

Energy Trial::report() {
  const Energy share = call_solver(subject_.solver->report);
  last_share_ = share.energy;
  std::array sums{share.energy, share.net_input.value_or(0), share.net_input ? 0.0 : 1.0,
                  count_if_float(share.energy)};
  subject_.comm->start_all_reduce(std::span<double>(sums), MPI_SUM).wait();
  has_float_share_ = sums[3] > 0;
  return {sums[0], sums[2] == 0 ? std::optional(sums[1]) : std::nullopt};
}

std::vector<double> Trial::sample() const {
  const Traces& traces = subject_.solver->traces;
  std::vector<double> samples(traces.receivers.size());
  if (traces.sample) traces.sample(samples);
  return samples;
}

void Trial::from_rest(const std::function<void()>& work) const {
  load_rest();
  exchanger().expect_zeros(work);
}

Sketch Trial::source(std::int64_t n) {
  from_rest([&] { step(n); });
  return state().sketch();
}

bool Trial::has_dear_exact_route() const {
  return !exchanger().takes_lossy_routes() && exchanger().by_lossy_routes([] {});
}

void Trial::run_through(std::int64_t n) {
  from_rest([&] { by_short_route(true, [&] { step(n); }); });
}

Sketch Trial::response(const Sketch& source, std::int64_t n, std::span<const double> sizes,
                       double amplitude, const std::vector<std::uint64_t>& seeds) {
  load_rest();
  for (const auto seed : seeds) add_probe(sizes, amplitude, seed);
  step(n);
  Sketch response = 1 / amplitude * (state().sketch() - source);
  for (std::size_t array = 0; array < sizes.size(); ++array) {
    const auto nodes = static_cast<double>(volume(state()[array].grid));
    response.add_term(array, sizes[array] * std::sqrt(nodes / 3));
  }
  return response;
}

void Trial::compare_bytes() {
  if (steps_between_looks_ > 0 && steps_compared_ < steps_taken_) put_bytes_back();
}

bool Trial::find_changed_bytes() {
  if (const ClientData* changed = saved_bytes_.find_change()) own_change_ = changed;
  return own_change_ != nullptr;
}

// An agreement takes as long as a step on many ranks. So in between, each rank puts its own back.
void Trial::watch_bytes() {
  constexpr std::int64_t kFirstSteps = 2;
  // A sweep is as long as the run, so it compares large ones only now and then.
  if (steps_taken_ == kWatchedSteps) {
    const auto size = static_cast<std::int64_t>(saved_bytes_.size());
    steps_between_looks_ =
        subject_.comm->all_reduce((size + kBytesAStep - 1) / kBytesAStep, MPI_MAX);
  }
  if (steps_between_looks_ == 0) return;
  if (!changed_bytes_.empty() || subject_.progress->test_steps() < kFirstSteps)
    return put_bytes_back();
  if (steps_taken_ % steps_between_looks_ != 0 && steps_taken_ > kWatchedSteps) return;
  if (++unagreed_looks_ == kWatchedSteps || steps_taken_ == kWatchedSteps) return put_bytes_back();
  if (find_changed_bytes()) saved_bytes_.load_changed();
}

const std::string& Trial::changed_bytes() {
  if (unagreed_looks_ > 0) put_bytes_back();
  return changed_bytes_;
}

void Trial::put_bytes_back() {
  steps_compared_ = steps_taken_;
  const auto& comm = *subject_.comm;
  unagreed_looks_ = 0;
  const int first = comm.all_reduce(find_changed_bytes() ? comm.rank() : comm.size(), MPI_MIN);
  const ClientData* changed = std::exchange(own_change_, nullptr);
  if (first == comm.size()) return;
  saved_bytes_.load_changed();
  const ClientData* lasting = saved_bytes_.find_change();
  // Its `load` may add, so the destructor must not call it again.
  bytes_are_lost_ = true;
  comm.refuse_together(
      lasting == nullptr || !lasting->image
          ? ""
          : fmt::format("a test step changed the image {}. Add to it after the step: in "
                        "after_step, in the output task, or between two calls of step",
                        lasting->name));
  comm.refuse_together(
      lasting == nullptr
          ? ""
          : fmt::format("a test step changed {}, and loading it did not put it back. A step "
                        "must take the time from its argument, and record nothing. Protect a clock "
                        "or a log apart, and set is_note for that",
                        lasting->name));
  bytes_are_lost_ = false;
  changed_bytes_ = comm.broadcast(changed == nullptr ? "" : changed->name, first);
}

std::vector<double> sources_aside(const Subject& subject, std::int64_t steps_done) {
  const checkpoint::TestSteps testing(subject.checkpointer->kept());
  const NoTraps arithmetic(subject.arithmetic);
  std::vector<double> amplitudes;
  subject.exchanger->aside([&] { amplitudes = subject.solver->sources(steps_done); });
  return amplitudes;
}

std::int64_t count_receivers(const Subject& subject) {
  if (subject.receivers) return *subject.receivers;
  return subject.comm->all_reduce(std::ssize(subject.solver->traces.receivers), MPI_SUM);
}

void refuse_in_test_step(std::string_view call) {
  if (checkpoint::TestSteps::under_way() == nullptr) return;
  throw Error(Exit::bad_input,
              fmt::format("a solver's step or energy called a Run's {}. sbx also calls those on "
                          "test states, which would move that Run on. Call it between the steps",
                          call));
}

double power_of_two_above(double value) { return std::exp2(std::ceil(std::log2(value))); }

}  // namespace sbx::run
