#include "seating/start.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <mutex>

#include "base/checksum.hpp"
#include "base/environment.hpp"
#include "base/serial.hpp"
#include "base/stopwatch.hpp"
#include "comm/machines.hpp"
#include "pulse/launch_variables.hpp"
#include "pulse/pulse.hpp"
#include "seating/choice.hpp"
#include "seating/speed_test.hpp"

namespace sbx::seating {
namespace {

using Serial = base::Serial<base::Integers::varints>;

/// The speed test may take this share of a run on quick machines. A shorter one tells too little.
constexpr double kTestShare = 0.03;
constexpr double kCell_s = 10e-9;
constexpr double kShortestTest_s = 0.5;
constexpr double kLongestTest_s = 2;
/// The power of a tested difference that was left minutes later, on machines with shared hosts.
constexpr double kLasting = 0.25;
/// With fewer on a machine, its messages set the step.
constexpr double kLeastCells = 1 << 18;

const base::Stopwatch kSinceStart;

struct Process {
  std::mutex mutex;
  std::vector<Box> even;
  std::vector<Box> fitted;
  std::optional<Notes> notes;
};

/// Never destroyed, since a client's static `Run` may outlive it.
Process& process() {
  static Process& own = *new Process;
  return own;
}

void say_cuts(const Notes& notes, std::FILE* progress) {
  const std::vector<Cost> costs = notes.costs();
  const double usual_s = median(seconds_of(costs));
  const auto [least_s, most_s] = std::ranges::minmax(seconds_of(costs));
  const auto x = std::ranges::minmax(notes.cuts.thickness[0]);
  const auto y = std::ranges::minmax(notes.cuts.thickness[1]);
  fmt::print(progress,
             "the machines take {:.2f} to {:.2f} times the median's time. On blocks of {} to {} by "
             "{} to {} planes, the slowest should take {:.2f} times\n",
             least_s / usual_s, most_s / usual_s, x.min, x.max, y.min, y.max,
             std::ranges::max(times_on(notes.cuts, costs)) / usual_s);
}

/// Only while no store has a piece, which a machine that leaves could take along.
void take_spares_in(const comm::Communicator& comm, int own_machine, const Notes& notes) {
  if (comm.all_reduce(pulse::has_stepped() ? 1 : 0, MPI_MAX) > 0) return;
  std::vector<int> leaving;
  if (const auto offer = comm.rank() == 0 ? pulse::offer() : std::nullopt;
      offer && offer->holders == 0) {
    leaving =
        leaving_at_first(notes, {notes.steps_left, kVote_s + seconds_since_start(), offer->idle});
  }
  comm.broadcast(leaving, 0);
  if (leaving.empty()) return;
  if (std::ranges::count(leaving, own_machine) > 0) {
    const std::vector<double> seconds = seconds_of(notes.costs());
    pulse::slow(fmt::format("has processors {:.1f} times slower than the others'",
                            seconds[own_machine] / median(seconds)));
  }
  pulse::migrating();
  comm.barrier();
  throw Error(Exit::run_again,
              fmt::format("starting again, with spares for the {} slowest of the machines",
                          leaving.size()));
}

Notes plan_start(const comm::Communicator& comm, std::span<const int> machine_of_rank,
                 const Cuts& even, double cells, std::int64_t steps, double test_s) {
  const bool keeps = is_keeper(comm, machine_of_rank);
  const int own = machine_of_rank[comm.rank()];
  const auto digest_of = [](const std::string& text) {
    return base::checksum(std::as_bytes(std::span(text)));
  };
  // Only rank 0's counts, and only its notes are kept.
  const std::string job = pulse::job();
  std::uint64_t job_digest = comm.rank() == 0 && !job.empty() ? digest_of(job) : 0;
  std::vector<std::uint64_t> names(even.place.size());
  names[own] = digest_of(comm::machine_name());
  int follows_loss = base::environment_text(pulse::kSameLinksVariable) == "1" ? 1 : 0;
  comm::Reduction::together({comm.start_all_reduce(std::span(names), MPI_BOR),
                             comm.start_all_reduce(std::span(&job_digest, 1), MPI_BOR),
                             comm.start_all_reduce(std::span(&follows_loss, 1), MPI_MIN)});
  Notes notes = read_notes(comm, keeps);
  const bool is_same_job = digest_of(notes.job) == job_digest;
  const Start start = !notes.cuts.can_replace(even) ? Start::first
                      : is_same_job                 ? Start::restart
                                                    : Start::next_job;
  if (start == Start::first) notes = {.cuts = even, .tries = notes.tries};
  if (start != Start::restart) notes.steps_left = steps;
  if (!is_same_job) notes.tries = {};
  notes.job = job;

  if (start == Start::restart && follows_loss > 0 && !notes.machines.empty()) {
    // A test would hold the whole job for a second, and hardly predicts a spare's steps.
    std::vector<double> tested_s(notes.machines.size());
    std::ranges::transform(notes.machines, tested_s.begin(), &KnownMachine::tested_s);
    take_test(notes, names, std::vector(names.size(), median(tested_s)), true);
  } else if (start != Start::restart ||
             !std::ranges::equal(names, notes.machines, {}, {}, &KnownMachine::name)) {
    std::vector<double> tested_s =
        test_speeds(comm, machine_of_rank, start == Start::restart ? kShortestTest_s : test_s);
    const double usual_s = median(tested_s);
    for (double& own_s : tested_s) own_s = cells * usual_s * std::pow(own_s / usual_s, kLasting);
    take_test(notes, names, tested_s, is_same_job);
  }
  // Ranks on other processors might round a near tie the other way.
  Serial::Buffer chosen;
  if (comm.rank() == 0) {
    choose_cuts(notes, start);
    chosen = Serial::to_bytes(notes);
  }
  comm.broadcast(chosen, 0);
  notes = Serial::from_bytes<Notes>(chosen, "seats");
  if (start == Start::first) take_spares_in(comm, own, notes);
  if (keeps) write_notes(notes, false);
  return notes;
}

}  // namespace

std::vector<Box> fitted_boxes(const comm::Communicator& comm, const Index3& grid,
                              std::span<const Box> even, std::span<const int> machine_of_rank,
                              const Options& options) {
  std::vector<Box> boxes(even.begin(), even.end());
  if (!is_whole_job(comm)) return boxes;
  std::array<std::int64_t, 2> least{own_notes() ? 0 : 1, options.steps};
  comm.start_all_reduce(std::span<std::int64_t>(least), MPI_MIN).wait();
  const auto [is_first_fit, steps] = least;
  if (is_first_fit == 0) {
    const std::scoped_lock lock(process().mutex);
    return process().even == boxes ? process().fitted : boxes;
  }
  const auto cuts = cuts_of(grid, even, machine_of_rank);
  if (!cuts || !has_leeway(*cuts)) return boxes;
  const double cells = static_cast<double>(volume(grid)) / static_cast<double>(cuts->place.size());
  const double test_s = kTestShare * kCell_s * cells * static_cast<double>(steps);
  if (cells < kLeastCells || test_s < kShortestTest_s) return boxes;

  const Notes notes =
      plan_start(comm, machine_of_rank, *cuts, cells, steps, std::min(test_s, kLongestTest_s));
  if (comm.rank() == 0 && options.progress != nullptr) say_cuts(notes, options.progress);
  const std::scoped_lock lock(process().mutex);
  process().notes = notes;
  process().even = std::move(boxes);
  return process().fitted = recut(even, machine_of_rank, *cuts, notes.cuts);
}

std::optional<Notes> own_notes() {
  const std::scoped_lock lock(process().mutex);
  return process().notes;
}

void set_own_notes(const Notes& notes) {
  const std::scoped_lock lock(process().mutex);
  process().notes = notes;
}

bool is_whole_job(const comm::Communicator& comm) {
  int ranks = 0;
  comm::check(MPI_Comm_size(MPI_COMM_WORLD, &ranks), "MPI_Comm_size");
  return ranks == comm.size();
}

bool is_keeper(const comm::Communicator& comm, std::span<const int> machine_of_rank) {
  return std::ranges::count(machine_of_rank.first(comm.rank()), machine_of_rank[comm.rank()]) == 0;
}

double seconds_since_start() { return kSinceStart.seconds(); }

}  // namespace sbx::seating
