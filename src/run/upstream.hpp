// sbx cannot see what a body reads from memory or files. So a run lists the result id of every run
// that had ended on its ranks before it, on any thread, and notes which of them it was seen to
// read. See journal/one-result-id.md.
#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <string>
#include <thread>
#include <vector>

#include "comm/communicator.hpp"
#include "record/upstream.hpp"
#include "run/restart_policy.hpp"

namespace sbx::run {

/// A run whose steps have counted in this process.
struct EndedRun {
  UpstreamRun run{};
  std::string folder{};
  std::uint8_t format = 0;  ///< See `Leeway::stepped_format`.
  static auto fields(auto& s) { return std::tie(s.run, s.folder, s.format); }
};

/// What the lossy runs that save nothing have ended with. It may differ in each start.
struct UnsavedNoise {
  double tolerance = 0;  ///< The highest.
  std::uint64_t digest = 0;
};

/// One for each run. They know each other within a process.
class Upstream {
 public:
  /// Collective.
  Upstream(const comm::Communicator& comm, const std::filesystem::path& folder);
  Upstream(const Upstream&) = delete;
  Upstream& operator=(const Upstream&) = delete;
  ~Upstream();

  /// As rank 0 has it.
  [[nodiscard]] const std::string& folder() const { return folder_; }
  /// The program is calling this run. What other threads read meanwhile is not its input.
  void note_call() { thread_ = std::this_thread::get_id(); }

  /// After the restore of the run in this `store`: finds this start's earlier runs. Collective.
  void begin(std::uint64_t store, UpstreamRecord stored);
  /// Adds those that have ended since, and returns whether there are any. Collective.
  bool find_late();
  [[nodiscard]] UpstreamChange compare() const;
  [[nodiscard]] bool has_unsaved_run() const;
  /// Whether that `Handed::origin` is of a run that saves nothing.
  [[nodiscard]] static bool is_unsaved(std::uint64_t origin);
  /// Their tolerance, if such runs now have other noise than in the stored start, or 0. Collective.
  double take_unsaved_noise();

  /// The steps go with this start's runs from here on, and with those that it has left out, unless
  /// the user `waives` these.
  void adopt(bool waives);
  /// A pass begins.
  void start_over();
  /// For a save. A run that `is_independent` and has read nothing lists only the latest.
  [[nodiscard]] UpstreamRecord record(bool is_independent) const;

  /// This run's results are being read. Every unfinished run on its ranks and thread may use them.
  void note_read(const EndedRun& own) const;
  /// This run has ended, and is upstream of all that follow.
  void note_end(const EndedRun& own);
  /// The same for one that saves nothing. `origin` is its `Handed::origin`.
  void note_unsaved_end(std::uint64_t origin, const UnsavedNoise& noise);

 private:
  bool gather(bool are_late);

  const comm::Communicator* comm_;
  std::string folder_;
  std::uint64_t store_ = 0;
  UpstreamRecord listed_;
  std::vector<EndedRun> present_;
  std::vector<UpstreamRun> read_;  ///< In this start.
  std::atomic<std::thread::id> thread_ = std::this_thread::get_id();
  bool is_reopened_ = false;  ///< It has ended before in this process.
  bool has_ended_ = false;
};

}  // namespace sbx::run
