// The start and end of MPI, and the calls that transposes are made of.
#include <fmt/format.h>
#include <mpi.h>

#include <cstdlib>
#include <utility>

#include "preload/communicators.hpp"
#include "preload/fftw_pairs.hpp"
#include "preload/next.hpp"
#include "preload/other_mpi.hpp"
#include "preload/routes.hpp"
#include "preload/step.hpp"
#include "sbx/error.hpp"

namespace sbx::preload {
namespace {

// Never destroyed: a program may call MPI_Finalize from an exit handler, after any destructor.
Routes* routes = nullptr;
// Only under a stated bound: without one, there is too little to gain to pay for the pairs.
std::optional<FftwPairs> fftw_pairs;

/// Set during an intercepted call, so that those which MPI or sbx make inside it pass.
[[gnu::tls_model("initial-exec")]] thread_local bool inside = false;

Settings agreed_settings() {
  Settings settings;
  std::string problem;
  try {
    settings = settings_from_environment();
  } catch (const Error& error) {
    problem = error.what();
  }
  if (!same_everywhere(settings.text + problem, MPI_COMM_WORLD)) {
    problem = "the SBX_ variables differ between ranks: pass them on, as in mpirun -x NAME";
  }
  if (problem.empty()) return settings;
  if (rank_in(MPI_COMM_WORLD) == 0) fmt::print(stderr, "sbx preload: {}\n", problem);
  MPI_Finalize();
  std::exit(static_cast<int>(Exit::bad_input));
}

// No rank knows the others here, so each says it.
void refuse_if(const std::string& complaint) {
  if (complaint.empty()) return;
  fmt::print(stderr, "sbx preload: {}\n", complaint);
  std::exit(static_cast<int>(Exit::bad_input));
}

template <class Native>
int init(const Native& native) {
  refuse_if(find_second_mpi());
  const int code = native();
  if (code != MPI_SUCCESS || routes != nullptr) return code;
  refuse_if(find_other_launcher());
  auto settings = agreed_settings();
  if (settings.compress == Compress::off) return code;
  if (settings.lossy()) fftw_pairs.emplace();
  Known::begin();
  agree_on_threads();
  routes = new Routes(std::move(settings));
  return code;
}

template <class Native>
int without_run(const Call& call, const Native& native) {
  inside = true;
  const int code = routes->of(call.comm).all_to_all(call, native);
  inside = false;
  return code;
}

template <class Native>
int all_to_all(const Call& call, const Native& native) try {
  if (routes == nullptr || inside || call.comm == MPI_COMM_NULL) return native();
  if (!in_step(call.comm)) return without_run(call, native);
  return run_takes(call, routes->settings().bytes_hold) ? MPI_SUCCESS : native();
} catch (...) {
  abort_job();
}

template <class Native>
int swap_in_pair(const End& out, const End& in, MPI_Comm pair, const Native& native) {
  const int other = 1 - rank_in(pair);
  const std::array<int, 2> offsets{};
  std::array<int, 2> send_counts{};
  std::array<int, 2> receive_counts{};
  send_counts.at(other) = out.count;
  receive_counts.at(other) = in.count;
  return without_run({.send = {out.buffer, 0, send_counts.data(), offsets.data(), out.type},
                      .receive = {in.buffer, 0, receive_counts.data(), offsets.data(), in.type},
                      .comm = pair},
                     native);
}

template <class Native>
int swap(const End& out, const End& in, int peer, MPI_Comm comm, const void* caller,
         const Native& native) try {
  if (routes == nullptr || inside || peer == MPI_PROC_NULL) return native();
  Known* known = may_be_in_step() || fftw_pairs ? Known::of(comm) : nullptr;
  if (known != nullptr && known->belongs_to_fftw(caller)) {
    if (in_step(comm, peer)) return run_takes_swap(out, in, peer, comm) ? MPI_SUCCESS : native();
    MPI_Comm pair = fftw_pairs ? fftw_pairs->pair_for(comm, peer) : MPI_COMM_NULL;
    if (pair != MPI_COMM_NULL) return swap_in_pair(out, in, pair, native);
  }
  add(Count::bytes_in_sendrecv, bytes_of(out.count, out.type));
  return native();
} catch (...) {
  abort_job();
}

#if MPI_VERSION >= 4
/// Other ranks may match a large-count call with an ordinary one, so it must be counted and voted
/// on as that is. It is described as one in place, which sbx leaves to MPI.
template <class Native>
int large_all_to_all(MPI_Comm comm, const Native& native) {
  return all_to_all({.send = {.buffer = MPI_IN_PLACE}, .receive = {}, .comm = comm}, native);
}
#endif

void note_nonblocking() {
  if (!inside) add(Count::nonblocking_calls, 1);
}

}  // namespace
}  // namespace sbx::preload

