#include "exchange/layout/teams.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <set>
#include <vector>

namespace sbx::exchange {
namespace {

std::vector<int> machines_of(int ranks, int per_machine) {
  std::vector<int> machines(ranks);
  for (int rank = 0; rank < ranks; ++rank) machines[rank] = rank / per_machine;
  return machines;
}

/// The ranks on other machines that each rank sends to, when `swap` says which pairs exchange.
std::vector<std::set<int>> far_peers(const std::vector<int>& machines,
                                     const std::function<bool(int, int)>& swap) {
  const Teams teams(machines);
  std::vector<std::set<int>> peers(machines.size());
  for (int sender = 0; sender < std::ssize(machines); ++sender) {
    for (int receiver = 0; receiver < std::ssize(machines); ++receiver) {
      if (machines[sender] == machines[receiver] || !swap(sender, receiver)) continue;
      int hops = 0;
      int crossings = 0;
      for (int at = sender; at != receiver && ++hops <= 3; at = teams.next(at, receiver)) {
        const int next = teams.next(at, receiver);
        if (machines[next] == machines[at]) continue;
        peers[at].insert(next);
        ++crossings;
      }
      EXPECT_LE(hops, 3);
      EXPECT_EQ(crossings, 1);
    }
  }
  return peers;
}

std::size_t most(const std::vector<std::set<int>>& peers) {
  return std::ranges::max(peers, {}, &std::set<int>::size).size();
}

TEST(Teams, ShareTheMessagesOf64By64PencilsEvenly) {
  const auto row = [](int a, int b) { return a / 64 == b / 64; };
  const auto column = [](int a, int b) { return a % 64 == b % 64; };
  // A row has 15 other machines, and a column 63.
  EXPECT_EQ(most(far_peers(machines_of(4096, 4), row)), 4);
  EXPECT_EQ(most(far_peers(machines_of(4096, 4), column)), 16);
  // A row has 4 teams on another machine, and a column 63.
  EXPECT_EQ(most(far_peers(machines_of(4096, 32), row)), 1);
  EXPECT_EQ(most(far_peers(machines_of(4096, 32), column)), 8);
}

TEST(Teams, UseOneConnectionForBothWaysOnUnevenMachines) {
  auto machines = machines_of(60, 11);
  machines.insert(machines.end(), {6, 0, 7, 7, 3});
  const auto peers = far_peers(machines, [](int, int) { return true; });
  for (int rank = 0; rank < std::ssize(peers); ++rank) {
    for (const int peer : peers[rank]) EXPECT_TRUE(peers[peer].contains(rank));
  }
}

}  // namespace
}  // namespace sbx::exchange
