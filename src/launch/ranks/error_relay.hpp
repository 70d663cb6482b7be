#pragma once

#include <atomic>
#include <map>
#include <set>
#include <string>
#include <thread>

#include "launch/os/files.hpp"
#include "launch/ranks/job_notes.hpp"

namespace sbx::launch {

/// Passes a launcher's standard error on, and picks out the exit codes that ranks on other hosts
/// state there: see `pulse::exit_line_start`.
class ErrorRelay {
 public:
  /// It adds to `notes` from a thread of its own, until `finish`.
  ErrorRelay(std::string line_start, JobNotes& notes);
  ErrorRelay(const ErrorRelay&) = delete;
  ErrorRelay& operator=(const ErrorRelay&) = delete;
  ~ErrorRelay() { finish(); }

  /// For the launcher to write to.
  [[nodiscard]] int input() const { return pipe_.write_end.get(); }
  /// Passes on what is left. Returns the weightiest of the ranks' last codes, or 0.
  int finish();
  /// After that: see `pulse::stop_failed`.
  [[nodiscard]] bool stop_failed() const { return stop_failed_; }
  /// After that too: see `tells_of_mpi_error`.
  [[nodiscard]] bool mpi_has_failed() const { return mpi_has_failed_; }
  /// And these two. Whether `pulse::kRankBegan`, or a word of its kind, stands on other hosts.
  [[nodiscard]] bool has_word(const char* word) const { return words_.contains(word); }
  /// See `PulseReader::Failure::unseen`.
  [[nodiscard]] bool has_unseen_end() const { return outside_mpi_ > 0; }
  /// Whether a Run whose first rank is on another host is open, on some of the job's ranks.
  [[nodiscard]] bool has_open_team() const { return open_teams_ > 0; }
  /// See `pulse::team_has_stopped`.
  [[nodiscard]] bool awaits_test() const { return awaits_test_ && !has_passed_test_; }
  [[nodiscard]] bool has_passed_test() const { return has_passed_test_; }
  /// These two are of other hosts.
  [[nodiscard]] bool has_ranks() const { return has_ranks_; }
  [[nodiscard]] bool has_store_to_test() const { return has_store_to_test_; }
  /// Whether a rank has said since the last call that it is working.
  bool heard_work() { return heard_work_.exchange(false); }
  /// The same outside a Run.
  bool heard_work_outside() { return heard_work_outside_.exchange(false); }

 private:
  void relay(const std::stop_token& stop);
  /// Returns what is for the user.
  std::string scan(std::string_view output);
  /// Returns whether the line is for the supervisor alone.
  bool take(const std::string& line);

  bool stop_failed_ = false;
  bool mpi_has_failed_ = false;
  std::atomic<bool> heard_work_ = false;
  std::atomic<bool> heard_work_outside_ = false;
  std::set<std::string_view> words_;
  int outside_mpi_ = 0;
  std::atomic<int> open_teams_ = 0;
  std::atomic<bool> awaits_test_ = false;
  std::atomic<bool> has_passed_test_ = false;
  std::atomic<bool> has_ranks_ = false;
  std::atomic<bool> has_store_to_test_ = false;
  Pipe pipe_;
  std::string line_start_;
  JobNotes& notes_;
  std::string line_;
  std::map<std::string, int> codes_;  ///< The last of each rank.
  std::jthread thread_;
};

}  // namespace sbx::launch
