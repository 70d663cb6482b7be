#include "comm/shared_comm.hpp"

#include <map>
#include <mutex>
#include <random>
#include <vector>

#include "base/checksum.hpp"
#include "comm/communicator.hpp"

namespace sbx::comm {
namespace {

struct Retired {
  std::mutex mutex;
  std::map<std::uint64_t, SharedComm> by_id;
};

/// Never destroyed: a static `Run` may end after any destructor.
Retired& retired() {
  static auto* const all = new Retired;
  return *all;
}

void retire(SharedComm* shared) {
  const std::unique_ptr<SharedComm> owned(shared);
  const std::scoped_lock lock(retired().mutex);
  shared->trees.reset();
  shared->machines = std::vector<int>();
  if (shared->id != 0) retired().by_id.emplace(shared->id, *shared);
}

/// Sums to 0 over a communicator's ranks if all have retired it, all began the same number of
/// collectives, and every message was received. Otherwise it does so with a chance of 2^-64.
std::uint64_t balance_of(const SharedComm& shared) {
  int rank = 0;
  int size = 0;
  check(MPI_Comm_rank(shared.comm, &rank), "MPI_Comm_rank");
  check(MPI_Comm_size(shared.comm, &size), "MPI_Comm_size");
  const auto mark = base::checksum(std::as_bytes(std::span(&shared.collectives, 1)), shared.id);
  return shared.sent - shared.received + (rank == 0 ? mark * (size - 1) : -mark);
}

SharedComm& drop_partings(SharedComm& shared) {
  for (int found = shared.has_partings ? 1 : 0; found != 0; shared.received += found != 0 ? 1 : 0) {
    MPI_Message message = MPI_MESSAGE_NULL;
    check(
        MPI_Improbe(MPI_ANY_SOURCE, kPartingTag, shared.comm, &found, &message, MPI_STATUS_IGNORE),
        "MPI_Improbe");
    if (found != 0)
      check(MPI_Mrecv(nullptr, 0, MPI_BYTE, &message, MPI_STATUS_IGNORE), "MPI_Mrecv");
  }
  return shared;
}

/// A new id, and then those of this rank's retired communicators.
std::vector<std::uint64_t> proposal() {
  std::random_device device;
  std::vector ids{std::uniform_int_distribution<std::uint64_t>(1)(device)};
  const std::scoped_lock lock(retired().mutex);
  for (const auto& [id, shared] : retired().by_id) ids.push_back(id);
  return ids;
}

}  // namespace

std::shared_ptr<SharedComm> make_shared_comm() { return {new SharedComm, retire}; }

std::uint64_t free_retired(const Communicator& fresh) {
  auto ids = fresh.rank() == 0 ? proposal() : std::vector<std::uint64_t>();
  fresh.broadcast(ids, 0);
  if (ids.size() == 1) return ids[0];

  // They leave the list meanwhile, so that no other thread counts them too.
  std::map<std::size_t, SharedComm> own;
  std::vector<std::uint64_t> balances(ids.size());
  for (std::size_t i = 1; i < ids.size(); ++i) {
    const std::scoped_lock lock(retired().mutex);
    if (const auto found = retired().by_id.extract(ids[i])) {
      balances[i] = balance_of(drop_partings(own[i] = found.mapped()));
    }
  }
  fresh.start_all_reduce(std::span(balances), MPI_SUM).wait();
  for (auto& [i, shared] : own) {
    if (balances[i] == 0) {
      check(MPI_Comm_free(&shared.comm), "MPI_Comm_free");
    } else {
      retire(new SharedComm(shared));
    }
  }
  return ids[0];
}

}  // namespace sbx::comm
