#pragma once

namespace sbx::launch {

/// The process between a node and the local ranks of one incarnation. It holds their PMIx server,
/// so a restart begins with a fresh one and a fault in it is only a failed incarnation. It kills
/// the ranks, and all that they started, when the node dies.
int run_shepherd();

}  // namespace sbx::launch
