#include "health/monitor.hpp"

#include <fmt/format.h>

#include <array>
#include <cmath>
#include <utility>

#include "base/stopwatch.hpp"
#include "pulse/pulse.hpp"
#include "seating/start.hpp"

namespace sbx::run::health {
namespace {

/// No shorter rest of a run could pay for a restart, and for the time to be sure.
constexpr double kShortestWatched_s = 60;
constexpr std::int64_t kStepsToSettle = 8;

std::string describe(const Straggler& straggler) {
  return fmt::format("has {} {:.1f} times slower than the others'",
                     straggler.part == Straggler::Part::link ? "a link" : "processors",
                     straggler.slowness);
}

}  // namespace

Monitor::Monitor(const comm::Communicator& comm, checkpoint::Checkpointer& checkpointer,
                 const Options& options)
    : comm_(comm),
      checkpointer_(checkpointer),
      may_migrate_((options.checkpoint.every_s > 0 || options.checkpoint.every_steps > 0) &&
                   seating::is_whole_job(comm)),
      may_reseat_(may_migrate_ && options.compress == Compress::automatic),
      copies_(options.checkpoint.copies),
      policy_(comm.size()),
      made_at_s_(seating::seconds_since_start()) {
  if (seating::is_whole_job(comm)) earlier_ = earlier_runs(comm);
  if (!may_migrate_) return;
  policy_.recall(earlier_.memory);
  start_up_s_ = earlier_.start_up_s;
  if (start_up_s_ > 0)
    between_runs_s_ = std::max(made_at_s_ - start_up_s_ - earlier_.memory.now_s, 0.0);
}

// The next run's pieces may lie elsewhere.
Monitor::~Monitor() {
  if (watcher_ && !migrating_ && std::uncaught_exceptions() == 0) pulse::slow_machines({});
}

void Monitor::begin(std::int64_t /*steps_done*/) {
  if (start_up_s_ > 0) return;
  start_up_s_ = seating::seconds_since_start();
}

void Monitor::finish(const Standing& /*standing*/) {
  if (!may_migrate_) return;
  // A run that was only opened again is part of the start.
  if (pace_.steps == 0) return;
  const double lasted_s = seating::seconds_since_start() - made_at_s_;
  hand_on({start_up_s_, policy_.memory(earlier_.memory.now_s + lasted_s)});
}

void Monitor::after_step(const Standing& standing) {
  if (migrating_) return;
  const checkpoint::Pace before = std::exchange(pace_, checkpointer_.pace());
  const std::int64_t step = standing.steps_done + standing.statistics.steps_given_up;
  const std::int64_t steps_left = standing.last_step - standing.steps_done;
  const std::int64_t left_in_job = steps_left + policy_.steps_to_follow();
  // A run may end before it can stop for a change of machines.
  if (pace_.steps > before.steps &&
      policy_.advance(pace_.steps - before.steps, pace_.seconds - before.seconds, left_in_job) &&
      steps_left > kStepsToSettle) {
    look_for_straggler(step, left_in_job);
  }
  if (!migrating_) grow_if_it_pays(step, steps_left);
  if (!migrating_ && may_reseat_) watch_seats(step, steps_left);
  // Each save gives the machines other partners.
  if (watcher_ &&
      std::exchange(listed_at_save_, checkpointer_.saved_count()) != checkpointer_.saved_count())
    list_slow_machines(*watcher_);
}

void Monitor::grow_if_it_pays(std::int64_t step, std::int64_t steps_left) {
  auto offers = std::exchange(offers_to_grow_, {});
  if (offers && offers->totals()[0] > 0 && policy_.pays_to_grow(prospect(steps_left)))
    return migrate(step, "idle machines are taken back");
  if (!may_migrate_ || !checkpointer_.due(step)) return;
  const pulse::Offer own = pulse::offer().value_or(pulse::Offer{});
  offers_to_grow_.emplace(comm_, std::array{own.idle > 0 && own.wanted > own.running ? 1.0 : 0.0});
}

void Monitor::list_slow_machines(const seating::Watcher& watcher) const {
  std::vector<pulse::SlowMachine> slow;
  for (const int rank : watcher.slow_ranks())
    slow.push_back({rank, checkpointer_.copy_partners(rank)});
  pulse::slow_machines(slow);
}

void Monitor::watch_seats(std::int64_t step, std::int64_t steps_left) {
  if (!watcher_) {
    if (pace_.steps < kStepsToSettle) return;
    const double step_s = pace_.seconds / static_cast<double>(pace_.steps);
    if (step_s * static_cast<double>(steps_left) < kShortestWatched_s) return;
    may_reseat_ = comm_.all_reduce(pulse::is_under_node() ? 1 : 0, MPI_MIN) > 0;
    if (!may_reseat_) return;
    watcher_.emplace(comm_, step_s);
  }
  const auto found = watcher_->after_step([&] {
    const Prospect rest = prospect(steps_left);
    return seating::Outlook{steps_left, rest.restart_s, rest.offer.idle};
  });
  if (!found) return;
  list_slow_machines(*watcher_);
  std::vector<std::string> names;
  for (const int rank : found->slow_ranks) names.push_back(checkpointer_.machine_of(rank));
  checkpointer_.log(checkpoint::Event("machines_timed", step)
                        .with("step_s", found->step_s)
                        .with("median_s", found->median_s)
                        .with("slowest_s", found->slowest_s)
                        .with("slow_machines", names)
                        .with("slow_s", found->slow_s));
  if (!found->move) return;
  const std::string reason =
      fmt::format("other seats should shorten a step from {:.3g} to {:.3g} s", found->step_s,
                  found->step_s - found->move->gain_s);
  if (comm_.rank() == 0) fmt::print(stderr, "sbx: {}\n", reason);
  migrate(step, reason, found->move->leaving, [] { pulse::slow("is slower than the others"); });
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
  std::vector<Speeds> speeds = benchmark().run();
  if (const auto notes = seating::is_whole_job(comm_) ? seating::own_notes() : std::nullopt) {
    // A thin box has made up for so much.
    const auto shares =
        seating::times_on(notes->cuts, std::vector(speeds.size(), seating::Cost{1}));
    for (std::size_t m = 0; m < speeds.size(); ++m) speeds[m].processor /= std::min(shares[m], 1.0);
  }
  const std::optional<Straggler> straggler = policy_.judge(speeds);
  const Prospect rest = prospect(steps_left);
  if (straggler) drop_if_it_pays(step, *straggler, rest);
  const std::vector<int> leaving = policy_.worth_a_spare(rest);
  if (migrating_ || leaving.empty()) return;
  migrate(step, "spares are quicker than the slowest machines", leaving,
          [] { pulse::slow("is slower than the others"); });
}

void Monitor::drop_if_it_pays(std::int64_t step, const Straggler& straggler, const Prospect& rest) {
  const std::string name = benchmark().name_of(straggler.machine);
  const std::string reason = name + " " + describe(straggler);
  if (named_.insert(straggler.machine).second && comm_.rank() == 0) {
    fmt::print(stderr, "sbx: {}\n", reason);
    checkpointer_.log(
        checkpoint::Event("machine_slow", step).with("machine", name).with("reason", reason));
  }
  if (!policy_.pays_to_drop(straggler, rest)) return;
  std::vector leaving{straggler.machine};
  for (const int machine : policy_.leaving_with(straggler, rest.offer.idle)) {
    if (machine != straggler.machine) leaving.push_back(machine);
  }
  const int own = benchmark().own_machine();
  const std::string why =
      own == straggler.machine ? describe(straggler) : "is slower than the others";
  // A spare gets ranks whenever a seat is empty, so a job that is to shrink must drain the machine.
  const bool becomes_spare = rest.offer.idle > 0 && policy_.has_slow_processors(own);
  migrate(step, reason, leaving, [=] { becomes_spare ? pulse::slow(why) : pulse::unfit(why); });
}

void Monitor::migrate(std::int64_t step, const std::string& reason, std::span<const int> leaving,
                      const std::function<void()>& leave) {
  migrating_ = true;
  pulse::migrating();
  checkpointer_.log(checkpoint::Event("machines_changing", step).with("reason", reason));
  checkpoint::Departure departure{.leave = leave};
  for (const int machine : leaving) departure.machines.push_back(benchmark().name_of(machine));
  // The first goes even if the save fails, which may be its fault.
  if (!leaving.empty() && leaving[0] == benchmark().own_machine()) leave();
  checkpointer_.request_restart(std::move(departure));
}

Benchmark& Monitor::benchmark() { return benchmark_ ? *benchmark_ : benchmark_.emplace(comm_); }

Prospect Monitor::prospect(std::int64_t steps_left) {
  // A rank that has no offer makes it none for all.
  const pulse::Offer own = (may_migrate_ ? pulse::offer() : std::nullopt).value_or(pulse::Offer{});
  // A save is taken to last as long as a start.
  const auto restart_s =
      static_cast<int>(std::ceil(seating::kVote_s + 2 * start_up_s_ + between_runs_s_));
  std::array least{own.running, own.idle, own.wanted, own.least, -restart_s};
  comm_.start_all_reduce(std::span<int>(least), MPI_MIN).wait();
  return {.ranks = comm_.size(),
          .steps_left = steps_left,
          .restart_s = static_cast<double>(-least[4]),
          .offer = {least[0], least[1], least[2], std::max(least[3], copies_)}};
}

}  // namespace sbx::run::health
