#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "comm/communicator.hpp"

namespace sbx::comm {

/// `SBX_MACHINE` if that is set, or else the host's name.
std::string machine_name();

/// Digests of a rank's machine, and of that with the cores on which it may run.
using Location = std::array<std::uint64_t, 2>;
Location own_location();
/// As `machine_of_each_rank`, from those of all ranks.
std::vector<int> number_machines(std::span<const Location> all);

/// A number for each rank's machine, counted from 0 in order of first rank. Collective at first.
/// This process's waits learn from it how many ranks share the cores.
std::vector<int> machine_of_each_rank(const Communicator& comm);

/// For each rank, how many cores the ranks of its machine may run on in all. Collective.
std::vector<int> cores_of_each_rank(const Communicator& comm, std::span<const int> machines);

}  // namespace sbx::comm
