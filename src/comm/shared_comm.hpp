// MPI gives a freed communicator's context to the next one, along with any message still on its
// way. So a communicator that nobody uses any more is only retired. It is freed when its ranks next
// make one together, and only if they then find that nothing sent on it is left.
#pragma once

#include <mpi.h>

#include <cstdint>
#include <memory>
#include <vector>

namespace sbx::comm {

class Communicator;
struct Trees;

/// This rank's hold on a communicator, which its requests share.
struct SharedComm {
  MPI_Comm comm = MPI_COMM_NULL;
  std::uint64_t id = 0;        ///< Random, and the same on all its ranks. 0 until they have agreed.
  std::uint64_t sent = 0;      ///< Messages.
  std::uint64_t received = 0;  ///< Those that were seen to arrive whole.
  std::uint64_t collectives = 0;
  bool has_partings = false;
  int tags_given = 0;  ///< To the communicators that share it.
  std::shared_ptr<const Trees> trees;
  std::vector<int> machines;  ///< Of each rank, once known. A client's may name them anew.
};

/// Of empty messages that nobody need receive, on a communicator that allows them.
constexpr int kPartingTag = 32767;

/// Its last owner retires it. That never waits for another rank, so it is safe during an exception.
std::shared_ptr<SharedComm> make_shared_comm();

/// Collective over `fresh`. Frees the quiet ones among its ranks' retired communicators, and
/// returns an id for `fresh`.
std::uint64_t free_retired(const Communicator& fresh);

}  // namespace sbx::comm
