#include "comm/communicator.hpp"

#include <sys/resource.h>

#include <algorithm>
#include <utility>

#include "comm/sealed.hpp"
#include "comm/wait.hpp"
#include "sbx/error.hpp"

namespace sbx::comm {
namespace {

/// Starts `call(arguments..., &handle)` and takes ownership of the handle.
template <class Call, class... Arguments>
Request start(const std::shared_ptr<SharedComm>& shared, Request::Kind kind, int peer,
              const char* name, Call call, Arguments... arguments) {
  MPI_Request handle = MPI_REQUEST_NULL;
  check(call(arguments..., &handle), name);
  if (kind == Request::Kind::send) ++shared->sent;
  return {handle, kind, shared, peer};
}

/// Starts `call(bytes, &handle)` on a copy of `bytes`: a hook may throw in any wait, and the
/// caller's buffer then goes while MPI is still at work.
template <class Call>
Request start_collective(std::shared_ptr<SharedComm> shared, std::span<std::byte> bytes,
                         const char* name, const Call& call) {
  ++shared->collectives;
  auto collective = std::make_unique<Collective>(
      Collective{std::move(shared), {bytes.begin(), bytes.end()}, bytes});
  MPI_Request handle = MPI_REQUEST_NULL;
  check(call(collective->bytes.data(), &handle), name);
  return {handle, std::move(collective)};
}

Request start_reduction(std::shared_ptr<SharedComm> shared, MPI_Comm comm,
                        std::span<std::byte> values, MPI_Datatype type, MPI_Op op) {
  if (shared) ++shared->collectives;
  Sealed sealed = seal(values, type, op);
  auto collective = std::make_unique<Collective>(
      Collective{std::move(shared), std::move(sealed.bytes), values, true});
  MPI_Request handle = MPI_REQUEST_NULL;
  check(MPI_Iallreduce(MPI_IN_PLACE, collective->bytes.data(), sealed.cells, sealed.cell, sealed.op,
                       comm, &handle),
        "MPI_Iallreduce");
  return {handle, std::move(collective)};
}

/// Open MPI keeps a socket for each peer, and leaves the soft limit alone, which is often 1,024.
void allow_sockets(int peers) {
  constexpr rlim_t kOtherFiles = 1024;
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur =
      std::clamp(kOtherFiles + 2 * static_cast<rlim_t>(peers), limit.rlim_cur, limit.rlim_max);
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace

Request start_sum(MPI_Comm comm, std::span<int> values) {
  return start_reduction(nullptr, comm, std::as_writable_bytes(values), MPI_INT, MPI_SUM);
}

Request start_max(MPI_Comm comm, std::span<int> values) {
  return start_reduction(nullptr, comm, std::as_writable_bytes(values), MPI_INT, MPI_MAX);
}

Communicator::Communicator(MPI_Comm parent) : shared_(make_shared_comm()) {
  start_collective(shared_, {}, "MPI_Comm_idup", [&](void*, MPI_Request* request) {
    return MPI_Comm_idup(parent, &shared_->comm, request);
  }).wait();
  check(MPI_Comm_set_errhandler(get(), MPI_ERRORS_RETURN), "MPI_Comm_set_errhandler");
  check(MPI_Comm_rank(get(), &rank_), "MPI_Comm_rank");
  check(MPI_Comm_size(get(), &size_), "MPI_Comm_size");
  allow_sockets(size_);
  reap_collectives();
  try {
    shared_->id = free_retired(*this);
  } catch (const Error& error) {
    if (error.exit() != Exit::halted) throw;
    // Versions before 0.4 part ways with this one here, before anything can be compared.
    const std::string advice =
        "the ranks could not meet; check that all run the same version of sbx: ";
    throw Error(Exit::halted, advice + error.what());
  }
}

Request Communicator::send(std::span<const std::byte> bytes, int peer, int tag) const {
  return start(shared_, Request::Kind::send, peer, "MPI_Isend", MPI_Isend, bytes.data(),
               to_count(bytes.size()), MPI_BYTE, peer, tag, get());
}

Request Communicator::send_synchronous(std::span<const std::byte> bytes, int peer, int tag) const {
  return start(shared_, Request::Kind::send, peer, "MPI_Issend", MPI_Issend, bytes.data(),
               to_count(bytes.size()), MPI_BYTE, peer, tag, get());
}

Request Communicator::receive(std::span<std::byte> bytes, int peer, int tag) const {
  return start(shared_, Request::Kind::receive, peer, "MPI_Irecv", MPI_Irecv, bytes.data(),
               to_count(bytes.size()), MPI_BYTE, peer, tag, get());
}

Request Communicator::send(const std::byte* first, const Shape& shape, int peer, int tag) const {
  return start(shared_, Request::Kind::send, peer, "MPI_Isend", MPI_Isend, first, 1, shape.get(),
               peer, tag, get());
}

Request Communicator::receive(std::byte* first, const Shape& shape, int peer, int tag) const {
  return start(shared_, Request::Kind::receive, peer, "MPI_Irecv", MPI_Irecv, first, 1, shape.get(),
               peer, tag, get());
}

std::optional<Envelope> Communicator::probe(int peer, int tag) const {
  const NoYields no_yields;
  int found = 0;
  MPI_Status status;
  check(MPI_Iprobe(peer, tag, get(), &found, &status), "MPI_Iprobe");
  if (found == 0) return std::nullopt;
  int bytes = 0;
  check(MPI_Get_count(&status, MPI_BYTE, &bytes), "MPI_Get_count");
  return Envelope{status.MPI_SOURCE, status.MPI_TAG, bytes};
}

Request Communicator::start_barrier() const {
  return start_collective(shared_, {}, "MPI_Ibarrier", [&](void*, MPI_Request* request) {
    return MPI_Ibarrier(get(), request);
  });
}

// MPI's barrier has every rank call a new peer in each round, one after another. A large network
// forgets paths that are so rarely used, while those of the reductions stay open.
void Communicator::barrier() const {
  constexpr int kManyRanks = 64;
  if (size_ < kManyRanks) return start_barrier().wait();
  std::ignore = all_reduce(0, MPI_MAX);
}

Request Communicator::start_all_reduce(std::span<std::byte> values, MPI_Datatype type,
                                       MPI_Op op) const {
  return start_reduction(shared_, get(), values, type, op);
}

// Open MPI's non-blocking all-gather connects every rank to every other. Its reduction is a tree.
void Communicator::fill_in(std::span<const std::byte> mine, std::size_t offset,
                           std::span<std::byte> all) const {
  std::ranges::fill(all, std::byte{0});
  std::ranges::copy(mine, all.subspan(offset).begin());
  start_all_reduce(all, MPI_UINT8_T, MPI_BOR).wait();
}

Envelope Communicator::await(int peer, int tag) const {
  std::optional<Envelope> envelope;
  wait_until([&] { return (envelope = probe(peer, tag)).has_value(); });
  return envelope.value_or(Envelope{});
}

std::string Communicator::broadcast(const std::string& text, int root) const {
  const auto mine = std::as_bytes(std::span(text));
  std::vector<std::byte> bytes(mine.begin(), mine.end());
  broadcast(bytes, root);
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

std::string Communicator::first_of(const std::string& text) const {
  const int first = all_reduce(text.empty() ? size_ : rank_, MPI_MIN);
  return first < size_ ? broadcast(text, first) : "";
}

int job_size() {
  int size = 0;
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  return size;
}

void Communicator::require_same(std::int64_t value, const std::string& rule) const {
  std::array highest{value, ~value};
  start_all_reduce(std::span<std::int64_t>(highest), MPI_MAX).wait();
  if (highest[0] != ~highest[1]) throw Error(Exit::bad_input, rule);
}

void Communicator::refuse_together(const std::string& complaint) const {
  if (const auto first = first_of(complaint); !first.empty()) throw Error(Exit::bad_input, first);
}

void Communicator::broadcast_in_place(std::span<std::byte> bytes, int root) const {
  start_collective(shared_, bytes, "MPI_Ibcast", [&](void* own, MPI_Request* request) {
    return MPI_Ibcast(own, to_count(bytes.size()), MPI_BYTE, root, get(), request);
  }).wait();
}

}  // namespace sbx::comm
