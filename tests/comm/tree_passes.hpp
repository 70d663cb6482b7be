// Tells sbx's own collectives from other messages, for a test that stands between it and MPI.
#pragma once

#include <mpi.h>

#include <utility>

namespace sbx::test {

inline bool is_collectives_tag(int tag) { return tag % 512 >= 256 && tag % 512 < 511; }

/// For each send and receive of a rank. All those of one collective have the same tag.
inline bool begins_collective(MPI_Comm comm, int tag) {
  static std::pair<MPI_Comm, int> last;
  return is_collectives_tag(tag) && std::exchange(last, {comm, tag}) != std::pair(comm, tag);
}

}  // namespace sbx::test
