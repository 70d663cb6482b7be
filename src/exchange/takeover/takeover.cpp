#include "exchange/takeover/takeover.hpp"

#include <dlfcn.h>
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <numeric>

#include "base/arithmetic.hpp"
#include "base/clients_exchange.hpp"
#include "comm/wait.hpp"

namespace sbx::exchange {
namespace {

/// Making a script stalls the step. So after these first steps, each try waits twice as long.
constexpr std::uint64_t kEagerSteps = 4;
/// One odd step, such as a first one, does not end a script.
constexpr int kMostStepsAmiss = 2;

struct CallWatch final : StepCalls {
  bool covers(MPI_Comm /*comm*/, std::uint64_t /*comm_serial*/) override {
    has_seen_call = true;
    return false;
  }
  bool all_to_all(const AllToAll& /*call*/) override { return false; }
  bool swap(const Swap& /*call*/) override { return false; }
  void wait(MPI_Request& request) override {
    comm::check(MPI_Wait(&request, MPI_STATUS_IGNORE), "MPI_Wait");
  }

  bool has_seen_call = false;
};

}  // namespace

std::unique_ptr<Takeover> Takeover::find(Planner& planner) {
  auto* const entry = reinterpret_cast<Preload* (*)()>(dlsym(RTLD_DEFAULT, kPreloadSymbol));
  Preload* preload = entry != nullptr ? entry() : nullptr;
  if (preload == nullptr) return nullptr;
  planner.context().comm.refuse_together(
      preload->yield_to_run()
          ? ""
          : "the preload library added noise before this Run began, which no tolerance covers; "
            "unset SBX_RELATIVE_ERROR and SBX_ABSOLUTE_ERROR");
  return std::make_unique<Takeover>(planner, *preload);
}

Takeover::Takeover(Planner& planner, Preload& preload)
    : context_(&planner.context()), preload_(&preload), collectives_(planner), swaps_(planner) {}

Takeover::~Takeover() {
  if (in_step_) preload_->hand_calls_to(nullptr);
}

void Takeover::begin_step() {
  abandon_step();
  if (context_->options.compress == Compress::off) return;
  // Raw, MPI's own way is as good as ours.
  wanted_ =
      context_->local || context_->setting.effort || std::ranges::any_of(plans_, has_test_noise);
  // Under a bound on each block nothing else looks at the calls. A first step is often odd, so the
  // script waits for two more. A call that never changes is looked at ever more seldom.
  const bool must_watch = context_->has_real_block_bounds() && !has_surveyed_;
  listening_ = !context_->local && (plans_.empty() || steps_amiss_ >= kMostStepsAmiss) &&
               steps_ >= std::max<std::uint64_t>(next_script_at_, must_watch ? 2 : 0);
  watching_ = must_watch && (listening_ || steps_ - std::bit_floor(steps_) < Survey::kMostSteps);
  swaps_.begin_step(wanted_);
  in_step_ = true;
  preload_->hand_calls_to(this);
}

void Takeover::abandon_step() {
  if (!std::exchange(in_step_, false)) return;
  preload_->hand_calls_to(nullptr);
  swaps_.end_step();
  collectives_.end_step();
}

void Takeover::end_step() {
  if (!std::exchange(in_step_, false)) return;
  preload_->hand_calls_to(nullptr);
  if (surveyed_step_) {
    swaps_.end_step();
    collectives_.end_step();
    return;
  }
  ++steps_;
  // This wait also keeps a rank that only sends from getting two steps ahead.
  reporting_.wait();
  steps_amiss_ = departures_[0] > 0 ? steps_amiss_ + 1 : 0;
  if (listening_) adopt();
  for (Pipeline* plan : plans_) context_->uses.push_back({plan->framer().number(), 0});
  const bool has_doubt = collectives_.may_have_misplaced_noise();
  const Departures of_collectives = collectives_.end_step();
  const Departures of_swaps = swaps_.end_step();
  departures_ = {of_collectives.missing + of_swaps.missing,
                 of_collectives.shifts + of_swaps.shifts};
  const bool has_shifted = !plans_.empty() && report();
  may_have_misplaced_noise_ =
      has_shifted && context_->has_real_block_bounds() && context_->comm.any(has_doubt);
  if (steps_ >= kEagerSteps && !collectives_.holds_calls()) warn_if_idle();
}

void Takeover::warn_if_idle() {
  if (!context_->accounts.empty() || std::exchange(warned_, true) || context_->comm.rank() != 0)
    return;
  fmt::print(
      stderr,
      "sbx: the step made no exchange that sbx could take, so none is compressed. The preload "
      "library takes blocking all-to-all calls of reals between machines, and the transposes "
      "of a shared FFTW. If the reals travel as MPI_BYTE, set SBX_BYTES to float32 or float64\n");
}

// Noise may have gone to other calls than it was measured on. Its owner must learn that at once,
// and does from a use that no other kind of step has.
bool Takeover::report() {
  std::uint64_t shifts = departures_[1];
  reporting_ = context_->comm.start_all_reduce(std::span<std::uint64_t>(departures_), MPI_SUM);
  if (!wanted_) return false;
  if (!collectives_.whole_run() || !swaps_.empty()) {
    reporting_.wait();
    shifts = departures_[1];
  }
  if (shifts > 0) context_->uses.push_back({plans_[0]->framer().number(), shifts});
  return shifts > 0;
}

void Takeover::finish() {
  abandon_step();
  reporting_.wait();
  if (steps_ > 0) warn_if_idle();
}

bool Takeover::sees_calls_in(const std::function<void()>& work) {
  CallWatch watch;
  const auto hand_back = [](Preload* preload) { preload->hand_calls_to(nullptr); };
  const std::unique_ptr<Preload, decltype(hand_back)> scope(preload_, hand_back);
  preload_->hand_calls_to(&watch);
  work();
  return watch.has_seen_call && !plans_.empty();
}

void Takeover::find_fixed_calls(const std::function<void(std::size_t)>& step) {
  has_surveyed_ = true;
  const auto end = [](std::optional<std::size_t>* number) { number->reset(); };
  const std::unique_ptr<std::optional<std::size_t>, decltype(end)> scope(&surveyed_step_, end);
  for (std::size_t number = 0; number < Survey::kMostSteps; ++number) {
    if (number >= Survey::kFewestSteps && !context_->comm.any(collectives_.wants_longer_survey()))
      break;
    step(surveyed_step_.emplace(number));
  }
}

void Takeover::adopt() {
  collectives_.adopt();
  swaps_.adopt();
  plans_.clear();
  collectives_.list_plans(plans_);
  swaps_.list_plans(plans_);
  steps_amiss_ = 0;
  next_script_at_ = steps_ < kEagerSteps ? steps_ : 2 * steps_;
}

bool Takeover::covers(MPI_Comm comm, std::uint64_t comm_serial) {
  // A program may make communicators without end, and only a script's are looked up again.
  if (!listening_ && !watching_ && !members_.contains(comm_serial)) return false;
  const auto [known, is_new] = members_.try_emplace(comm_serial);
  if (is_new) {
    int size = 0;
    comm::check(MPI_Comm_size(comm, &size), "MPI_Comm_size");
    std::vector<int> ranks(size);
    std::iota(ranks.begin(), ranks.end(), 0);
    ranks = comm::translate_ranks(ranks, comm, context_->comm.get());
    if (size > 1 && std::ranges::min(ranks) >= 0) known->second = std::move(ranks);
  }
  return !known->second.empty();
}

bool Takeover::with_repeats(const auto& call, const auto& take) {
  // Under a run's tolerance, test steps repeat their values on purpose, and the verdict covers all.
  if (!context_->has_real_block_bounds()) return take(false);
  const std::uint64_t values = values_of(call);
  const bool is_taken = take(repeats_.must_be_exact(values, context_->steps_begun));
  repeats_.note(values, context_->steps_begun, is_taken);
  return is_taken;
}

bool Takeover::all_to_all(const AllToAll& call) {
  const ClientsExchange repeatable(this);
  const base::DefaultArithmetic arithmetic;
  return with_repeats(call, [&](bool is_repeat) {
    if (surveyed_step_) {
      collectives_.survey(call, *surveyed_step_);
      return false;
    }
    if (watching_) collectives_.watch(call);
    if (listening_) collectives_.note(call, members_.at(call.comm_serial));
    return collectives_.take(call, wanted_, is_repeat);
  });
}

bool Takeover::swap(const Swap& call) {
  const ClientsExchange repeatable(this);
  const base::DefaultArithmetic arithmetic;
  const int peer = members_.at(call.comm_serial).at(call.peer);
  if (listening_) swaps_.note(call, peer);
  return with_repeats(call, [&](bool is_repeat) { return swaps_.take(call, peer, is_repeat); });
}

void Takeover::wait(MPI_Request& request) {
  const ClientsExchange repeatable(this);
  const Waiting waiting(context_->meter);
  comm::wait_until([&] {
    int done = 0;
    comm::check(MPI_Test(&request, &done, MPI_STATUS_IGNORE), "MPI_Test");
    return done != 0;
  });
}

}  // namespace sbx::exchange
