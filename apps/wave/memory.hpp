// What a rank needs of its machine's memory, and what it can lend to compression.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "input/settings.hpp"

namespace wave {

/// Throws unless the machine can hold `ranks_here` ranks like this one, whose home is `box`.
void check_memory(const Settings& settings, const Box& box, std::int64_t ranks_here);

/// What `memory_factor` leaves for compression on `rank`. Nothing if it has no room for any.
std::optional<std::int64_t> memory_allowance(const Settings& settings,
                                             const sbx::Decomposition& decomposition,
                                             std::span<const int> machine_of_rank, int rank);

/// On a machine whose even share of the grid is `share_here`.
bool has_room_for_uneven_boxes(const Settings& settings, double share_here);

}  // namespace wave
