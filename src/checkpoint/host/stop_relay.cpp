#include "checkpoint/host/stop_relay.hpp"

#include <deque>
#include <utility>
#include <vector>

#include "base/process_wide.hpp"

namespace sbx::checkpoint::stop_relay {
namespace {

struct Relay {
  /// A message has a count of ranks that have passed. Its tag is twice the stop's number, plus 1
  /// with an archive.
  void receive() {
    MPI_Status status;
    int ranks = 0;
    MPI_Recv(&ranks, 1, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, all, &status);
    ++received;
    if (status.MPI_TAG / 2 < number) return;
    if (std::exchange(number, status.MPI_TAG / 2) != status.MPI_TAG / 2) passed = 0;
    passed += ranks;
    has_archive |= status.MPI_TAG % 2 == 1;
    is_told = true;
  }

  void send(int ranks, bool with_archive) {
    const int tag = 2 * number + (with_archive ? 1 : 0);
    counts.push_back(ranks);
    for (int rank = 0; rank < size; ++rank)
      MPI_Isend(&counts.back(), 1, MPI_INT, rank, tag, all, &sends.emplace_back());
    ++told;
  }

  MPI_Comm all = MPI_COMM_NULL;
  int size = 0;
  std::deque<int> counts;
  std::vector<MPI_Request> sends;
  int number = 0;  ///< Of the stops that the program has gone on from.
  int told = 0;
  int received = 0;
  int passed = 0;
  bool has_passed = false;
  bool is_told = false;
  bool has_archive = false;
};
using Own = base::ProcessWide<Relay>;

}  // namespace

void open(MPI_Comm all) {
  const Own own;
  own->all = all;
  MPI_Comm_size(all, &own->size);
}

void tell(bool has_archive) {
  const Own own;
  if (own->all == MPI_COMM_NULL || std::exchange(own->is_told, true)) return;
  own->send(0, has_archive);
}

void tell_passed(int ranks) { Own()->send(ranks, false); }

bool have_all_passed() {
  if (!is_told()) return false;
  const Own own;
  return own->passed == own->size;
}

int note_passed(bool has_passed) {
  return (has_passed ? 1 : 0) - (std::exchange(Own()->has_passed, has_passed) ? 1 : 0);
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
  Own()->passed = 0;
  Own()->has_passed = false;
}

void close() {
  const Own own;
  MPI_Allreduce(MPI_IN_PLACE, &own->told, 1, MPI_INT, MPI_SUM, own->all);
  while (own->received < own->told) own->receive();
  MPI_Waitall(static_cast<int>(own->sends.size()), own->sends.data(), MPI_STATUSES_IGNORE);
  own->all = MPI_COMM_NULL;
}

}  // namespace sbx::checkpoint::stop_relay
