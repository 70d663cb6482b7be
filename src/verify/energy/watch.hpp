// What a run holds in order to watch its energy. src/run/rollback.cpp acts on it.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "verify/energy/jumps.hpp"
#include "verify/energy/readings.hpp"
#include "verify/energy/setbacks.hpp"
#include "verify/energy/step_sum.hpp"

namespace sbx::run {

/// Jumps that may be only the noise that a lossy step's report has in it.
struct Doubt {
  std::vector<Jump> jumps;
  Foreseen foreseen;  ///< By the readings before the first, for the step of the last reading.
  bool has_gap = false;
};

struct EnergyWatch {
  EnergyWatch(const comm::Communicator& comm, const CheckpointOptions& options)
      : readings(comm), notes(comm, options) {}

  EnergyReadings readings;
  JumpTest test;
  /// It lasts until a reading of the present step, which the next one at the latest gives.
  std::optional<Doubt> doubt;
  /// Of the steps since the last cut, while sources fire whose work no report has.
  std::optional<StepSum> sum;
  std::int64_t sources_known_until = 0;  ///< Up to that step, `sum` is begun or left as it is.
  SetbackNotes notes;
  /// Damage that no checkpoint is free of, so that only a second pass goes back far enough.
  std::optional<Setback> damage;
  /// A jump that came right after the restored checkpoint, until the first reading has shown that
  /// this is free of it. A step may work out its report before the damage is done.
  std::optional<Setback> suspect;
  double saved_energy = 0;
  std::int64_t test_steps = 0;      ///< Those before the last real step.
  std::int64_t replayed_steps = 0;  ///< In this pass and start.
};

}  // namespace sbx::run
