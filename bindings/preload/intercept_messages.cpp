// The point-to-point calls that a run may take over, and those that it must therefore know of.
#include "preload/communicators.hpp"
#include "preload/next.hpp"
#include "preload/routes.hpp"
#include "preload/step.hpp"

namespace sbx::preload {
namespace {

template <class Work>
int guarded(const Work& work) try {
  return work();
} catch (...) {
  abort_job();
}

/// MPI's own wait would never end for a receive that the run has taken. `test` sets its argument.
template <class Wait, class Test>
int wait_for(std::span<const MPI_Request> requests, const Wait& wait, const Test& test) try {
  if (!any_pending(requests)) return wait();
  int code = MPI_SUCCESS;
  poll_run_until([&] {
    int done = 0;
    code = test(&done);
    return done != 0 || code != MPI_SUCCESS;
  });
  return code;
} catch (...) {
  abort_job();
}

void poll_for(const MPI_Request* requests, int count) try {
  if (count > 0 && any_pending({requests, static_cast<std::size_t>(count)})) poll_run();
} catch (...) {
  abort_job();
}

std::span<const MPI_Request> all_of(const MPI_Request* requests, int count) {
  return {requests, static_cast<std::size_t>(std::max(count, 0))};
}

void note_probe(MPI_Comm comm) {
  if (Known* known = Known::of(comm)) known->note_probe();
}

int note_child(int code, MPI_Comm parent, const MPI_Comm* child) {
  if (code == MPI_SUCCESS) Known::note_child(parent, *child);
  return code;
}

}  // namespace
}  // namespace sbx::preload

