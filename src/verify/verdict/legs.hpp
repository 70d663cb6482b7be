// The balance loads one test state after another, and reads each one's energy as it steps. Each
// such leg's readings are logged. After a pause the balance begins again from the top, and takes
// only the steps that the log lacks. See journal/checks-that-go-on.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <utility>

#include "verify/trial.hpp"
#include "verify/verdict/stored.hpp"

namespace sbx::run {

/// Every call is collective. Energies are those of the state over the amplitude.
class Legs {
 public:
  using Step = std::function<void()>;

  /// The arrays hold the state of the leg that the log has `in_arrays`. A pause may come after each
  /// period of the solver's steps.
  Legs(Trial& trial, const Findings& findings, LegLog& log, Step step)
      : trial_(&trial), findings_(&findings), log_(&log), step_(std::move(step)) {}

  /// Returns what `test` does, or nothing once `pause` has said so. `test` may be called again, and
  /// must touch the arrays only through the calls below.
  std::optional<bool> follow(const std::function<bool()>& test, std::function<bool()> pause);

  /// The leg's `name` stands for all that its first state depends on, apart from the route.
  void begin(std::uint64_t name, Step load);
  /// The state is multiplied by this before the next reading.
  void scale(double factor) { factor_ *= factor; }
  /// Takes so many exact steps. With none, the solver must give no report.
  Energy after(std::int64_t steps);
  double rough_energy() { return after(Leg::kRough).energy; }
  /// Whether some rank's share of the last energy had only the digits of a float.
  [[nodiscard]] bool is_in_float() const { return leg().readings.at(next_ - 1).is_in_float; }

 private:
  [[nodiscard]] Leg& leg() const { return log_->legs[leg_]; }
  void take(Leg::Reading& reading);

  Trial* trial_;
  const Findings* findings_;
  LegLog* log_;
  Step step_;
  std::function<bool()> pause_;
  Step load_;
  std::size_t leg_ = 0;
  std::size_t next_ = 0;  ///< Of that leg's readings.
  double factor_ = 1;
};

}  // namespace sbx::run
