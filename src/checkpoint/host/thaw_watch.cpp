#include "checkpoint/host/thaw_watch.hpp"

#include <linux/close_range.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <future>
#include <utility>

namespace sbx::checkpoint {
namespace {

/// Jobs that follow each other sooner share one try of the disk.
constexpr double kPause_s = 0.002;

}  // namespace

ThawWatch::ThawWatch(Path folder) : folder_(std::move(folder)) {
  on_own_thread(
      [this] { has_no_files_ = syscall(SYS_close_range, 0U, ~0U, CLOSE_RANGE_UNSHARE) == 0; });
}

void ThawWatch::run(const std::function<void()>& job) {
  // A start's first look only reads, which a frozen disk allows.
  if (std::exchange(has_run_, true) && has_no_files_ && idle_.seconds() > kPause_s)
    on_own_thread([this] { await_writable(folder_); });
  job();
  idle_ = {};
}

// The job will meet any error too.
void ThawWatch::on_own_thread(std::function<void()> work) {
  const auto task = std::make_shared<std::packaged_task<void()>>(std::move(work));
  const auto done = task->get_future();
  thread_.submit([task](FileSystem& /*files*/) { (*task)(); });
  done.wait();
}

}  // namespace sbx::checkpoint
