#pragma once

#include <cstdint>
#include <span>

#include "comm/communicator.hpp"

namespace sbx::exchange {

constexpr int kTurnTag = 0;
constexpr int kRehearsalTag = 1;
constexpr int kTeamTag = 2;

/// Each live plan has a lane of 8 tags. MPI promises no tag above 32767.
constexpr int kLanes = 32768 / 8 - 1;

/// The lane for the plan with this `number`: the next that no rank's live plans have `taken`.
/// Collective. Throws `Exit::bad_input` on every rank if there is none.
int free_lane(const comm::Communicator& comm, std::uint64_t number, std::span<const int> taken);

/// No peer is more than one exchange ahead, so parity tells its next messages from these.
/// `hop` is 0 for frames that go directly, and 1 to 3 for parcels.
constexpr int exchange_tag(int lane, std::uint64_t sequence, std::uint64_t hop = 0) {
  return 8 * (1 + lane) + static_cast<int>(2 * hop + sequence % 2);
}
static_assert(exchange_tag(kLanes - 1, 1, 3) == 32767);

}  // namespace sbx::exchange
