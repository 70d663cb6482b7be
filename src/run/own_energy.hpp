// What a run at `Compress::round_off` does with its solver's energy. It takes no test steps, so it
// knows nothing of that but its values on real states. See journal/round-off.md.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <utility>

#include "budget/cadence.hpp"
#include "comm/communicator.hpp"
#include "exchange/exchanger.hpp"
#include "verify/energy/faint_jumps.hpp"
#include "verify/energy/jumps.hpp"
#include "verify/energy/memory.hpp"

namespace sbx::run {

class OwnEnergy {
 public:
  /// As a share of the highest energy so far. A smaller one is faint.
  static constexpr double kLeastJumpWithNetInput = 1e-3;
  /// Which faint jumps count, if there is a net input.
  enum class Faint : std::uint8_t { none, rises, all };

  /// `share` is the solver's. A solver that `tells_sources` calls `note_sources` in each step.
  OwnEnergy(const comm::Communicator& comm, exchange::Exchanger& exchanger,
            std::function<double()> share, bool tells_sources);

  /// This rank's part of the present state's energy. Collective.
  double share();

  // The watch for flipped bits. With no net input it can judge only steps with silent sources.

  void note_sources(std::int64_t steps_done, std::span<const double> amplitudes);
  /// Whether to read the energy after this step. One that exchanges data is read seldom, but for
  /// saves.
  [[nodiscard]] bool is_due(std::int64_t step, const JumpTest& test) const;
  /// Whether the energy rises ever faster by itself, so that readings are due more often.
  [[nodiscard]] bool is_running_away() const { return course_.gap < budget::Cadence::kLongestGap; }
  /// Holds a reading to those before. With no replay to clear the solver, only a large jump counts
  /// at once.
  [[nodiscard]] std::optional<Jump> hold(EnergyReading reading, JumpTest& test, Faint faint);
  /// Before a save or the end: a faint jump that has waited for more readings.
  [[nodiscard]] std::optional<Jump> end() { return faint_jumps_.end(); }

  [[nodiscard]] const Course& course() const { return course_; }
  /// At a restart, or with a new one for a pass.
  void follow(Course course) {
    course_ = std::move(course);
    faint_jumps_ = {};
  }

 private:
  void follow_rise(const EnergyReading& reading, const JumpMemory& before);

  const comm::Communicator* comm_;
  exchange::Exchanger* exchanger_;
  std::function<double()> share_;
  bool tells_sources_;
  std::optional<bool> exchanges_;  ///< Known after the first call.
  Course course_;
  FaintJumps faint_jumps_;
};

}  // namespace sbx::run
