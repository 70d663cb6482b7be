#pragma once

#include <string>
#include <vector>

#include "launch/membership/settings.hpp"
#include "launch/ranks/pulse_reader.hpp"

namespace sbx::launch {

/// Of its own store, and those that it is given.
using KindsOfRuns = std::function<base::StoredKinds(std::set<std::filesystem::path>)>;

/// Runs a launcher such as mpirun, and runs it again after a failure or a stall. It sees the pulses
/// of the ranks on this host, which is enough: in lockstep with the rest, they stall when any does.
/// It calls `test_stores` before a 75, unless the ranks have made that test. If it `needs_sign`, a
/// start in which no process has loaded libsbx has failed. Returns the exit code.
int supervise(const std::vector<std::string>& command, const RetryLimits& limits,
              const TestStores& test_stores, const KindsOfRuns& kinds_of_runs, bool needs_sign);

}  // namespace sbx::launch
