// Gives every machine the same work, of a step's kind: transforms of lines, and an update of arrays
// that fit no core's cache.
#pragma once

#include <span>
#include <vector>

#include "comm/communicator.hpp"

namespace sbx::seating {

/// What each machine should take for a cell in a lossy step, in seconds. Collective.
std::vector<double> test_speeds(const comm::Communicator& comm,
                                std::span<const int> machine_of_rank, double seconds);

/// Each machine's lasting value, from `rounds` of them for each. It is drawn towards the others' by
/// as much as chance could explain.
std::vector<double> lasting_values(std::span<const double> values, std::size_t rounds);

}  // namespace sbx::seating
