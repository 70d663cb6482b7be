// What follows a run's real steps without being part of them: traces and the progress line.
// Every call is made on all ranks at the same point, in `Run::solve` and in a client's loop.
#pragma once

#include <cmath>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <variant>
#include <vector>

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
  double round_off = 0;     ///< What a step's rounding was measured to add, at the peak energy.
  Statistics statistics{};
};

/// The solver while the checks have parked its real state, so that the arrays hold a pure error.
struct ErrorProbe {
  struct Part {
    std::variant<std::span<float>, std::span<double>> values;
    Index3 grid{};
    Box box{};
  };
  /// Where the protected arrays are now.
  std::function<std::vector<Part>()> parts;
  std::int64_t last_step = 0;
  std::int64_t run_steps = 0;
  /// Takes them through that step, or a typical one. They are so loud that no source counts. A
  /// `rough` step takes far fewer bytes, and its exchanges may be off by a percent.
  std::function<void(std::optional<std::int64_t> steps_done, bool rough)> step;
  /// Their energy, over all ranks.
  std::function<double()> energy;
  /// Leaves in them what one step's exchanges add, as loud as shaping makes that. Returns the error
  /// energy that the ledger would book for it.
  std::function<double()> kick;
  /// Whether exchanges make more noise than they are charged for, since later steps cancel it.
  std::function<bool()> shapes;
  std::function<void()> stop_shaping;
};

class Observer {
 public:
  Observer() = default;
  Observer(const Observer&) = delete;
  Observer& operator=(const Observer&) = delete;
  virtual ~Observer() = default;

  /// After the restore, and with 0 when a second pass begins.
  virtual void begin(std::int64_t /*steps_done*/) {}

  /// Whether it has yet to hear noise. If so, a run that has or will have any must call the next
  /// two. So must one that prices its noise anew.
  [[nodiscard]] virtual bool wants_noise() const { return false; }
  /// After each step of the experiment that follows exchange noise, with the error energy that the
  /// ledger would have booked for that noise. The arrays are left alone.
  virtual void hear_noise(const ErrorProbe& /*probe*/, std::int64_t /*age*/,
                          double /*error_energy*/) {}
  /// After the last of those. The arrays are overwritten, and a few more steps taken.
  virtual void study_noise(const ErrorProbe& /*probe*/) {}

  /// Before that step's checkpoint.
  virtual void after_step(const Standing& /*standing*/) {}
  /// Asked after `begin`, `study_noise` and each `after_step`. See `Run::limit_error`.
  [[nodiscard]] virtual double error_ceiling() const { return HUGE_VAL; }
  /// Asked after the last step, with the exact books. See `Run::audit`.
  [[nodiscard]] virtual double bearable_exposure(const Standing& /*standing*/) { return HUGE_VAL; }
  /// With the exact books, before the final state is saved.
  virtual void finish(const Standing& /*standing*/) {}
};

}  // namespace sbx::run
