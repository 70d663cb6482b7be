// What follows a run's real steps without being part of them: traces, the progress line, the
// report's data. Every call is made on all ranks together, in `Run::solve` and in a client's loop.
#pragma once

#include <cmath>
#include <cstdint>
#include <optional>

#include "sbx/run.hpp"

namespace sbx::run {

/// The run after a real step. The same on every rank, and a few steps old but for `steps_done`.
struct Standing {
  std::int64_t steps_done = 0;
  std::int64_t last_step = 0;
  double energy = 0;
  double peak_energy = 0;
  double error_energy = 0;  ///< What the ledger has booked.
  double exposure = 0;      ///< That, summed over the steps.
  Statistics statistics{};
};

class Observer {
 public:
  Observer() = default;
  Observer(const Observer&) = delete;
  Observer& operator=(const Observer&) = delete;
  virtual ~Observer() = default;

  /// After the restore and the checks, and with 0 when a second pass begins.
  virtual void begin(std::int64_t /*steps_done*/) {}
  /// Before that step's checkpoint.
  virtual void after_step(const Standing& /*standing*/) {}
  /// Asked after `begin` and each `after_step`. See `Run::limit_error`.
  [[nodiscard]] virtual double error_ceiling() const { return HUGE_VAL; }
  /// Asked after the last step. See `Run::audit`.
  [[nodiscard]] virtual double bearable_exposure() { return HUGE_VAL; }
  /// Once the final state is saved.
  virtual void finish(const Standing& /*standing*/) {}
};

}  // namespace sbx::run
