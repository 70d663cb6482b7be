#pragma once

#include <atomic>
#include <map>
#include <string>
#include <thread>

#include "launch/os/files.hpp"

namespace sbx::launch {

/// Passes a launcher's standard error on, and picks out the exit codes that ranks on other hosts
/// state there: see `pulse::exit_line_start`.
class ErrorRelay {
 public:
  explicit ErrorRelay(std::string line_start);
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
  /// Whether a rank has said since the last call that it is working.
  bool heard_work() { return heard_work_.exchange(false); }

 private:
  void relay(const std::stop_token& stop);
  void scan(std::string_view output);

  bool stop_failed_ = false;
  bool mpi_has_failed_ = false;
  std::atomic<bool> heard_work_ = false;
  Pipe pipe_;
  std::string line_start_;
  std::string line_;
  std::map<std::string, int> codes_;  ///< The last of each rank.
  std::jthread thread_;
};

}  // namespace sbx::launch
