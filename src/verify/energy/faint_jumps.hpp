// Finds the jumps that are too small for `JumpTest` in a run with no replays. A flipped bit moves
// the energy once, and what a solver leaves out of its net input goes on. It does no I/O. See
// journal/damage-does-not-repeat.md.
#pragma once

#include <optional>

#include "verify/energy/jumps.hpp"

namespace sbx::run {

class FaintJumps {
 public:
  /// The least jump, as a share of the peak. An error of 1e-3 has that energy.
  static constexpr double kLeastShare = 1e-6;

  /// Takes a reading's change, whose limit has no floor, and the solver's rates before it. Only a
  /// change that `may_be_jump` can be returned, two readings late.
  [[nodiscard]] std::optional<Jump> hold(Jump change, const JumpMemory& before, bool may_be_jump);
  /// Decides at once, before a save or the end.
  [[nodiscard]] std::optional<Jump> end();

 private:
  std::optional<Jump> doubt_;
  int later_readings_ = 0;
  double later_imbalance_ = 0;  ///< The sum of those readings'.
  double pace_ = 0;             ///< The last one's, over as many steps as the doubt has.
};

}  // namespace sbx::run
