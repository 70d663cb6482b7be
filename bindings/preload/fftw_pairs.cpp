#include "preload/fftw_pairs.hpp"

#include <algorithm>
#include <array>
#include <atomic>
#include <vector>

#include "comm/request.hpp"
#include "preload/call.hpp"

namespace sbx::preload {
namespace {

// Each pair takes three communicators, and an MPI may have as few as 2,000.
constexpr int kMostRanks = 64;
constexpr int kMostPairs = 256;  // Of a process, for all its plans.
// The plans that FFTW only tries out are not worth a communicator.
constexpr int kCallsBeforeAPair = 4;

std::atomic<int> pairs_in_use;

struct Peer {
  int calls = 0;
  MPI_Comm pair = MPI_COMM_NULL;
};

/// One for each rank of the communicator, or none if it has too many.
using Peers = std::vector<Peer>;

void free_pair(MPI_Comm& pair) {
  MPI_Comm_free(&pair);
  --pairs_in_use;
}

/// Null if either rank has too many.
MPI_Comm make_pair(MPI_Comm comm, int peer) {
  const int rank = rank_in(comm);
  const std::array ranks{std::min(rank, peer), std::max(rank, peer)};
  MPI_Group all = MPI_GROUP_NULL;
  MPI_Group two = MPI_GROUP_NULL;
  MPI_Comm_group(comm, &all);
  MPI_Group_incl(all, ranks.size(), ranks.data(), &two);
  MPI_Comm pair = MPI_COMM_NULL;
  comm::check(MPI_Comm_create_group(comm, two, 0, &pair), "MPI_Comm_create_group");
  MPI_Group_free(&two);
  MPI_Group_free(&all);
  int most = ++pairs_in_use;
  comm::check(MPI_Allreduce(MPI_IN_PLACE, &most, 1, MPI_INT, MPI_MAX, pair), "MPI_Allreduce");
  if (most > kMostPairs) free_pair(pair);
  return pair;
}

int on_free(MPI_Comm /*comm*/, int /*key*/, void* attribute, void* /*state*/) {
  auto* peers = static_cast<Peers*>(attribute);
  for (auto& peer : *peers) {
    if (peer.pair != MPI_COMM_NULL) free_pair(peer.pair);
  }
  delete peers;
  return MPI_SUCCESS;
}

}  // namespace

FftwPairs::FftwPairs() { MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, on_free, &key_, nullptr); }

MPI_Comm FftwPairs::pair_for(MPI_Comm comm, int peer) const {
  Peers* peers = nullptr;
  int found = 0;
  MPI_Comm_get_attr(comm, key_, &peers, &found);
  if (found == 0) {
    const int ranks = size_of(comm);
    peers = new Peers(ranks <= kMostRanks ? ranks : 0);
    MPI_Comm_set_attr(comm, key_, peers);
  }
  if (peers->empty()) return MPI_COMM_NULL;
  auto& [calls, pair] = peers->at(peer);
  if (calls < kCallsBeforeAPair && ++calls == kCallsBeforeAPair) pair = make_pair(comm, peer);
  return pair;
}

}  // namespace sbx::preload
