// A claim would end a job that is running elsewhere with this output folder, so a start that is
// sure to be refused makes none.
#pragma once

#include "checkpoint/protocol/fence.hpp"

namespace sbx::checkpoint {

/// What there is to claim. Throws if its names and manifests show that nothing can be restored.
Task<StoresFound> look_for_a_start(Cluster& cluster);

Error nothing_to_read(const Cluster& cluster, const SetId& best, const std::string& disk_failure);

}  // namespace sbx::checkpoint
