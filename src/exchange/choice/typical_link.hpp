// Times the typical link among many machines. A rehearsal of a plan floods their queues, and ends
// when the slowest core has done. See journal/the-typical-link.md.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "comm/communicator.hpp"
#include "exchange/choice/policy.hpp"

namespace sbx::exchange {

/// The first rank of each machine. `machines` is as from `machine_of_each_rank`.
std::vector<int> first_ranks(std::span<const int> machines);

/// Collective, and the same on every rank. Each machine sends one stream to the next, and the
/// median one gives the time for each byte of a rank, while all ranks send. Nothing if the links
/// are so fast that one stream may not fill them, or that a slower one could change a choice.
std::optional<LinkTiming> time_typical_link(const comm::Communicator& comm,
                                            std::span<const int> machines);

}  // namespace sbx::exchange
