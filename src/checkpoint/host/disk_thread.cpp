#include "checkpoint/host/disk_thread.hpp"

#include <condition_variable>
#include <csignal>
#include <deque>
#include <mutex>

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
  void serve() {
    const auto files = posix_file_system();
    std::unique_lock lock(mutex);
    while (true) {
      changed.wait(lock, [&] { return closing || !jobs.empty(); });
      if (closing) break;
      const auto job = std::move(jobs.front());
      jobs.pop_front();
      lock.unlock();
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

DiskThread::DiskThread()
    : shared_(std::make_shared<Shared>()),
      thread_(start_thread([shared = shared_] { shared->serve(); })) {}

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
