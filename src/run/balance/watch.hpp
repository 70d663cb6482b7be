// What a run holds in order to watch its energy. src/run/going_back.cpp acts on it.
#pragma once

#include <cstdint>
#include <optional>

#include "run/balance/jumps.hpp"
#include "run/balance/readings.hpp"
#include "run/balance/setbacks.hpp"

namespace sbx::run {

struct EnergyWatch {
  EnergyWatch(const comm::Communicator& comm, const CheckpointOptions& options)
      : readings(comm), notes(comm, options) {}

  EnergyReadings readings;
  JumpTest test;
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