namespace preload = sbx::preload;

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): each MPI has its own names.
extern "C" {

int PMPI_Send(const void* from, int count, MPI_Datatype type, int peer, int tag, MPI_Comm comm) {
  SBX_NEXT(PMPI_Send);
  return preload::guarded([&] {
    if (preload::run_takes_send({from, count, type, peer, tag, comm})) return MPI_SUCCESS;
    return next(from, count, type, peer, tag, comm);
  });
}

int PMPI_Isend(const void* from, int count, MPI_Datatype type, int peer, int tag, MPI_Comm comm,
               MPI_Request* request) {
  SBX_NEXT(PMPI_Isend);
  return preload::guarded([&] {
    const bool taken = preload::run_takes_send({from, count, type, peer, tag, comm});
    return next(from, count, type, taken ? MPI_PROC_NULL : peer, tag, comm, request);
  });
}

int PMPI_Recv(void* to, int count, MPI_Datatype type, int peer, int tag, MPI_Comm comm,
              MPI_Status* status) {
  SBX_NEXT(PMPI_Recv);
  return preload::guarded([&] {
    MPI_Request request = MPI_REQUEST_NULL;
    return preload::run_takes_receive({to, count, type, peer, tag, comm}, &request)
               ? PMPI_Wait(&request, status)
               : next(to, count, type, peer, tag, comm, status);
  });
}

int PMPI_Irecv(void* to, int count, MPI_Datatype type, int peer, int tag, MPI_Comm comm,
               MPI_Request* request) {
  SBX_NEXT(PMPI_Irecv);
  return preload::guarded([&] {
    if (preload::run_takes_receive({to, count, type, peer, tag, comm}, request)) return MPI_SUCCESS;
    return next(to, count, type, peer, tag, comm, request);
  });
}

int PMPI_Probe(int peer, int tag, MPI_Comm comm, MPI_Status* status) {
  SBX_NEXT(PMPI_Probe);
  preload::note_probe(comm);
  return next(peer, tag, comm, status);
}

int PMPI_Iprobe(int peer, int tag, MPI_Comm comm, int* found, MPI_Status* status) {
  SBX_NEXT(PMPI_Iprobe);
  preload::note_probe(comm);
  return next(peer, tag, comm, found, status);
}

int PMPI_Test(MPI_Request* request, int* done, MPI_Status* status) {
  SBX_NEXT(PMPI_Test);
  preload::poll_for(request, 1);
  return next(request, done, status);
}

int PMPI_Testall(int count, MPI_Request requests[], int* done, MPI_Status statuses[]) {
  SBX_NEXT(PMPI_Testall);
  preload::poll_for(requests, count);
  return next(count, requests, done, statuses);
}

int PMPI_Testany(int count, MPI_Request requests[], int* index, int* done, MPI_Status* status) {
  SBX_NEXT(PMPI_Testany);
  preload::poll_for(requests, count);
  return next(count, requests, index, done, status);
}

int PMPI_Testsome(int count, MPI_Request requests[], int* done, int indices[],
                  MPI_Status statuses[]) {
  SBX_NEXT(PMPI_Testsome);
  preload::poll_for(requests, count);
  return next(count, requests, done, indices, statuses);
}

int PMPI_Wait(MPI_Request* request, MPI_Status* status) {
  SBX_NEXT(PMPI_Wait);
  return preload::wait_for(
      preload::all_of(request, 1), [&] { return next(request, status); },
      [&](int* done) { return PMPI_Test(request, done, status); });
}

int PMPI_Waitall(int count, MPI_Request requests[], MPI_Status statuses[]) {
  SBX_NEXT(PMPI_Waitall);
  return preload::wait_for(
      preload::all_of(requests, count), [&] { return next(count, requests, statuses); },
      [&](int* done) { return PMPI_Testall(count, requests, done, statuses); });
}

int PMPI_Waitany(int count, MPI_Request requests[], int* index, MPI_Status* status) {
  SBX_NEXT(PMPI_Waitany);
  return preload::wait_for(
      preload::all_of(requests, count), [&] { return next(count, requests, index, status); },
      [&](int* done) { return PMPI_Testany(count, requests, index, done, status); });
}

int PMPI_Waitsome(int count, MPI_Request requests[], int* done, int indices[],
                  MPI_Status statuses[]) {
  SBX_NEXT(PMPI_Waitsome);
  return preload::wait_for(
      preload::all_of(requests, count),
      [&] { return next(count, requests, done, indices, statuses); },
      [&](int* any) {
        const int code = PMPI_Testsome(count, requests, done, indices, statuses);
        *any = *done;
        return code;
      });
}

int PMPI_Comm_dup(MPI_Comm parent, MPI_Comm* child) {
  SBX_NEXT(PMPI_Comm_dup);
  return preload::note_child(next(parent, child), parent, child);
}

int PMPI_Comm_split(MPI_Comm parent, int colour, int key, MPI_Comm* child) {
  SBX_NEXT(PMPI_Comm_split);
  return preload::note_child(next(parent, colour, key, child), parent, child);
}

int PMPI_Comm_create(MPI_Comm parent, MPI_Group group, MPI_Comm* child) {
  SBX_NEXT(PMPI_Comm_create);
  return preload::note_child(next(parent, group, child), parent, child);
}

int PMPI_Cart_create(MPI_Comm parent, int axes, const int sizes[], const int periodic[],
                     int reorder, MPI_Comm* child) {
  SBX_NEXT(PMPI_Cart_create);
  return preload::note_child(next(parent, axes, sizes, periodic, reorder, child), parent, child);
}

int PMPI_Cart_sub(MPI_Comm parent, const int kept[], MPI_Comm* child) {
  SBX_NEXT(PMPI_Cart_sub);
  return preload::note_child(next(parent, kept, child), parent, child);
}

// NOLINTBEGIN(readability-redundant-declaration)
SBX_ALIAS(Send);
SBX_ALIAS(Isend);
SBX_ALIAS(Recv);
SBX_ALIAS(Irecv);
SBX_ALIAS(Probe);
SBX_ALIAS(Iprobe);
SBX_ALIAS(Test);
SBX_ALIAS(Testall);
SBX_ALIAS(Testany);
SBX_ALIAS(Testsome);
SBX_ALIAS(Wait);
SBX_ALIAS(Waitall);
SBX_ALIAS(Waitany);
SBX_ALIAS(Waitsome);
SBX_ALIAS(Comm_dup);
SBX_ALIAS(Comm_split);
SBX_ALIAS(Comm_create);
SBX_ALIAS(Cart_create);
SBX_ALIAS(Cart_sub);
// NOLINTEND(readability-redundant-declaration)

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
