// Checks many real steps by one. If each made x' = A x + s a, the mean of their results is the step
// of their mean state and mean amplitudes. What is left over is the sum of the errors that came in,
// whatever they did to the energy. See journal/sum-of-steps.md.
#pragma once

#include <cstdint>
#include <variant>
#include <vector>

#include "verify/energy/jumps.hpp"
#include "verify/trial.hpp"

namespace sbx::run {

/// It takes the memory of one state. Unless the solver is an `advance` that is linear in its
/// sources, the check also takes each step that may fire one again, from rest.
class StepSum {
 public:
  /// The arrays hold the real state after `steps_done`.
  StepSum(const Subject& subject, std::int64_t steps_done);

  /// Before each real step, whose noise may have the energy `allowance`. Not collective.
  void add(std::span<const double> amplitudes, double allowance, const Findings& findings);

  /// The energy of the summed errors, as the `imbalance`, and the most that the run's own can have
  /// if its `budget` holds. It uses the sum up. Collective.
  [[nodiscard]] Jump check(Trial& trial, const Identity& identity, const Findings& findings,
                           double budget);
  [[nodiscard]] bool is_empty() const { return steps_ == 0; }
  /// The energy by which the real state differs from what exact steps make of the first.
  /// Collective.
  [[nodiscard]] double error_by_replay(Trial& trial, const Identity& identity,
                                       const Findings& findings) const;

 private:
  void note_terms(const Findings& findings);
  void subtract_state(double factor);
  void subtract_later_sources(Trial& trial, const Identity& identity, const Findings& findings);

  State* state_;
  StateCopy first_;
  std::int64_t first_step_;
  std::int64_t steps_ = 0;
  std::vector<std::variant<std::vector<float>, std::vector<double>>> sums_;
  std::vector<double> amplitudes_;
  /// Shaped noise has so many times its charge: in a long sum, and in the steps at either end.
  double summed_gain_ = 1;
  double end_gain_ = 1;
  double allowances_ = 0;
  double highest_allowance_ = 0;
  double round_off_ = 0;  ///< The highest of one step and one addition.
};

}  // namespace sbx::run
