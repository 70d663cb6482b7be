// What MPI's arguments leave open about a block: its shape.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "comm/communicator.hpp"
#include "exchange/takeover/calls.hpp"

namespace sbx::exchange {

/// Rows, and reals a row, of the planes that a block is made of though MPI sees it as flat.
using Plane = std::array<std::int64_t, 2>;

/// MPI asks only that both ends of a block hold the same number of values; a plan asks for the same
/// extent. So an end that is one piece of memory takes the other's, or one of `planes`. Collective;
/// `layout` has at most one block each way for a peer, and each block has its two ends.
/// Gives nothing, on every rank, if some block has two shapes that cannot be joined.
std::optional<Layout> with_common_shapes(const comm::Communicator& comm, Layout layout,
                                         std::span<const Plane> planes = {});

}  // namespace sbx::exchange
