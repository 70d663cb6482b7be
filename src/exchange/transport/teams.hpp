// Small blocks cost more as messages than as bytes. So a machine's ranks form teams, and each
// team's captain swaps one parcel with each other captain for all of them.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <unordered_map>

#include "comm/communicator.hpp"
#include "exchange/layout/chunks.hpp"

namespace sbx::exchange {

/// One rank's part in relaying a plan's blocks between machines. In these layouts a block is a
/// parcel, and its extent is the most bytes that it can have.
struct RelayRoutes {
  bool is_captain = false;
  std::int64_t rounds = 1;
  Layout home;    ///< Between a captain and each other member: one parcel each way in each round.
  Layout across;  ///< Between captains.
  /// For a captain, by a letter's receiver: that rank if it is in the team, or else its captain.
  std::unordered_map<std::uint64_t, int> next;
  /// For a captain, by another: how many pairs of ranks the parcel to that one is for.
  std::map<int, std::int64_t> flows;
};

/// How the blocks are expected to go.
enum class Payload : std::uint8_t { raw, compressed };

/// Collective. Nothing, on every rank, unless combining pays or `SBX_COMBINE` is 1; 0 forbids it.
/// `layout` comes from `agree_on`.
std::optional<RelayRoutes> plan_relay(const comm::Communicator& comm, const Placement& placement,
                                      const Layout& layout, int value_bytes, Payload payload);

}  // namespace sbx::exchange
