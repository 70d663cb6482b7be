#pragma once

#include <string>
#include <vector>

#include "launch/membership/at_stake.hpp"
#include "launch/membership/settings.hpp"

namespace sbx::launch {

/// Runs a launcher such as mpirun, and runs it again after a failure or a stall. It sees the pulses
/// of the ranks on this host, which is enough: in lockstep with the rest, they stall when any does.
/// `at_stake` is by what earlier jobs have left in the store. If it `needs_sign`, a start in which
/// no process has loaded libsbx has failed. Returns the exit code.
int supervise(const std::vector<std::string>& command, const RetryLimits& limits, AtStake at_stake,
              bool needs_sign);

}  // namespace sbx::launch
