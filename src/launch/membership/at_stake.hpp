#pragma once

#include <algorithm>
#include <csignal>
#include <cstdint>

#include "launch/membership/pulse_sample.hpp"

namespace sbx::launch {

/// Whether the exit code is that of a process that SIGTERM or SIGUSR1 has killed.
inline bool died_of_a_stop(int exit_code) {
  return exit_code == 128 + SIGTERM || exit_code == 128 + SIGUSR1;
}

/// What an archive may lack. Exit code 75 lets the user wipe the machines' disks, so this decides
/// what a launcher does if a stop was asked for and the ranks end without their own 75.
enum class AtStake : std::uint8_t {
  nothing,     ///< It gives 75.
  steps,       ///< None was saved, so the stop has failed.
  checkpoint,  ///< It starts the ranks again, for them to archive it and stop.
};

[[nodiscard]] inline AtStake at_stake(AtStake before, const PulseSample& sample) {
  if (!sample.has_archive || !sample.arriving.empty()) return before;
  const Position& position = sample.position;
  if (position.complete && !sample.in_run && !sample.ending) return AtStake::nothing;
  if (position.saved_step > 0) return AtStake::checkpoint;
  return position.step > 0 ? std::max(before, AtStake::steps) : before;
}

/// Whether a stop must wait for the ranks to make their Run.
[[nodiscard]] inline bool awaits_run(AtStake at_stake, const PulseSample& sample) {
  return at_stake == AtStake::checkpoint && (sample.position.runs == 0 || !sample.arriving.empty());
}

}  // namespace sbx::launch
