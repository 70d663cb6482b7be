// Preloaded into an MPI program. As a rank ends, it adds its TCP connections and the collectives
// that it has begun to the file in CENSUS.
#include <mpi.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>

#include "tree_passes.hpp"

namespace {

int collectives = 0;

int count_connections() {
  int connections = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    sockaddr_in peer{};
    socklen_t size = sizeof peer;
    const int file = std::stoi(entry.path().filename());
    if (getpeername(file, reinterpret_cast<sockaddr*>(&peer), &size) != 0) continue;
    connections += peer.sin_family == AF_INET ? 1 : 0;
  }
  return connections;
}

int report(MPI_Comm /*comm*/, int /*key*/, void* /*value*/, void* /*state*/) {
  const int connections = count_connections();
  // No rank may close its connections before the last has counted.
  PMPI_Barrier(MPI_COMM_WORLD);
  std::ofstream(std::getenv("CENSUS"), std::ios::app) << connections << ' ' << collectives << '\n';
  return MPI_SUCCESS;
}

}  // namespace

// NOLINTBEGIN(readability-identifier-naming,readability-inconsistent-declaration-parameter-name)
// NOLINTBEGIN(bugprone-macro-parentheses)
#define COUNTED(name, parameters, arguments) \
  int name parameters {                      \
    ++collectives;                           \
    return P##name arguments;                \
  }

extern "C" {
/// The first attribute is the last to be deleted, so the count includes what sbx does at the end.
int MPI_Init_thread(int* argc, char*** argv, int wanted, int* given) {
  const int code = PMPI_Init_thread(argc, argv, wanted, given);
  int key = MPI_KEYVAL_INVALID;
  PMPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, report, &key, nullptr);
  PMPI_Comm_set_attr(MPI_COMM_SELF, key, nullptr);
  return code;
}
int MPI_Isend(const void* data, int count, MPI_Datatype type, int peer, int tag, MPI_Comm comm,
              MPI_Request* request) {
  if (sbx::test::begins_collective(comm, tag)) ++collectives;
  return PMPI_Isend(data, count, type, peer, tag, comm, request);
}
int MPI_Irecv(void* data, int count, MPI_Datatype type, int peer, int tag, MPI_Comm comm,
              MPI_Request* request) {
  if (sbx::test::begins_collective(comm, tag)) ++collectives;
  return PMPI_Irecv(data, count, type, peer, tag, comm, request);
}
COUNTED(MPI_Iallreduce,
        (const void* in, void* out, int n, MPI_Datatype t, MPI_Op op, MPI_Comm c, MPI_Request* r),
        (in, out, n, t, op, c, r))
COUNTED(MPI_Allreduce, (const void* in, void* out, int n, MPI_Datatype t, MPI_Op op, MPI_Comm c),
        (in, out, n, t, op, c))
COUNTED(MPI_Reduce,
        (const void* in, void* out, int n, MPI_Datatype t, MPI_Op op, int root, MPI_Comm c),
        (in, out, n, t, op, root, c))
COUNTED(MPI_Ibcast, (void* data, int n, MPI_Datatype t, int root, MPI_Comm c, MPI_Request* r),
        (data, n, t, root, c, r))
COUNTED(MPI_Bcast, (void* data, int n, MPI_Datatype t, int root, MPI_Comm c), (data, n, t, root, c))
COUNTED(MPI_Ibarrier, (MPI_Comm c, MPI_Request* r), (c, r))
COUNTED(MPI_Barrier, (MPI_Comm c), (c))
COUNTED(MPI_Comm_idup, (MPI_Comm c, MPI_Comm* copy, MPI_Request* r), (c, copy, r))
COUNTED(MPI_Comm_dup, (MPI_Comm c, MPI_Comm* copy), (c, copy))
COUNTED(MPI_Comm_split, (MPI_Comm c, int color, int key, MPI_Comm* part), (c, color, key, part))
}
// NOLINTEND(bugprone-macro-parentheses)
// NOLINTEND(readability-identifier-naming,readability-inconsistent-declaration-parameter-name)
