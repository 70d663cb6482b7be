#include "checkpoint/host/stop_relay.hpp"

#include <utility>
#include <vector>

#include "base/process_wide.hpp"

namespace sbx::checkpoint::stop_relay {
namespace {

struct Relay {
  /// A message is empty, and its tag is twice the stop's number, plus 1 with an archive.
  void receive() {
    MPI_Status status;
    MPI_Recv(nullptr, 0, MPI_BYTE, MPI_ANY_SOURCE, MPI_ANY_TAG, all, &status);
    ++received;
    if (status.MPI_TAG / 2 < number) return;
    number = status.MPI_TAG / 2;
    has_archive |= status.MPI_TAG % 2 == 1;
    is_told = true;
  }

  MPI_Comm all = MPI_COMM_NULL;
  std::vector<MPI_Request> sends;
  int number = 0;  ///< Of the stops that the program has gone on from.
  int told = 0;
  int received = 0;
  bool is_told = false;
  bool has_archive = false;
};
using Own = base::ProcessWide<Relay>;

}  // namespace

void open(MPI_Comm all) { Own()->all = all; }

void tell(bool has_archive) {
  const Own own;
  if (own->all == MPI_COMM_NULL || std::exchange(own->is_told, true)) return;
  int size = 0;
  MPI_Comm_size(own->all, &size);
  const int tag = 2 * own->number + (has_archive ? 1 : 0);
  for (int rank = 0; rank < size; ++rank)
    MPI_Isend(nullptr, 0, MPI_BYTE, rank, tag, own->all, &own->sends.emplace_back());
  ++own->told;
}

bool is_told() {
  const Own own;
  for (int has_come = 1; own->all != MPI_COMM_NULL && has_come != 0;) {
    MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, own->all, &has_come, MPI_STATUS_IGNORE);
    if (has_come != 0) own->receive();
  }
  return own->is_told;
}

bool is_told_of_archive() { return is_told() && Own()->has_archive; }

void forget() {
  ++Own()->number;
  Own()->is_told = false;
}

void close() {
  const Own own;
  MPI_Allreduce(MPI_IN_PLACE, &own->told, 1, MPI_INT, MPI_SUM, own->all);
  while (own->received < own->told) own->receive();
  MPI_Waitall(static_cast<int>(own->sends.size()), own->sends.data(), MPI_STATUSES_IGNORE);
  own->all = MPI_COMM_NULL;
}

}  // namespace sbx::checkpoint::stop_relay
