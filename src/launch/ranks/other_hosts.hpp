// A supervisor can test only its own host's stores for exit code 75. See
// journal/one-test-for-75.md.
#pragma once

#include <filesystem>

#include "launch/ranks/error_relay.hpp"
#include "launch/ranks/pulse_reader.hpp"

namespace sbx::launch {

/// What is known of the rest, over all starts of a job.
class OtherHosts {
 public:
  void hear(const ErrorRelay& errors, const PulseReader& pulses, pid_t command);
  /// Counts the ranks on this host with that pulse folder. They need not have loaded libsbx.
  void count_own_ranks(const std::filesystem::path& folder);
  /// The stores of ranks that have said nothing yet may then have one too.
  void note_archive_here() { has_archive_here_ = true; }

  /// Whether 75 needs the ranks' own test.
  [[nodiscard]] bool need_test() const {
    return has_archive_there_ || (has_archive_here_ && !has_every_rank_);
  }
  [[nodiscard]] bool have_ranks() const { return has_others_; }
  /// Whether a store there has a run with no archive.
  [[nodiscard]] bool have_unnamed_run() const { return has_unnamed_there_; }
  [[nodiscard]] bool have_named_archives() const { return have_named_; }
  /// It would not with no rank here, or only such as can show it no page.
  [[nodiscard]] bool would_see_run() const {
    return has_own_ranks_ || can_hand_over_ || !has_others_;
  }
  /// Whether a stop can wait for a Run to make the test.
  [[nodiscard]] bool await_run() const { return need_test() && would_see_run(); }
  /// Whether it does so now, since none is open.
  [[nodiscard]] bool hold_stop(const PulseSample& sample, const ErrorRelay& errors) const {
    return await_run() && sample.unstopped.empty() && !sample.stopped && !errors.has_open_team();
  }

 private:
  bool has_archive_here_ = false;
  bool has_archive_there_ = false;
  bool has_unnamed_there_ = false;
  bool have_named_ = false;
  bool has_own_ranks_ = false;  ///< They reach the folder.
  bool can_hand_over_ = false;  ///< Some rank here can reach the socket for pages.
  bool has_every_rank_ = false;
  bool has_others_ = false;
};

}  // namespace sbx::launch
