// In an absorbing box the waves leave, and some of the noise stays. What spoils a faded field is
// therefore the noise from when it was loud, so the run must know beforehand how far it may fade.
#pragma once

#include <cstdint>
#include <tuple>

namespace sbx::budget {

/// What the checks have measured.
struct Losses {
  /// The share of its energy that noise all over the box loses in a step, once that which began in
  /// the absorbers is gone. 0 if the box has none at its walls.
  double wall_rate = 0;
  /// The longest stretch of the run in which no source is loud.
  std::int64_t quiet_steps = 0;

  static auto fields(auto& s) { return std::tie(s.wall_rate, s.quiet_steps); }
};

/// The energies are shares of the peak.
struct Fading {
  double floor = 1;   ///< The tolerance follows the energy down to this.
  double lowest = 1;  ///< How far the field may fall before today's noise has left.
  /// The noise of so many steps is there at once.
  double lifetime_steps = 1;
  /// The waves of a source stay for so many.
  double dwell_steps = 1;
  std::int64_t last_step = 0;
  std::int64_t quiet_steps = 0;  ///< See `Losses`.
};

Fading forecast(const Losses& losses, std::int64_t steps, double floor);

/// Follows the run's own energy, which shows what the checks cannot: that the field is held in slow
/// rock, and leaves far later than the forecast feared.
class Decline {
 public:
  void note(std::int64_t step, double energy);
  /// The least energy to expect up to `last_step`. It is 0 until the decline can be trusted.
  [[nodiscard]] double lowest(std::int64_t last_step, std::int64_t quiet_steps) const;

 private:
  struct Reading {
    std::int64_t step = 0;
    double energy = 0;
  };

  [[nodiscard]] double extrapolated(std::int64_t last_step) const;

  Reading crest_;  ///< The last that was no lower than the one before it.
  Reading previous_;
  Reading latest_;
  /// Of the longest decline that a source has ended: its steps, and what such a pause may leave.
  Reading pause_;
};

}  // namespace sbx::budget
