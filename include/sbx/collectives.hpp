#pragma once

#include <mpi.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "sbx/export.h"

namespace sbx {

/// For a program's own sums and broadcasts on many machines. They take the few links that sbx
/// keeps open, where MPI's may first connect each rank to a dozen others. One that is damaged on
/// its way throws `Exit::halted`. Every call is collective, and saves go on while it waits.
class SBX_EXPORT Collectives {
 public:
  explicit Collectives(MPI_Comm comm);
  Collectives(Collectives&&) noexcept;
  Collectives& operator=(Collectives&&) noexcept;
  ~Collectives();

  /// In place, by `MPI_SUM`, `MPI_MAX` or `MPI_MIN`. All ranks get the same bits.
  void all_reduce(std::span<double> values, MPI_Op op) const;
  void all_reduce(std::span<std::uint64_t> values, MPI_Op op) const;
  /// Makes `bytes` equal to the root's, whatever their length.
  void broadcast(std::vector<std::byte>& bytes, int root) const;

 private:
  struct SBX_HIDDEN Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace sbx
