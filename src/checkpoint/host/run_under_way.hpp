// The first thread to leave a stop may end the job, so the runs of a process stop together. See
// journal/a-stop-waits-for-every-team.md.
#pragma once

#include <filesystem>
#include <string>
#include <thread>

namespace sbx::checkpoint {

/// A run that saves checkpoints, from its restore until it has finished or halted.
class RunUnderWay {
 public:
  RunUnderWay(std::filesystem::path folder, bool has_archive);
  RunUnderWay(const RunUnderWay&) = delete;
  RunUnderWay& operator=(const RunUnderWay&) = delete;
  ~RunUnderWay();

  /// Whether another thread has a run that has not stopped.
  [[nodiscard]] static bool is_any_elsewhere();
  /// No stop on another thread may give up the disks now, for this reason.
  void fail(const std::string& why) const;

  /// What kept another thread's run from stopping in good order. It is empty if nothing did.
  struct Trouble {
    std::string what;
    bool needs_disks = false;
  };
  /// Notes that this thread's runs have stopped, and waits until the others have. A thread may be
  /// waiting for this one, so the wait has a limit.
  [[nodiscard]] Trouble await_other_threads() const;

 private:
  static const RunUnderWay* first_beside(std::thread::id thread);

  std::thread::id thread_ = std::this_thread::get_id();
  std::filesystem::path folder_;
  bool has_archive_;
  bool has_stopped_ = false;
  std::string others_failure_;
};

}  // namespace sbx::checkpoint
