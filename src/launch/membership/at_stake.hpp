#pragma once

#include <algorithm>
#include <cstdint>

#include "launch/membership/pulse_sample.hpp"

namespace sbx::launch {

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

}  // namespace sbx::launch
