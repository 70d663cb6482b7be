// The checks on a solver, for a client that runs its own loop. `Run::solve` needs none of this.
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
  /// With no `last_step`, only the steps before this one are sampled, and any that the run has
  /// taken.
  std::int64_t steps = 64;
  /// The step at which your loop ends. Steps are then sampled from the whole run.
  std::optional<std::int64_t> last_step{};
};

struct Calibration {
  /// For each plan, the error energy that noise of variance 1 in every value of one use would add.
  /// It is 0 for a plan that is exact.
  std::vector<double> sensitivities;
  /// The factor by which an error's energy grew over the last half of the test.
  double growth = 1;
  /// False if a check failed. The run is then exact, and `Statistics::why_exact` says why.
  bool model_holds = true;
};

}  // namespace sbx
