#pragma once

#include <vector>

#include "checkpoint/host/environment.hpp"
#include "checkpoint/protocol/calls.hpp"
#include "comm/communicator.hpp"

namespace sbx::checkpoint {

struct JobMachines {
  std::vector<Machine> machines;  ///< Only on rank 0.
  std::int64_t machine_count = 0;
  std::shared_ptr<const CallTree> tree;
  /// This rank's stores, once those that absent machines have left in the output folder have been
  /// given to others.
  Roots roots;
};

/// Collective.
JobMachines find_machines(const comm::Communicator& comm, World& world,
                          const Environment& environment);

}  // namespace sbx::checkpoint
