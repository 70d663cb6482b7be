// For a loop on `Run::end_step`, which is exact. `Run::solve` and `Run::step` need none of this.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

namespace sbx {

/// The callbacks are those of `Solver`. They are called only within `Run::calibrate`.
struct Experiment {
  std::function<void(std::int64_t steps_done)> step;
  std::function<double()> energy;
  std::int64_t steps = 64;  ///< Not used.
  /// The step at which your loop ends. Without it, sbx tests only steps that the store holds, and
  /// resuming takes a fingerprint.
  std::optional<std::int64_t> last_step{};
};

/// An exact loop adds no error, so these always have their first values.
struct Calibration {
  std::vector<double> sensitivities;  ///< A 0 for each plan.
  double growth = 1;
  bool model_holds = true;
};

}  // namespace sbx
