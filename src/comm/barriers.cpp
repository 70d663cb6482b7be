#include "comm/barriers.hpp"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <chrono>
#include <climits>
#include <ctime>
#include <thread>
#include <tuple>

#include "comm/wait.hpp"

namespace sbx::comm {
namespace {

using std::chrono::nanoseconds;

/// Waking an idle core takes about as long.
constexpr nanoseconds kYieldFor = std::chrono::microseconds(100);
/// A sleeper wakes for MPI's background collectives and for saves. That costs a virtual machine
/// 0.2 ms, so it wakes once in a wait for each level of MPI's tree. A collective then takes about a
/// step, of the three that it has.
constexpr nanoseconds kShortestSleep = std::chrono::milliseconds(2);
constexpr nanoseconds kLongestSleep = std::chrono::milliseconds(100);
constexpr int kLeastWakes = 4;
/// Open MPI takes a collective one round further in each poll, and has two rounds for each hop.
constexpr int kPollsAWake = 4;

// `std::atomic::wait` does not reach across processes.
void futex(std::uint32_t& word, int operation, std::uint32_t value, const timespec* timeout) {
  syscall(SYS_futex, &word, operation, value, timeout, nullptr, 0);  // NOLINT(*-vararg)
}

bool is_before(std::uint32_t count, std::uint32_t other) {
  return static_cast<std::int32_t>(count - other) < 0;
}

}  // namespace

std::optional<Barriers> Barriers::make(const Communicator& comm, std::span<const int> mates,
                                       std::size_t count, bool shares_cores) {
  const auto bytes = static_cast<std::int64_t>(count * (mates.size() + 1) * sizeof(std::uint32_t));
  auto window = Window::make(comm, mates, comm.rank() == mates.front() ? bytes : 0);
  if (!window) return std::nullopt;
  return Barriers(comm, mates, shares_cores, std::move(*window));
}

Barriers::Barriers(const Communicator& comm, std::span<const int> mates, bool shares_cores,
                   Window window)
    : comm_(&comm),
      mates_(mates.begin(), mates.end()),
      own_(std::ranges::find(mates, comm.rank()) - mates.begin()),
      shares_cores_(shares_cores),
      window_(std::move(window)) {}

std::span<std::uint32_t> Barriers::counts(std::size_t barrier) const {
  const std::size_t each = mates_.size() + 1;
  return {reinterpret_cast<std::uint32_t*>(window_.all().data()) + barrier * each, each};
}

void Barriers::arrive(std::size_t barrier) noexcept {
  const base::Timed timed(base::Stage::wait);  // A mate that wakes may take the core.
  const auto all = counts(barrier);
  const auto due = static_cast<std::uint32_t>(++std::atomic_ref(all[own_]) * mates_.size());
  if (++std::atomic_ref(all.back()) == due) futex(all.back(), FUTEX_WAKE, INT_MAX, nullptr);
}

void Barriers::wait(std::size_t barrier) {
  const auto all = counts(barrier);
  const auto due = static_cast<std::uint32_t>(all[own_] * mates_.size());
  std::uint32_t seen = 0;
  const auto done = [&] { return !is_before(seen = std::atomic_ref(all.back()), due); };
  const auto awaited = [&] {
    for (std::size_t mate = 0; mate < mates_.size(); ++mate) {
      if (is_before(std::atomic_ref(all[mate]), all[own_]))
        return Peer{comm_->get(), mates_[mate]}.world_rank();
    }
    return -1;
  };
  last_waits_.resize(std::max(last_waits_.size(), barrier + 1));
  const auto levels = static_cast<int>(std::bit_width(static_cast<unsigned>(comm_->size())));
  const int wakes = std::max(levels, kLeastWakes);
  const auto began = std::chrono::steady_clock::now();
  const auto so_far = [&] { return std::chrono::steady_clock::now() - began; };
  wait_until(done, awaited, base::Stage::wait, [&](nanoseconds idle) {
    if (!shares_cores_ && idle < kYieldFor) return std::this_thread::yield();
    auto sleep = std::max(last_waits_[barrier], so_far()) / wakes;
    // Where something has moved in this wait, such as a save, more soon follows.
    if (idle + kShortestSleep < so_far()) sleep = std::min(sleep, idle);
    const timespec timeout{.tv_sec = 0,
                           .tv_nsec = std::clamp(sleep, kShortestSleep, kLongestSleep).count()};
    futex(all.back(), FUTEX_WAIT, seen, &timeout);
    for (int poll = 0; poll < kPollsAWake && !done(); ++poll)
      std::ignore = comm_->probe(comm_->rank(), kPartingTag);  // MPI moves only in calls.
  });
  last_waits_[barrier] = so_far();
}

}  // namespace sbx::comm
