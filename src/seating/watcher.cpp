#include "seating/watcher.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/serial.hpp"
#include "comm/machines.hpp"
#include "pulse/pulse.hpp"
#include "seating/speed_test.hpp"
#include "seating/start.hpp"

namespace sbx::seating {
namespace {

using Serial = base::Serial<base::Integers::varints>;

constexpr double kTest_s = 0.5;
constexpr std::size_t kSlowestNamed = 5;

struct Conclusion {
  Finding finding{};
  Notes notes{};
  std::int64_t pause = 0;

  static auto fields(auto& s) { return std::tie(s.finding, s.notes, s.pause); }
};

Notes notes_of(const comm::Communicator& comm, std::span<const int> machine_of_rank) {
  const auto own = own_notes();
  if (comm.all_reduce(own ? 1 : 0, MPI_MIN) > 0) return own.value_or(Notes{});
  const Notes stored = read_notes(comm, is_keeper(comm, machine_of_rank));
  return {.job = pulse::job(), .tries = stored.job == pulse::job() ? stored.tries : Tries{}};
}

}  // namespace

Watcher::Watcher(const comm::Communicator& comm, double step_s)
    : comm_(comm::Communicator::borrow(comm.get())),
      machine_of_rank_(comm::machine_of_each_rank(comm_)),
      policy_(notes_of(comm_, machine_of_rank_)),
      step_s_(step_s),
      window_(window_for(step_s)) {}

std::optional<Finding> Watcher::after_step(const std::function<Outlook()>& outlook) {
  std::optional<Finding> finding;
  if (++steps_ == pause_ + window_) {
    Reading reading = std::exchange(meter_, {})->read(comm_, machine_of_rank_, window_);
    finding = conclude(std::move(reading), outlook());
    steps_ = 0;
  }
  if (steps_ == pause_)
    meter_ = std::make_unique<LoadMeter>(step_s_ * static_cast<double>(window_));
  return finding;
}

int Watcher::first_rank_of(int machine) const {
  return static_cast<int>(std::ranges::find(machine_of_rank_, machine) - machine_of_rank_.begin());
}

std::vector<int> Watcher::slow_ranks() const {
  std::vector<int> ranks = policy_.slow_machines();
  for (int& each : ranks) each = first_rank_of(each);
  return ranks;
}

Finding Watcher::conclude(Reading reading, const Outlook& outlook) {
  const std::vector<double> seconds = seconds_of(reading.costs);
  Finding finding{reading.step_s, median(seconds), std::ranges::max(seconds)};
  std::vector<int> order(seconds.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(), [&](int machine) { return seconds[machine]; });
  order.resize(std::min(order.size(), kSlowestNamed));
  for (const int machine : order) {
    finding.slow_ranks.push_back(first_rank_of(machine));
    finding.slow_s.push_back(seconds[machine]);
  }
  const bool decides = comm_.rank() == 0;
  if (decides) {
    policy_.take(std::move(reading), steps_, outlook);
    finding.move = policy_.move();
  }
  if (comm_.all_reduce(finding.move && !finding.move->leaving.empty() ? 1 : 0, MPI_MAX) > 0) {
    const std::vector<double> tested_s = test_speeds(comm_, machine_of_rank_, kTest_s);
    if (decides) finding.move = policy_.move_after_test(tested_s);
  }
  Serial::Buffer bytes;
  if (decides) {
    if (finding.move) policy_.make(*finding.move);
    bytes = Serial::to_bytes(Conclusion{finding, policy_.notes(), policy_.pause()});
  }
  comm_.broadcast(bytes, 0);
  const auto agreed = Serial::from_bytes<Conclusion>(bytes, "seats");
  set_own_notes(agreed.notes);
  const bool moves = agreed.finding.move.has_value();
  if (is_keeper(comm_, machine_of_rank_) && (moves || !agreed.notes.machines.empty()))
    write_notes(agreed.notes, moves);
  step_s_ = agreed.finding.step_s;
  window_ = window_for(step_s_);
  // A reading took 0.6 s on 1,024 ranks. Beyond 128, they get 1% of the time.
  const double apart_s = comm_.size() > 128 ? 20 * std::sqrt(comm_.size() / 128.0) : 0;
  pause_ = std::max<std::int64_t>(agreed.pause, std::llround(apart_s / step_s_) - window_);
  return agreed.finding;
}

}  // namespace sbx::seating
