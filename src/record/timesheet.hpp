// Where a start's time has gone, and how much is left. It reads no clock. See journal/time-left.md.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

namespace sbx::run {

enum class Phase : std::uint8_t { start, checks, steps, looks, saves, audit, verdict, finish };
inline constexpr std::array kPhaseNames{"start", "checks", "steps",   "looks",
                                        "saves", "audit",  "verdict", "finish"};

inline const char* name_of(Phase phase) { return kPhaseNames[static_cast<std::size_t>(phase)]; }

/// What a pass is expected to take in all.
struct Workload {
  std::int64_t steps_done = 0;
  std::int64_t last_step = 0;
  double check_steps = 0;
  bool is_lossy = false;  ///< Only then has it looks, an audit and a verdict.
  bool has_audit = false;
  bool has_verdict = false;
  bool has_twin = false;  ///< Or another verdict that is as long as the run.
  double last_save_s = 0;
};

class Timesheet {
 public:
  /// Books time to the present phase.
  void pass(double seconds);
  /// Returns the phase that it interrupts.
  Phase enter(Phase phase);
  void return_to(Phase phase) { phase_ = phase; }

  void count_step();
  /// `real_step_s` is what that test step suggests for a real one.
  void count_test_step(double real_step_s);
  /// Of the audit or the verdict that is under way.
  void note_most_steps_left(std::int64_t steps) { most_steps_left_ = steps; }

  [[nodiscard]] Phase phase() const { return phase_; }
  [[nodiscard]] double seconds(Phase phase) const { return of(phase).seconds; }
  [[nodiscard]] std::int64_t test_steps() const { return test_steps_; }
  [[nodiscard]] bool has_stepped() const { return steps_ > 0; }
  /// Until then, `seconds_left` goes by test steps alone.
  [[nodiscard]] bool has_timed_steps() const { return steps_ > 1; }
  /// Nothing before any step, and for a loop that has passed its last.
  [[nodiscard]] std::optional<double> seconds_left(const Workload& work) const;
  /// The part of that which proves a lossy run's bound, if it is a large part.
  [[nodiscard]] std::optional<double> seconds_of_costly_proof(const Workload& work) const;

 private:
  struct Account {
    double seconds = 0;
    double test_steps = 0;
    double visits = 0;
  };

  Account& of(Phase phase) { return accounts_[static_cast<std::size_t>(phase)]; }
  [[nodiscard]] const Account& of(Phase phase) const {
    return accounts_[static_cast<std::size_t>(phase)];
  }
  [[nodiscard]] double step_s() const;
  /// Of a test step with its copies of the state and its energies, as in a look.
  [[nodiscard]] double dear_step_s() const;
  /// What is left of a phase that was expected to take `steps` of `each_s`.
  [[nodiscard]] double rest_of(Phase phase, double steps, double each_s) const;

  std::array<Account, kPhaseNames.size()> accounts_{};
  Phase phase_ = Phase::start;
  Account visit_;  ///< Since the last `enter`.
  std::optional<double> most_steps_left_;
  std::int64_t steps_ = 0;
  std::int64_t test_steps_ = 0;
  double counted_s_ = 0;  ///< Of the steps' account, at the last step.
  double recent_step_s_ = 0;
  double suggested_s_ = 0;  ///< Summed over the test steps.
};

}  // namespace sbx::run