namespace preload = sbx::preload;

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): each MPI has its own names.
extern "C" {

/// See `sbx::exchange::kPreloadSymbol`. This library's own exchangers get nothing.
[[gnu::visibility("default")]] sbx::exchange::Preload* sbx_preload_3() {
  if (preload::routes == nullptr || preload::inside) return nullptr;
  return &preload::preload_for_runs();
}

int PMPI_Init(int* argc, char*** argv) {
  SBX_NEXT(PMPI_Init);
  return preload::init([&] { return next(argc, argv); });
}

int PMPI_Init_thread(int* argc, char*** argv, int required, int* provided) {
  SBX_NEXT(PMPI_Init_thread);
  return preload::init([&] { return next(argc, argv, required, provided); });
}

int PMPI_Finalize() {
  SBX_NEXT(PMPI_Finalize);
  if (auto* routes = std::exchange(preload::routes, nullptr)) routes->finish();
  return next();
}

int PMPI_Alltoall(const void* from, int send_count, MPI_Datatype send_type, void* to,
                  int receive_count, MPI_Datatype receive_type, MPI_Comm comm) {
  SBX_NEXT(PMPI_Alltoall);
  return preload::all_to_all(
      {.send = {.buffer = from, .count = send_count, .type = send_type},
       .receive = {.buffer = to, .count = receive_count, .type = receive_type},
       .comm = comm},
      [&] { return next(from, send_count, send_type, to, receive_count, receive_type, comm); });
}

int PMPI_Alltoallv(const void* from, const int send_counts[], const int send_offsets[],
                   MPI_Datatype send_type, void* to, const int receive_counts[],
                   const int receive_offsets[], MPI_Datatype receive_type, MPI_Comm comm) {
  SBX_NEXT(PMPI_Alltoallv);
  const preload::Call call{.send = {from, 0, send_counts, send_offsets, send_type},
                           .receive = {to, 0, receive_counts, receive_offsets, receive_type},
                           .comm = comm};
  return preload::all_to_all(call, [&] {
    return next(from, send_counts, send_offsets, send_type, to, receive_counts, receive_offsets,
                receive_type, comm);
  });
}

int PMPI_Alltoallw(const void* from, const int send_counts[], const int send_offsets[],
                   const MPI_Datatype send_types[], void* to, const int receive_counts[],
                   const int receive_offsets[], const MPI_Datatype receive_types[], MPI_Comm comm) {
  SBX_NEXT(PMPI_Alltoallw);
  const preload::Call call{
      .send = {from, 0, send_counts, send_offsets, MPI_DATATYPE_NULL, send_types},
      .receive = {to, 0, receive_counts, receive_offsets, MPI_DATATYPE_NULL, receive_types},
      .comm = comm};
  return preload::all_to_all(call, [&] {
    return next(from, send_counts, send_offsets, send_types, to, receive_counts, receive_offsets,
                receive_types, comm);
  });
}

#if MPI_VERSION >= 4
int PMPI_Alltoall_c(const void* from, MPI_Count send_count, MPI_Datatype send_type, void* to,
                    MPI_Count receive_count, MPI_Datatype receive_type, MPI_Comm comm) {
  SBX_NEXT(PMPI_Alltoall_c);
  return preload::large_all_to_all(comm, [&] {
    return next(from, send_count, send_type, to, receive_count, receive_type, comm);
  });
}

int PMPI_Alltoallv_c(const void* from, const MPI_Count send_counts[], const MPI_Aint send_offsets[],
                     MPI_Datatype send_type, void* to, const MPI_Count receive_counts[],
                     const MPI_Aint receive_offsets[], MPI_Datatype receive_type, MPI_Comm comm) {
  SBX_NEXT(PMPI_Alltoallv_c);
  return preload::large_all_to_all(comm, [&] {
    return next(from, send_counts, send_offsets, send_type, to, receive_counts, receive_offsets,
                receive_type, comm);
  });
}

int PMPI_Alltoallw_c(const void* from, const MPI_Count send_counts[], const MPI_Aint send_offsets[],
                     const MPI_Datatype send_types[], void* to, const MPI_Count receive_counts[],
                     const MPI_Aint receive_offsets[], const MPI_Datatype receive_types[],
                     MPI_Comm comm) {
  SBX_NEXT(PMPI_Alltoallw_c);
  return preload::large_all_to_all(comm, [&] {
    return next(from, send_counts, send_offsets, send_types, to, receive_counts, receive_offsets,
                receive_types, comm);
  });
}
#endif

int PMPI_Sendrecv(const void* from, int send_count, MPI_Datatype send_type, int target,
                  int send_tag, void* to, int receive_count, MPI_Datatype receive_type, int source,
                  int receive_tag, MPI_Comm comm, MPI_Status* status) {
  SBX_NEXT(PMPI_Sendrecv);
  // Only FFTW's calls are taken. Their source is their target, and it never reads the status.
  return preload::swap({from, send_count, send_type}, {to, receive_count, receive_type}, target,
                       comm, __builtin_return_address(0), [&] {
                         return next(from, send_count, send_type, target, send_tag, to,
                                     receive_count, receive_type, source, receive_tag, comm,
                                     status);
                       });
}

// These two are only counted, so that the summary can say where the transposes went.

int PMPI_Ialltoall(const void* from, int send_count, MPI_Datatype send_type, void* to,
                   int receive_count, MPI_Datatype receive_type, MPI_Comm comm,
                   MPI_Request* request) {
  SBX_NEXT(PMPI_Ialltoall);
  preload::note_nonblocking();
  return next(from, send_count, send_type, to, receive_count, receive_type, comm, request);
}

int PMPI_Ialltoallv(const void* from, const int send_counts[], const int send_offsets[],
                    MPI_Datatype send_type, void* to, const int receive_counts[],
                    const int receive_offsets[], MPI_Datatype receive_type, MPI_Comm comm,
                    MPI_Request* request) {
  SBX_NEXT(PMPI_Ialltoallv);
  preload::note_nonblocking();
  return next(from, send_counts, send_offsets, send_type, to, receive_counts, receive_offsets,
              receive_type, comm, request);
}

// NOLINTBEGIN(readability-redundant-declaration)
SBX_ALIAS(Init);
SBX_ALIAS(Init_thread);
SBX_ALIAS(Finalize);
SBX_ALIAS(Alltoall);
SBX_ALIAS(Alltoallv);
SBX_ALIAS(Alltoallw);
SBX_ALIAS(Sendrecv);
SBX_ALIAS(Ialltoall);
SBX_ALIAS(Ialltoallv);
#if MPI_VERSION >= 4
SBX_ALIAS(Alltoall_c);
SBX_ALIAS(Alltoallv_c);
SBX_ALIAS(Alltoallw_c);
#endif
// NOLINTEND(readability-redundant-declaration)

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
