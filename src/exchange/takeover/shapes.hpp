// What MPI's arguments leave open about a block: its shape, and the type that bytes hold.
#pragma once

#include <array>
#include <cstddef>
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

/// What speaks for or against a type. Those of several blocks and ranks combine by `|`.
struct Evidence {
  enum : int { some_value = 1, not_float = 2, not_double = 4 };
};

/// A stated type is all the evidence. Bytes pass for reals only if each word is 0 or far from the
/// ends of the range, where integers, padding and the halves of other types land.
int evidence_of(const std::byte* array, const Block& block, int value_bytes);
/// 4, 8, or 0 if the evidence allows neither.
int value_bytes_from(int evidence);

/// A block that counts `from_bytes` a value, made to count `to_bytes`, if it divides.
std::optional<Block> recounted(Block block, int from_bytes, int to_bytes);

}  // namespace sbx::exchange
