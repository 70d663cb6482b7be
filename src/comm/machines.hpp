#pragma once

#include <span>
#include <string>
#include <vector>

#include "comm/communicator.hpp"

namespace sbx::comm {

/// `SBX_MACHINE` if that is set, or else the host's name.
std::string machine_name();

/// A number for each rank's machine, counted from 0 in order of first rank. Collective at first.
/// This process's waits learn from it how many ranks share the cores.
std::vector<int> machine_of_each_rank(const Communicator& comm);

/// For each rank, how many cores the ranks of its machine may run on in all. Collective.
std::vector<int> cores_of_each_rank(const Communicator& comm, std::span<const int> machines);

}  // namespace sbx::comm
