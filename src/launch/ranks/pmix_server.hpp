#pragma once

#include <functional>
#include <string>

#include "launch/os/process.hpp"
#include "launch/ranks/orders.hpp"

namespace sbx::launch {

/// The PMIx server that the local ranks of one incarnation talk to. The library keeps it in
/// globals, so it is started once in a process and lasts until that exits.
namespace pmix {

/// These are called on the library's thread.
struct Handlers {
  /// The local ranks have entered a fence. Answer with `complete_fence`.
  std::function<void(Blob)> fence;
  /// Returns whether the rank may exit. If not, it stays in MPI_Abort until it is killed.
  std::function<bool(int rank, int exit_code)> abort;
  std::function<void(std::string_view text)> log;
};

void start(const Assignment& assignment, Handlers handlers);
/// What a rank needs in its environment to find the server.
Environment admit(int rank);
/// `all` is every machine's part, in any order.
void complete_fence(Blob all);
/// Whether the rank has called MPI_Init and not MPI_Finalize.
bool inside_mpi(int rank);
/// Whether the rank has not called MPI_Init, though another local rank has.
bool awaited_in_mpi_init(int rank);

}  // namespace pmix
}  // namespace sbx::launch
