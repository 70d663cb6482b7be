#pragma once

#include <functional>
#include <memory>
#include <thread>

#include "store/file_system.hpp"

namespace sbx::checkpoint {

/// Starts one of sbx's own threads, which takes no signal that is meant for the client. Throws
/// `Exit::halted`, and tells the launcher, if this machine cannot.
std::thread start_thread(std::function<void()> work);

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
