// sbx cannot see what a body reads from memory or files. So a run lists the result id of every run
// that had ended on its ranks before it, on any thread, and notes which of them it was seen to
// read. See journal/one-result-id.md.
#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "comm/communicator.hpp"
#include "record/upstream.hpp"
#include "run/late_arrays.hpp"
#include "run/restart_policy.hpp"

namespace sbx::run {

/// A run whose steps have counted in this process.
struct EndedRun {
  UpstreamRun run{};
  std::string folder{};
  std::uint8_t format = 0;        ///< See `Leeway::stepped_format`.
  bool saves = false;             ///< Before its end. If not, only some starts find it in a store.
  bool is_resumed = false;        ///< An earlier start had saved it.
  std::uint64_t old_pass_id = 0;  ///< See `UpstreamRecord`.
  std::vector<LateArray> arrays{};
  static auto fields(auto& s) {
    return std::tie(s.run, s.folder, s.format, s.saves, s.is_resumed, s.old_pass_id, s.arrays);
  }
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
  [[nodiscard]] UpstreamChange compare() const { return compare(listed_.runs, present_); }
  /// The same without the runs that save nothing, and those that have solved their problem again.
  [[nodiscard]] UpstreamChange find_edits(bool has_steps_left);
  [[nodiscard]] std::uint64_t old_pass_id() const { return listed_.old_pass_id; }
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

  /// This run's results are being read: the kept `array` of that name, or frames if it is empty.
  /// Every unfinished run on its ranks and thread may use them.
  void note_read(const UpstreamRun& own, const std::string& array) const;
  /// This run, in that `store`, has kept that array after its end.
  void note_kept(std::uint64_t store, const std::string& array) const;
  /// This run has ended, and is upstream of all that follow.
  void note_end(const EndedRun& own);
  /// The same for one that saves nothing. `origin` is its `Handed::origin`.
  void note_unsaved_end(std::uint64_t origin, std::int64_t steps, const UnsavedNoise& noise);

 private:
  using ArrayKey = std::pair<std::uint64_t, std::string>;  ///< A store and a name.

  bool gather(bool are_late);
  void name_runs_of_0_6();
  [[nodiscard]] UpstreamChange compare(const std::vector<UpstreamRun>& listed,
                                       const std::vector<EndedRun>& present) const;
  [[nodiscard]] bool has_replaced_array(const UpstreamRun& old, const EndedRun& now) const;
  void compare_unsaved_steps(UpstreamChange& change) const;
  void adopt_arrays();
  [[nodiscard]] bool may_read(const Upstream& other) const;

  const comm::Communicator* comm_;
  std::string folder_;
  std::uint64_t store_ = 0;
  UpstreamRecord listed_;
  std::vector<EndedRun> present_;
  std::vector<UpstreamRun> read_;  ///< In this start, as are the next two.
  std::set<ArrayKey> read_arrays_;
  std::set<ArrayKey> own_arrays_;  ///< Its own loop has kept these in a finished run.
  std::atomic<std::thread::id> thread_ = std::this_thread::get_id();
  bool is_reopened_ = false;   ///< It has ended before in this process.
  bool is_on_worker_ = false;  ///< Its thread is not the first of its process.
  bool has_ended_ = false;
  bool has_swap_ = false;  ///< `find_edits` has let one pass as a run that is left out.
};

}  // namespace sbx::run
