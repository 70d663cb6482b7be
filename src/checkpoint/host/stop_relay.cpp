#include "checkpoint/host/stop_relay.hpp"

#include <mutex>
#include <utility>
#include <vector>

namespace sbx::checkpoint::stop_relay {
namespace {

struct Relay {
  /// A message is empty, and its tag is the stop's number.
  void receive() {
    MPI_Status status;
    MPI_Recv(nullptr, 0, MPI_BYTE, MPI_ANY_SOURCE, MPI_ANY_TAG, all, &status);
    ++received;
    if (status.MPI_TAG < number) return;
    number = status.MPI_TAG;
    is_told = true;
  }

  std::mutex mutex;
  MPI_Comm all = MPI_COMM_NULL;
  std::vector<MPI_Request> sends;
  int number = 0;  ///< Of the stops that the program has gone on from.
  int told = 0;
  int received = 0;
  bool is_told = false;
};

/// Never destroyed, since MPI may end after any destructor.
Relay& relay() {
  static Relay& one = *new Relay;
  return one;
}

}  // namespace

void open(MPI_Comm all) {
  const std::scoped_lock lock(relay().mutex);
  relay().all = all;
}

void tell() {
  Relay& own = relay();
  const std::scoped_lock lock(own.mutex);
  if (own.all == MPI_COMM_NULL || std::exchange(own.is_told, true)) return;
  int size = 0;
  MPI_Comm_size(own.all, &size);
  for (int rank = 0; rank < size; ++rank)
    MPI_Isend(nullptr, 0, MPI_BYTE, rank, own.number, own.all, &own.sends.emplace_back());
  ++own.told;
}

bool is_told() {
  Relay& own = relay();
  const std::scoped_lock lock(own.mutex);
  for (int has_come = 1; own.all != MPI_COMM_NULL && has_come != 0;) {
    MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, own.all, &has_come, MPI_STATUS_IGNORE);
    if (has_come != 0) own.receive();
  }
  return own.is_told;
}

void forget() {
  const std::scoped_lock lock(relay().mutex);
  ++relay().number;
  relay().is_told = false;
}

void close() {
  Relay& own = relay();
  const std::scoped_lock lock(own.mutex);
  MPI_Allreduce(MPI_IN_PLACE, &own.told, 1, MPI_INT, MPI_SUM, own.all);
  while (own.received < own.told) own.receive();
  MPI_Waitall(static_cast<int>(own.sends.size()), own.sends.data(), MPI_STATUSES_IGNORE);
  own.all = MPI_COMM_NULL;
}

}  // namespace sbx::checkpoint::stop_relay
