// Two cheap steps, whose results change if anything else that the solver reads does.
#pragma once

#include <cstdint>

#include "run/checks/local_steps.hpp"

namespace sbx::run {

/// Every call is collective. The step must be linear.
class SpotCheck {
 public:
  /// Takes the results that later ones are held against.
  SpotCheck(Trial& trial, const Identity& identity, const Findings& findings);

  [[nodiscard]] bool same_sources(Trial& trial) const;

  /// Of every bit that the step makes of a probe, and that the receivers then read.
  [[nodiscard]] std::uint64_t step_digest() const { return step_digest_; }
  [[nodiscard]] std::uint64_t receivers_digest() const { return receivers_digest_; }

 private:
  [[nodiscard]] LocalSteps local_steps(Trial& trial) const;
  /// Leaves the answer in the state, and returns this rank's digest.
  std::uint64_t answer_probe(Trial& trial) const;
  Sketch fire_sources(Trial& trial) const;

  const Identity* identity_;
  Findings findings_;
  std::size_t most_local_exchanges_ = 0;
  Sketch sources_;
  std::uint64_t step_digest_ = 0;
  std::uint64_t receivers_digest_ = 0;
};

}  // namespace sbx::run
