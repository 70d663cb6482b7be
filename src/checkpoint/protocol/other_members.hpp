#pragma once

#include "checkpoint/protocol/fence.hpp"

namespace sbx::checkpoint {

/// Brings what the furthest checkpoint in `seen` lacks from the members that have no rank of this
/// run, and from the nodes' rescued copies. In a visit, only the stores that hold that run take
/// any. Returns whether a file came. If it fails, the start goes on with what it has.
Task<bool> fetch_from_members(Cluster& cluster, const StoresFound& seen,
                              std::optional<SetId> visited);

}  // namespace sbx::checkpoint
