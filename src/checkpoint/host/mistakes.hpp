// Mistakes of a client that a later restore would turn into a wrong answer.
#pragma once

#include <string>
#include <vector>

#include "checkpoint/protocol/participant.hpp"
#include "comm/communicator.hpp"

namespace sbx::checkpoint {

/// Collective. Refuses ranks whose items differ in name, kind, type or grid, since a manifest has
/// one list for all pieces. Returns them in the order of rank 0.
std::vector<Item> require_same_items(const comm::Communicator& comm, const std::vector<Item>& mine);
/// The same check, which may be deferred.
void require_same_items_soon(const comm::Communicator& comm, const std::vector<Item>& mine);

/// Collective, on lists in one order, and its end may be deferred. Refuses arrays of which two
/// ranks hold the same node: on other ranks, or in an export, either value could come back.
void require_no_overlap(const comm::Communicator& comm, const Wants& wants);

/// Notes that a run of this process uses `roots`. If it would resume an earlier one that it cannot
/// be told from, as in a loop over shots, returns why it must not.
std::string note_use(const Roots& roots);

}  // namespace sbx::checkpoint
