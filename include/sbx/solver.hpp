// A solver, as `Run::solve` drives it.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "sbx/traces.hpp"

namespace sbx {

/// This rank's share of the energy after a step. sbx sums the shares without stalling the run.
struct Energy {
  double energy = 0;
  /// Work of the sources minus losses, since the last report. With it, the verdict on a solver that
  /// loses energy takes only a few steps.
  std::optional<double> net_input{};
};

/// Some counts of steps done: the multiples of `every`, unless that is 0, and those in `at`.
struct OutputSteps {
  std::int64_t every = 0;
  std::vector<std::int64_t> at{};
};

/// Give either `advance`, with its `sources`, or `step`. All ranks are called together. sbx also
/// calls the step and the energy on test states, so they must depend on nothing but the protected
/// arrays and their argument, and record nothing.
struct Solver {
  /// The amplitudes of the sources in the step after `steps_done`. They are as many in every step,
  /// and the same on every rank. A solver with no source leaves it out.
  std::function<std::vector<double>(std::int64_t steps_done)> sources{};
  /// Takes the protected arrays one step on, through the plans, with sources of these amplitudes.
  std::function<void(std::span<const double> amplitudes)> advance{};
  /// The same for a step that needs its number, from 0 to `last_step - 1`. To show that every step
  /// treats the state alike, sbx first calls each one once with no exchange.
  std::function<void(std::int64_t steps_done)> step{};
  /// This rank's share of the energy of whatever the protected arrays hold: a quadratic form of
  /// them, in any units. It may use the plans, which are then exact. Derivatives by edge modes keep
  /// the steps' modes here, with no noise.
  std::function<double()> energy{};
  Traces traces{};

  /// For output. It is called after each real step, before that step's checkpoint, and must leave
  /// the protected arrays alone. `Run::output_steps` leaves steps out.
  std::function<void(std::int64_t steps_done)> after_step{};
  /// Called once the protected items hold the state after `steps_done` steps, before any is taken
  /// from there. It is called again, with 0, if the steps so far are given up for a second pass.
  std::function<void(std::int64_t steps_done)> before_steps{};

  /// The run ends after this many steps. Default: `Options::steps`.
  std::optional<std::int64_t> last_step{};
  /// For a solver whose step yields the energy more cheaply than `energy` does, or the net input.
  /// It is called right after a step, real or not, during which `Run::wants_energy` was true.
  std::function<Energy()> report{};
  /// For a result other than the traces that every step adds to, such as an image. It is called
  /// after the steps of each pass, and gives the most that the error's energy may be, summed over
  /// the steps. A pass with more is taken again, with less noise.
  std::function<double()> bearable{};
};

}  // namespace sbx
