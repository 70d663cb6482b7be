#pragma once

#include <sys/types.h>

#include <filesystem>
#include <future>
#include <map>
#include <optional>
#include <string>

#include "base/usage.hpp"
#include "launch/membership/pulse_sample.hpp"
#include "launch/membership/settings.hpp"
#include "launch/os/process.hpp"

namespace sbx::launch {

/// Outside a Run a rank has no pulse. This tells from the kernel's counters whether it works, waits
/// in MPI or sleeps. It watches every process that was given the pulse folder, so a rank's children
/// count too, and so do ranks that a batch system's daemon started.
class ProcessWatch {
 public:
  /// `ranks` is how many run on this host, if there is a watch on each of the others too.
  ProcessWatch(const std::filesystem::path& pulse_folder, std::optional<int> ranks,
               const RetryLimits& limits);

  /// Adds what it sees to a sample of the pulses.
  void add_to(PulseSample& sample, Time now);

 private:
  struct Process {
    base::Usage judged;  ///< When `polls` was last decided.
    base::Usage last;
    bool polls = false;
    bool awaits_launcher = false;  ///< As MPICH does in MPI_Init, until all ranks are there.
    ProcessStat stat{};
    int idle_scans = 0;         ///< In a row.
    bool is_idle_rank = false;  ///< It has long been idle, and shares memory with other ranks.

    /// Returns whether it has got on. It `naps` if it says that it is in a wait of sbx's.
    bool update(const base::Usage& usage, bool naps);
  };

  /// Returns whether any process has got on.
  bool scan(const PulseSample& sample);
  /// Whether one has been busy in the kernel, or messages have passed through shared memory. Call
  /// it after each scan that found no work.
  bool touches_memory(Time now);
  /// Whether it has an ancestor that waits in MPI, and so not for it.
  [[nodiscard]] bool is_helper(pid_t pid) const;
  /// The others may be waiting for an idle rank, in a way that looks like work.
  void ask_to_show_waits(bool asks);

  std::string variable_;
  std::filesystem::path request_file_;
  bool has_asked_ = false;
  std::optional<int> ranks_;
  Time period_;
  Time next_scan_{0};
  std::map<pid_t, Process> processes_;
  Time look_period_;
  std::optional<Time> looked_;  ///< At their memory, if no other work has been seen since.
  std::uint64_t messages_ = 0;  ///< Their digest at the last look. Only a look's thread uses it.
  std::future<bool> look_;
};

}  // namespace sbx::launch
