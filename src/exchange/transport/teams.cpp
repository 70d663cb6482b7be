#include "exchange/transport/teams.hpp"

#include <algorithm>
#include <array>
#include <string>
#include <vector>

#include "base/environment.hpp"
#include "exchange/transport/tags.hpp"

namespace sbx::exchange {
namespace {

/// A captain copies all of its team's bytes, and may hold them all at once.
constexpr std::int64_t kMostTeamBytes = 4 << 20;
constexpr std::int64_t kMostTeamRanks = 64;
/// A round is worth its messages within the machine once it has this many of a rank's bytes.
constexpr std::int64_t kRoundBytes = 128 << 10;
constexpr std::int64_t kMostRounds = 8;

constexpr std::int64_t kMostMeanBlockBytes = 16 << 10;
/// Blocks that will shrink by this much count as small too, once machines are many.
constexpr std::int64_t kUsualRatio = 16;
constexpr int kManyMachines = 16;
/// Two more hops must be paid for by the messages that they save.
constexpr std::int64_t kLeastMeanPeers = 12;
constexpr std::int64_t kLeastMessagesSaved = 2;

/// The most bytes that a rank sends to a peer on another machine, and gets from it.
struct Flow {
  int peer = 0;
  std::int64_t out = 0;
  std::int64_t in = 0;
};

std::vector<Flow> far_flows(const Placement& placement, const Layout& layout, int value_bytes) {
  std::map<int, Flow> by_peer;
  const auto add = [&](const std::vector<Block>& blocks, std::int64_t Flow::*bytes) {
    for (const Block& block : blocks) {
      if (placement.route_to(block.peer) != Route::far) continue;
      // However the block is cut, a chunk's header and address take under 64 bytes.
      const std::int64_t values = volume(block.extent);
      const std::int64_t most_chunks = 1 + 8 * values / kMostChunkValues;
      by_peer.try_emplace(block.peer, Flow{block.peer}).first->second.*bytes +=
          values * value_bytes + 64 * most_chunks;
    }
  };
  add(layout.send, &Flow::out);
  add(layout.receive, &Flow::in);
  std::vector<Flow> flows;
  flows.reserve(by_peer.size());
  for (const auto& [peer, flow] : by_peer) flows.push_back(flow);
  return flows;
}

std::vector<int> captain_of_each_rank(const std::vector<int>& machines, std::size_t most_ranks) {
  std::vector<std::vector<int>> ranks_of(std::ranges::max(machines) + 1);
  for (int rank = 0; rank < std::ssize(machines); ++rank) ranks_of[machines[rank]].push_back(rank);
  std::vector<int> captains(machines.size());
  for (const auto& ranks : ranks_of) {
    const std::size_t teams = (ranks.size() + most_ranks - 1) / most_ranks;
    const std::size_t team_ranks = (ranks.size() + teams - 1) / teams;
    for (std::size_t i = 0; i < ranks.size(); ++i) captains[ranks[i]] = ranks[i - i % team_ranks];
  }
  return captains;
}

void add_parcel(std::vector<Block>& blocks, int peer, std::int64_t most_bytes) {
  const Index3 extent{1, 1, most_bytes};
  if (most_bytes > 0) blocks.push_back({peer, 0, extent, dense_strides(extent)});
}

Flow total(const std::vector<Flow>& flows) {
  Flow sum;
  for (const Flow& flow : flows) sum = {0, sum.out + flow.out, sum.in + flow.in};
  return sum;
}

/// Even with nothing in them, so that neither end can get two exchanges ahead of the other.
void add_rounds(RelayRoutes& routes, int peer, std::int64_t most_sent, std::int64_t most_received) {
  for (std::int64_t round = 0; round < routes.rounds; ++round) {
    add_parcel(routes.home.send, peer, 1 + most_sent);
    add_parcel(routes.home.receive, peer, 1 + most_received);
  }
}

RelayRoutes route_through(const comm::Communicator& comm, const std::vector<int>& captains,
                          const std::vector<Flow>& mine, std::int64_t rounds) {
  const int captain = captains[comm.rank()];
  RelayRoutes routes;
  routes.is_captain = captain == comm.rank();
  routes.rounds = rounds;
  if (!routes.is_captain) {
    add_rounds(routes, captain, total(mine).out, total(mine).in);
    comm.send(std::as_bytes(std::span(mine)), captain, kTeamTag).wait();
    return routes;
  }
  std::map<int, Flow> by_captain;
  for (int member = 0; member < comm.size(); ++member) {
    if (captains[member] != captain) continue;
    const std::vector<Flow> flows =
        member == captain ? mine : comm.receive_all<Flow>(member, kTeamTag).second;
    if (member != captain) add_rounds(routes, member, total(flows).in, total(flows).out);
    routes.next[member] = member;
    for (const Flow& flow : flows) {
      const int other = captains[flow.peer];
      by_captain[other].out += flow.out;
      by_captain[other].in += flow.in;
      if (flow.out == 0) continue;
      routes.next[flow.peer] = other;
      ++routes.flows[other];
    }
  }
  for (const auto& [other, flow] : by_captain) {
    add_parcel(routes.across.send, other, flow.out);
    add_parcel(routes.across.receive, other, flow.in);
  }
  return routes;
}

}  // namespace

std::optional<RelayRoutes> plan_relay(const comm::Communicator& comm, const Placement& placement,
                                      const Layout& layout, int value_bytes, Payload payload) {
  const std::string wish = base::environment_text("SBX_COMBINE");
  const std::vector<Flow> flows = far_flows(placement, layout, value_bytes);
  const Flow sum = total(flows);
  const auto peers = std::ranges::count_if(flows, [](const Flow& flow) { return flow.out > 0; });
  const auto rank_bytes = comm.all_reduce(std::max(sum.out, sum.in), MPI_MAX);

  std::array<std::int64_t, 5> sums{peers, sum.out, peers > 0, wish == "0", wish == "1"};
  comm.start_all_reduce(std::span<std::int64_t>(sums), MPI_SUM).wait();
  const auto [messages, bytes, senders, forbidding, forcing] = sums;
  const bool pays =
      payload == Payload::raw
          ? bytes <= kMostMeanBlockBytes * messages && messages >= kLeastMeanPeers * senders
          : bytes <= kUsualRatio * kMostMeanBlockBytes * messages &&
                std::ranges::max(placement.machines) + 1 >= kManyMachines;
  const bool small = pays && 2 * rank_bytes <= kMostTeamBytes;
  if (messages == 0 || forbidding > 0 || (!small && forcing == 0)) return std::nullopt;

  const auto team_ranks = std::clamp<std::int64_t>(kMostTeamBytes / rank_bytes, 2, kMostTeamRanks);
  RelayRoutes routes =
      route_through(comm, captain_of_each_rank(placement.machines, team_ranks), flows,
                    std::clamp<std::int64_t>(rank_bytes / kRoundBytes, 1, kMostRounds));
  const auto parcels = comm.all_reduce<std::int64_t>(std::ssize(routes.across.send), MPI_SUM);
  if (forcing == 0 && messages < kLeastMessagesSaved * parcels) return std::nullopt;
  return routes;
}

}  // namespace sbx::exchange
