// The progress line, and the events from which `sbx status` and `sbx report` show any client's run.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <functional>
#include <string>
#include <vector>

#include "checkpoint/checkpointer.hpp"
#include "record/observer.hpp"
#include "record/timesheet.hpp"

namespace sbx::run {

/// The run as rank 0 knows it at any moment, also among test steps.
struct Outlook {
  Workload work{};
  std::int64_t step = 0;               ///< With those of the passes that were given up.
  double link_s_per_byte = 0;          ///< For all ranks together. 0 if nothing crosses machines.
  std::string why_raw{};               ///< If that is `Compress::automatic`'s choice.
  bool could_go_at_round_off = false;  ///< It has an operator that would then shrink too.
  Statistics statistics{};
};

/// It never communicates, and only rank 0 prints and logs.
class Progress : public Observer {
 public:
  /// While it lives, the time counts for its phase.
  class Scope {
   public:
    Scope(Progress& progress, Phase phase);
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope();

   private:
    Progress* progress_;
    Phase outer_;
  };

  Progress(int rank, checkpoint::Checkpointer& checkpointer, const Options& options,
           std::function<Outlook()> outlook);

  void begin(std::int64_t steps_done) override;
  void after_step(const Standing& standing) override;
  void finish(const Standing& standing) override;
  /// After the last save.
  void say_where_time_went();

  [[nodiscard]] Phase phase() const { return sheet_.phase(); }
  /// That of test steps which begin now.
  [[nodiscard]] Phase phase_of_tests() const;
  /// Of this start.
  [[nodiscard]] std::int64_t test_steps() const { return sheet_.test_steps(); }
  /// For long tests that take no step.
  void go_on_testing();
  /// For these two, see `Timesheet`.
  void test_step(double real_step_s);
  void note_most_steps_left(std::int64_t steps) { sheet_.note_most_steps_left(steps); }

 private:
  using Clock = std::chrono::steady_clock;

  /// With the time up to now booked.
  Timesheet& sheet();
  void show_phase() const;
  [[nodiscard]] bool is_due(Clock::time_point last_line) const;
  void write(const std::string& line) const;
  /// Ends the stretch of steps that makes one point of the report's charts.
  void add_point(const Standing& standing);
  [[nodiscard]] std::string time_left(const Workload& work) const;
  void print(const Outlook& outlook);
  void publish();
  void log(const Outlook& outlook);

  bool speaks_;
  checkpoint::Checkpointer* checkpointer_;
  std::FILE* stream_;
  double tolerance_;
  std::int64_t budget_steps_;
  std::function<Outlook()> outlook_;

  Timesheet sheet_;
  Clock::time_point started_ = Clock::now();
  Clock::time_point booked_ = started_;
  Clock::time_point published_ = started_;
  Clock::time_point test_published_ = started_;
  Clock::time_point stepped_{};
  Clock::time_point last_step_ended_{};  ///< Unset before the first, and after test steps.
  std::vector<double> step_s_;           ///< Of this stretch.
  double timed_s_ = 0;                   ///< Of the steps since the last line.
  std::int64_t timed_steps_ = 0;
  double shown_step_s_ = 0;
  bool has_said_why_raw_ = false;
  bool has_named_round_off_ = false;
  std::vector<std::array<double, 7>> points_;
};

}  // namespace sbx::run
