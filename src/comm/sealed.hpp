// MPI's own reductions carry no checksum, and a damaged energy, charge or vote would pass for a
// true one. So values are reduced in cells that hold a checksum, by operations of our own.
#pragma once

#include <mpi.h>

#include <cstddef>
#include <span>
#include <vector>

namespace sbx::comm {

inline constexpr std::size_t kCellBytes = 64;

/// What to give MPI in place of the values.
struct Sealed {
  std::vector<std::byte> bytes;
  int cells = 0;
  MPI_Datatype cell = MPI_DATATYPE_NULL;
  MPI_Op op = MPI_OP_NULL;
};

/// For a sum, a maximum or a minimum of the types of `datatype`, or a bitwise operation on any.
/// A maximum or a minimum is NaN if any value is.
Sealed seal(std::span<const std::byte> values, MPI_Datatype type, MPI_Op op);

/// Throws `Exit::halted` if a cell was damaged at any point on its way here.
void unseal(std::span<const std::byte> cells, std::span<std::byte> values);

}  // namespace sbx::comm
