// The progress line, and the events from which `sbx report` draws any client's run.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <string>
#include <string_view>
#include <vector>

#include "checkpoint/checkpointer.hpp"
#include "run/observer.hpp"

namespace sbx::run {

/// For rank 0 alone. It never communicates.
class Progress : public Observer {
 public:
  Progress(checkpoint::Checkpointer& checkpointer, const Options& options);

  void begin(std::int64_t steps_done) override;
  void after_step(const Standing& standing) override;
  void finish(const Standing& standing) override;
  /// `expected` is 0 if it is not known.
  void test_step(std::string_view phase, std::int64_t taken, std::int64_t expected);

 private:
  using Clock = std::chrono::steady_clock;

  [[nodiscard]] bool is_due(Clock::time_point last_line) const;
  void write(const std::string& line) const;
  /// Ends the stretch of steps that makes one point of the report's charts.
  void add_point(const Standing& standing);
  void print(const Standing& standing) const;
  void publish(const Standing& standing);

  checkpoint::Checkpointer* checkpointer_;
  std::FILE* stream_;
  double tolerance_;
  std::int64_t budget_steps_;

  Clock::time_point started_ = Clock::now();
  Clock::time_point published_ = started_;
  Clock::time_point test_published_ = started_;
  Clock::time_point last_step_ended_{};  ///< Unset before the first, and after test steps.
  std::vector<double> step_s_;           ///< Of this stretch.
  double timed_s_ = 0;                   ///< Of the steps since the last line.
  std::int64_t timed_steps_ = 0;
  std::vector<std::array<double, 7>> points_;
};

}  // namespace sbx::run
