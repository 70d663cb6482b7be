#include "checkpoint/host/disk_thread.hpp"

#include <condition_variable>
#include <csignal>
#include <deque>
#include <mutex>

#include "base/stopwatch.hpp"
#include "pulse/pulse.hpp"
#include "sbx/error.hpp"

namespace sbx::checkpoint {

namespace {

/// On a network file system, a client's handler without `SA_RESTART` would make `open` or `fsync`
/// fail with `EINTR`, and a good disk would pass for a failing one.
void leave_signals_to_other_threads() {
  sigset_t set;
  sigfillset(&set);
  for (const int fault : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGSYS}) sigdelset(&set, fault);
  pthread_sigmask(SIG_BLOCK, &set, nullptr);
}

/// Jobs that follow each other sooner share one try of the disk.
constexpr double kPause_s = 0.002;

void await_thaw(const Path& folder) try {
  await_writable(folder);
} catch (const std::system_error&) {
  return;  // The job will meet that error too.
}

}  // namespace

std::thread start_thread(std::function<void()> work) {
  try {
    return std::thread([work = std::move(work)] {
      leave_signals_to_other_threads();
      work();
    });
  } catch (const std::system_error&) {
    const std::string why = "is short of memory or of processes, and cannot start a thread";
    pulse::unfit(why);
    throw Error(Exit::halted, "this machine " + why);
  }
}

struct DiskThread::Shared {
  void serve(const Path& may_freeze) {
    const auto files = posix_file_system();
    std::unique_lock lock(mutex);
    for (bool is_first = true;; is_first = false) {
      const base::Stopwatch idle;
      changed.wait(lock, [&] { return closing || !jobs.empty(); });
      if (closing) break;
      const auto job = std::move(jobs.front());
      jobs.pop_front();
      lock.unlock();
      if (!may_freeze.empty() && !is_first && idle.seconds() > kPause_s) await_thaw(may_freeze);
      job(*files);
      lock.lock();
    }
    closed = true;
    changed.notify_all();
  }

  std::mutex mutex;
  std::condition_variable changed;
  std::deque<std::function<void(FileSystem&)>> jobs;
  bool closing = false;
  bool closed = false;
};

DiskThread::DiskThread(const Path& may_freeze)
    : shared_(std::make_shared<Shared>()),
      thread_(start_thread([shared = shared_, may_freeze] { shared->serve(may_freeze); })) {}

DiskThread::~DiskThread() {
  std::unique_lock lock(shared_->mutex);
  shared_->closing = true;
  shared_->changed.notify_all();
  if (shared_->changed.wait_for(lock, std::chrono::seconds(1), [&] { return shared_->closed; })) {
    thread_.join();
  } else {
    thread_.detach();
  }
}

void DiskThread::submit(std::function<void(FileSystem&)> job) {
  {
    const std::scoped_lock lock(shared_->mutex);
    shared_->jobs.push_back(std::move(job));
  }
  shared_->changed.notify_all();
}

}  // namespace sbx::checkpoint
