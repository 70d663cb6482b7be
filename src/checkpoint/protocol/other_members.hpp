#pragma once

#include "checkpoint/protocol/fence.hpp"

namespace sbx::checkpoint {

/// Shares out among these keepers the fetching of the pieces that are not `present`.
Task<Fetched> deal_fetch(const Cluster& cluster, request::Fetch fetch, std::vector<int> takers,
                         const std::set<PieceId>& present);

/// Brings what the furthest checkpoint in `seen` lacks from the members that have no rank of this
/// run, and from the nodes' rescued copies. In a visit, only the stores that hold that run take
/// any. Returns whether a file came. If it fails, the start goes on with what it has.
Task<bool> fetch_from_members(Cluster& cluster, const StoresFound& seen,
                              std::optional<SetId> visited);

/// After the claim: takes in the nodes' copies, if the start would otherwise wait to make them
/// again.
Task<> take_rescued_copies(Cluster& cluster, StoresFound& found);

}  // namespace sbx::checkpoint
