// One experiment, which the store fixes, and which every later start repeats. So do the saves and
// the end of a lossy run. Equal bits settle it. Otherwise each tile and each receiver may differ by
// its own round-off, and by what would be harmless. See journal/one-experiment.md.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "record/findings.hpp"
#include "verify/marks.hpp"
#include "verify/trial.hpp"

namespace sbx::run {

/// Every call is collective.
class SolverSignature {
 public:
  /// Takes the experiment for the first time. Only one that is `for_a_store` has the receivers.
  SolverSignature(Trial& trial, Recipe recipe, std::vector<double> sizes, bool for_a_store);
  /// That which the store has.
  SolverSignature(const Subject& subject, Recipe recipe, std::vector<double> sizes);

  /// Returns the recipe with the results that the record must hold.
  [[nodiscard]] Recipe keep(checkpoint::Checkpointer& checkpointer);

  /// What differs in the step or the receivers, or nothing. If `known` has a
  /// layout, that must be the present one. Its bits then spare the step by whole blocks.
  [[nodiscard]] std::string compare(Trial& trial, const RouteBits& known);
  /// The same for the step alone.
  [[nodiscard]] std::string compare_step(Trial& trial, const RouteBits& known = {});
  /// This rank's share of `RouteBits::step`, of which the exclusive or is the whole. It is 0 if the
  /// step has no other route.
  [[nodiscard]] std::uint64_t share_of_route_bits(Trial& trial) const;
  /// Whether the last comparison needed no such step.
  [[nodiscard]] bool was_known_by_route() const { return was_known_by_route_; }
  /// Right after a comparison has found no difference. It is empty if the step has no other route.
  [[nodiscard]] RouteBits take_route_bits(Trial& trial, std::uint64_t layout) const;

  /// Of what the step makes of a probe in real exchanges, and what the receivers then read.
  [[nodiscard]] std::uint64_t step_key() const;
  [[nodiscard]] std::uint64_t receiver_bits() const { return recipe_.receiver_bits; }

  /// Whether all marks of the step are. Collective.
  [[nodiscard]] bool is_finite(const Subject& subject);

 private:
  void take_certified_marks(Trial& trial);
  std::string compare_answers(Trial& trial, bool with_receivers, const RouteBits& known);

  Recipe recipe_;
  std::vector<double> sizes_;
  Marks answers_;
  Marks receivers_;
  std::uint64_t step_bits_ = 0;  ///< The last that were found to be the same step's.
  bool was_known_by_route_ = false;
  bool has_same_receivers_ = true;  ///< By the last comparison.
};

}  // namespace sbx::run
