#include "checkpoint/host/run_under_way.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <condition_variable>
#include <mutex>
#include <set>
#include <utility>

#include "checkpoint/host/stop_request.hpp"
#include "pulse/pulse.hpp"

namespace sbx::checkpoint {
namespace {

struct Process {
  std::mutex mutex;
  std::condition_variable changed;
  std::set<RunUnderWay*> runs;
};

/// Never destroyed, since a run may be static.
Process& process() {
  static Process& one = *new Process;
  return one;
}

}  // namespace

RunUnderWay::RunUnderWay(std::filesystem::path folder, bool has_archive)
    : folder_(std::move(folder)), has_archive_(has_archive) {
  const std::scoped_lock lock(process().mutex);
  // A thread that had stopped has chosen to go on.
  for (RunUnderWay* run : process().runs) run->has_stopped_ &= run->thread_ != thread_;
  process().runs.insert(this);
}

RunUnderWay::~RunUnderWay() {
  const std::scoped_lock lock(process().mutex);
  process().runs.erase(this);
  process().changed.notify_all();
}

const RunUnderWay* RunUnderWay::first_beside(std::thread::id thread) {
  const RunUnderWay* found = nullptr;
  for (const RunUnderWay* run : process().runs) {
    if (run->thread_ != thread && !run->has_stopped_ && (found == nullptr || run->has_archive_))
      found = run;
  }
  return found;
}

bool RunUnderWay::is_any_elsewhere() {
  const std::scoped_lock lock(process().mutex);
  return first_beside(std::this_thread::get_id()) != nullptr;
}

void RunUnderWay::fail(const std::string& why) const {
  const std::scoped_lock lock(process().mutex);
  for (RunUnderWay* run : process().runs) {
    if (run->thread_ == thread_ || !run->others_failure_.empty()) continue;
    run->others_failure_ =
        fmt::format("the run in {}, on another thread, has failed: {}", folder_.string(), why);
  }
}

RunUnderWay::Trouble RunUnderWay::await_other_threads() const {
  constexpr double kLongestWait_s = 1e8;
  const std::chrono::duration<double> limit(
      std::clamp(std::min(pulse::stop_patience_s(), StopRequest::spare_s()), 0.0, kLongestWait_s));
  std::unique_lock lock(process().mutex);
  for (RunUnderWay* run : process().runs) run->has_stopped_ |= run->thread_ == thread_;
  process().changed.notify_all();
  process().changed.wait_for(lock, limit, [this] { return first_beside(thread_) == nullptr; });
  if (!others_failure_.empty()) return {others_failure_, true};
  const RunUnderWay* late = first_beside(thread_);
  if (late == nullptr) return {};
  return {fmt::format("asked to stop, but the run in {}, on another thread, has not stopped within "
                      "{:.0f} s. SBX_STOP_PATIENCE_S gives it longer{}",
                      late->folder_.string(), limit.count(),
                      late->has_archive_ ? ". Keep the machines' stores" : ""),
          late->has_archive_};
}

}  // namespace sbx::checkpoint
