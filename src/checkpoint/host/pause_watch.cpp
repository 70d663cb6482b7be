#include "checkpoint/host/pause_watch.hpp"

#include <chrono>
#include <condition_variable>
#include <mutex>
#include <utility>

#include "checkpoint/host/disk_thread.hpp"

namespace sbx::checkpoint {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kTick{200};
/// No launcher replaces a machine sooner.
constexpr std::chrono::seconds kPause{1};

}  // namespace

struct PauseWatch::Ticks {
  /// With `mutex` held.
  std::int64_t count_pauses() {
    const auto now = Clock::now();
    if (now - std::exchange(last, now) > kPause) ++pauses;
    return pauses;
  }

  void run() {
    std::unique_lock lock(mutex);
    while (!changed.wait_for(lock, kTick, [this] { return closing; })) count_pauses();
  }

  std::mutex mutex;
  std::condition_variable changed;
  bool closing = false;
  Clock::time_point last = Clock::now();
  std::int64_t pauses = 0;
};

PauseWatch::PauseWatch()
    : ticks_(std::make_shared<Ticks>()),
      thread_(start_thread([ticks = ticks_] { ticks->run(); })) {}

PauseWatch::~PauseWatch() {
  {
    const std::scoped_lock lock(ticks_->mutex);
    ticks_->closing = true;
    ++ticks_->pauses;
  }
  ticks_->changed.notify_all();
  thread_.join();
}

Lease PauseWatch::lease() const {
  const auto pauses = [ticks = ticks_] {
    const std::scoped_lock lock(ticks->mutex);
    return ticks->count_pauses();
  };
  return [pauses, before = pauses()] { return pauses() == before; };
}

}  // namespace sbx::checkpoint
