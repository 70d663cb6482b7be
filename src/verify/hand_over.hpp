#pragma once

#include <cstddef>
#include <map>
#include <vector>

#include "comm/communicator.hpp"

namespace sbx::run {

/// Bytes of any length, by the rank that they are for or from.
using Messages = std::map<int, std::vector<std::byte>>;

/// Collective. Sends each message to its rank, and returns those that came. No rank need know who
/// sends to it. Throws `Exit::halted` where one arrives damaged.
Messages hand_over(const comm::Communicator& comm, const Messages& outgoing);

}  // namespace sbx::run
