// Compact bricks for edge modes, whose cost follows a block's surface. The ranks form a grid, and
// the ranks of one machine a tile of it.
#pragma once

#include <optional>

#include "spectral/layout/cuts.hpp"

namespace sbx::spectral {

/// A block with fewer planes has about as many edge modes as values.
inline constexpr std::int64_t kLeastPlanesForEdges = 12;

/// A longer row sends the modes for all but its two neighbours through hubs, in two legs.
inline constexpr std::int64_t kMostRanksWithoutHubs = 8;

/// Nothing, if every grid of this many ranks has bricks that are too thin.
std::optional<Division> divide_into_bricks(const Index3& grid, const Starts& machines,
                                           const DecompositionOptions& options);

}  // namespace sbx::spectral
