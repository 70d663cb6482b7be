// Two cheap steps, whose results change if anything else that the solver reads does.
#pragma once

#include <cstdint>

#include "verify/local_steps.hpp"

namespace sbx::run {

/// Every call is collective. The step must be linear.
class SpotCheck {
 public:
  /// Takes the results that later ones are held against.
  SpotCheck(Trial& trial, const Identity& identity, const Findings& findings);

  [[nodiscard]] bool same_sources(Trial& trial) const;

  /// Of every bit that the step sends and makes of a probe.
  [[nodiscard]] std::uint64_t step_digest(Trial& trial) const;

 private:
  /// Leaves the answer in the state, and returns this rank's digest.
  std::uint64_t answer_probe(const LocalSteps& steps) const;
  void fire_sources(Trial& trial) const;

  const Identity* identity_;
  Findings findings_;
  Sketch sources_;
};

}  // namespace sbx::run
