// One all-to-all call, of any of the three kinds.
#pragma once

#include <mpi.h>

#include <cstdint>
#include <optional>

#include "sbx/plan.hpp"

namespace sbx::preload {

/// The arguments for one direction. Each array that is given replaces the single value before it.
struct Side {
  const void* buffer = nullptr;
  int count = 0;
  const int* counts = nullptr;
  const int* displacements = nullptr;  ///< In bytes where `types` is given, or else in items.
  MPI_Datatype type = MPI_DATATYPE_NULL;
  const MPI_Datatype* types = nullptr;

  [[nodiscard]] int count_for(int peer) const { return counts != nullptr ? counts[peer] : count; }
  [[nodiscard]] MPI_Datatype type_for(int peer) const {
    return types != nullptr ? types[peer] : type;
  }
  [[nodiscard]] std::int64_t bytes_for(int peer) const;
};

struct Call {
  Side send;
  Side receive;
  MPI_Comm comm = MPI_COMM_NULL;

  /// What this rank receives, which is defined for calls in place too.
  [[nodiscard]] std::int64_t bytes() const;
};

int size_of(MPI_Comm comm);
int rank_in(MPI_Comm comm);
std::int64_t bytes_of(std::int64_t count, MPI_Datatype type);

/// This rank's part in a call, as the library would see it.
struct Description {
  Layout layout;
  int real_bytes = 0;  ///< 0 if this rank neither sends nor receives.
  std::int64_t from_size = 0;
  std::int64_t to_size = 0;
};

/// Nothing if the call is in place, or holds anything but blocks of reals of one precision.
/// `bytes_hold` is that of `Settings`.
std::optional<Description> describe(const Call& call, int bytes_hold);

}  // namespace sbx::preload
