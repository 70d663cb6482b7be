#pragma once

#include <functional>
#include <memory>
#include <thread>

#include "checkpoint/store/file_system.hpp"

namespace sbx::checkpoint {

/// For sbx's own threads. On a network file system, a client's handler without `SA_RESTART` would
/// make `open` or `fsync` fail with `EINTR`, and a good disk would pass for a failing one.
void leave_signals_to_other_threads();

/// Runs jobs on the real file system, in order. It never calls MPI.
class DiskThread {
 public:
  DiskThread();
  DiskThread(const DiskThread&) = delete;
  DiskThread& operator=(const DiskThread&) = delete;
  /// Drops the jobs that have not begun. A hung disk must not hang the program's exit, so the
  /// thread is left behind if its job does not end soon.
  ~DiskThread();

  void submit(std::function<void(FileSystem&)> job);

 private:
  struct Shared;
  std::shared_ptr<Shared> shared_;
  std::thread thread_;
};

}  // namespace sbx::checkpoint
