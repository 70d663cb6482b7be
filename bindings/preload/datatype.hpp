#pragma once

#include <mpi.h>

#include <cstdint>
#include <optional>

#include "sbx/plan.hpp"

namespace sbx::preload {

struct TypedBlock {
  Block block;         ///< In reals.
  int real_bytes = 0;  ///< 4 or 8.
};

/// The block that `count` items of `type` make, `offset_bytes` into a buffer. It lists the reals in
/// the order in which MPI would send them. Nothing, unless they are floating-point numbers of one
/// precision, in rows, planes and stacks of planes. `MPI_BYTE` counts only if `bytes_hold` gives
/// the size of the reals that it stands for.
std::optional<TypedBlock> block_of(MPI_Datatype type, std::int64_t count, std::int64_t offset_bytes,
                                   int bytes_hold = 0);

/// The distance in bytes from one item of `type` to the next.
std::int64_t extent_of(MPI_Datatype type);

}  // namespace sbx::preload
