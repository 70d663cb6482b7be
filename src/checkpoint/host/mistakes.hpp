// Mistakes of a client that a later restore would turn into a wrong answer.
#pragma once

#include <string>

#include "checkpoint/protocol/participant.hpp"
#include "comm/communicator.hpp"

namespace sbx::checkpoint {

/// Collective. Refuses arrays of which two ranks hold the same node: on other ranks, or in an
/// export, either value could come back.
void require_no_overlap(const comm::Communicator& comm, const Wants& wants);

/// Notes that a run of this process uses `roots`. If it would resume an earlier one that it cannot
/// be told from, as in a loop over shots, returns why it must not.
std::string note_use(const Roots& roots);

}  // namespace sbx::checkpoint
