#include "run/health/monitor.hpp"

#include <fmt/format.h>

#include <array>
#include <cmath>
#include <utility>

#include "base/stopwatch.hpp"
#include "pulse/pulse.hpp"

namespace sbx::run::health {
namespace {

const base::Stopwatch kSinceProcessStart;
/// For the launcher to stop the ranks and vote.
constexpr double kVote_s = 2;

/// Ranks outside the run would be restarted too, without a save.
bool is_whole_job(const comm::Communicator& comm) {
  int ranks = 0;
  comm::check(MPI_Comm_size(MPI_COMM_WORLD, &ranks), "MPI_Comm_size");
  return ranks == comm.size();
}

std::string describe(const Straggler& straggler) {
  return fmt::format("has {} {:.1f} times slower than the others'",
                     straggler.part == Straggler::Part::link ? "a link" : "processors",
                     straggler.slowness);
}

}  // namespace

Monitor::Monitor(const comm::Communicator& comm, checkpoint::Checkpointer& checkpointer,
                 const CheckpointOptions& options)
    : comm_(comm),
      checkpointer_(checkpointer),
      may_migrate_((options.every_s > 0 || options.every_steps > 0) && is_whole_job(comm)),
      copies_(options.copies) {}

void Monitor::begin(std::int64_t /*steps_done*/) {
  if (start_up_s_ > 0) return;
  start_up_s_ = kSinceProcessStart.seconds();
}

void Monitor::after_step(const Standing& standing) {
  if (migrating_) return;
  const checkpoint::Pace before = std::exchange(pace_, checkpointer_.pace());
  const std::int64_t step = standing.steps_done + standing.statistics.steps_given_up;
  const std::int64_t steps_left = standing.last_step - standing.steps_done;
  if (pace_.steps > before.steps &&
      policy_.advance(pace_.steps - before.steps, pace_.seconds - before.seconds, steps_left)) {
    look_for_straggler(step, steps_left);
  }
  if (!migrating_ && checkpointer_.due(step) && policy_.pays_to_grow(prospect(steps_left))) {
    migrate(step, "idle machines are taken back");
  }
}

void Monitor::after_test_step(std::int64_t step, std::int64_t taken, std::int64_t steps_left) {
  constexpr std::int64_t kStepsInAReading = 8;
  const std::int64_t steps = taken - timed_from_;
  if (migrating_ || (steps > 0 && steps < kStepsInAReading)) return;
  if (steps > 0 && timed_from_ > 0 &&
      policy_.advance(steps, comm_.all_reduce(test_watch_.seconds(), MPI_MAX), steps_left)) {
    look_for_straggler(step, steps_left);
  }
  timed_from_ = taken;
  test_watch_ = {};
}

void Monitor::look_for_straggler(std::int64_t step, std::int64_t steps_left) {
  if (benchmark().machines() == 1) return;
  const std::optional<Straggler> straggler = policy_.judge(benchmark().run());
  if (!straggler) return;
  const std::string name = benchmark().name_of(straggler->machine);
  const std::string reason = name + " " + describe(*straggler);
  if (named_.insert(straggler->machine).second && comm_.rank() == 0) {
    fmt::print(stderr, "sbx: {}\n", reason);
    checkpointer_.log(
        checkpoint::Event("machine_slow", step).with("machine", name).with("reason", reason));
  }
  const Prospect rest = prospect(steps_left);
  if (!policy_.pays_to_drop(*straggler, rest)) return;
  const int own = benchmark().own_machine();
  if (policy_.leaving_with(*straggler, rest.offer.idle).contains(own))
    pulse::unfit(own == straggler->machine ? describe(*straggler) : "is slower than the others");
  migrate(step, reason);
}

void Monitor::migrate(std::int64_t step, const std::string& reason) {
  migrating_ = true;
  pulse::migrating();
  checkpointer_.log(checkpoint::Event("machines_changing", step).with("reason", reason));
  checkpointer_.request_restart();
}

Benchmark& Monitor::benchmark() { return benchmark_ ? *benchmark_ : benchmark_.emplace(comm_); }

Prospect Monitor::prospect(std::int64_t steps_left) {
  // A rank that has no offer makes it none for all.
  const pulse::Offer own = (may_migrate_ ? pulse::offer() : std::nullopt).value_or(pulse::Offer{});
  // A save is taken to last as long as a start.
  const auto restart_s = static_cast<int>(std::ceil(kVote_s + 2 * start_up_s_));
  std::array least{own.running, own.idle, own.wanted, own.least, -restart_s};
  comm_.start_all_reduce(std::span<int>(least), MPI_MIN).wait();
  return {.ranks = comm_.size(),
          .steps_left = steps_left,
          .restart_s = static_cast<double>(-least[4]),
          .offer = {least[0], least[1], least[2], std::max(least[3], copies_)}};
}

}  // namespace sbx::run::health
