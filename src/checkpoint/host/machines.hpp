#pragma once

#include <vector>

#include "checkpoint/host/environment.hpp"
#include "comm/communicator.hpp"

namespace sbx::checkpoint {

/// The job's machines on rank 0, and none elsewhere. Collective.
std::vector<Machine> gather_machines(const comm::Communicator& comm);

/// Where this rank's stores are, once those that absent machines have left in the output folder
/// have been given to the `machines`. Collective.
Roots find_roots(const comm::Communicator& comm, World& world, const std::vector<Machine>& machines,
                 const Environment& environment);

}  // namespace sbx::checkpoint
