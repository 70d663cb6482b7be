// See journal/bugs/hung_archive_holds_mpirun.md.
#pragma once

#include "base/stopwatch.hpp"
#include "checkpoint/host/disk_thread.hpp"

namespace sbx::checkpoint {

/// Holds a disk's jobs back while it is frozen. A thread with no open files starts the helper of
/// `await_writable`, which would otherwise keep the program's file locks for a moment.
class ThawWatch {
 public:
  explicit ThawWatch(Path folder);

  /// Call it from one thread.
  void run(const std::function<void()>& job);

 private:
  void on_own_thread(std::function<void()> work);

  Path folder_;
  DiskThread thread_;
  bool has_no_files_ = false;
  bool has_run_ = false;
  base::Stopwatch idle_;
};

}  // namespace sbx::checkpoint
