#pragma once

#include <string>
#include <vector>

#include "launch/membership/settings.hpp"
#include "launch/ranks/pulse_reader.hpp"

namespace sbx::launch {

/// Runs a launcher such as mpirun, and runs it again after a failure or a stall. It sees the pulses
/// of the ranks on this host, which is enough: in lockstep with the rest, they stall when any does.
/// It calls `test_stores` before a 75, unless the ranks have made that test. If it `needs_sign`, a
/// start in which no process has loaded libsbx has failed. `has_archive` tells whether a run in its
/// own store has one. Returns the exit code.
int supervise(const std::vector<std::string>& command, const RetryLimits& limits,
              const TestStores& test_stores, const std::function<bool()>& has_archive,
              bool needs_sign);

}  // namespace sbx::launch
