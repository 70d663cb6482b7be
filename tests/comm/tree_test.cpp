#include "comm/tree.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <vector>

namespace sbx::comm {
namespace {

struct Shape {
  int hops = 0;                     ///< The most between machines, from a rank to the root.
  int links = 0;                    ///< The most from one rank down to other machines.
  bool has_only_neighbours = true;  ///< On the launcher's ring.
};

Shape shape_of(Tree (*make)(std::span<const int>, int), const std::vector<int>& machines) {
  const int count = std::ranges::max(machines) + 1;
  std::vector<int> hops(machines.size());
  Shape shape;
  std::size_t reached = 1;
  for (int rank = 0; rank < std::ssize(machines); ++rank) {
    const Tree tree = make(machines, rank);
    int links = 0;
    for (const int child : tree.children()) {
      EXPECT_GT(child, rank);
      EXPECT_EQ(tree.toward(child), child);
      const auto distance = static_cast<unsigned>(machines[child] - machines[rank]);
      hops[child] = hops[rank] + (distance > 0 ? 1 : 0);
      links += distance > 0 ? 1 : 0;
      shape.has_only_neighbours &= std::popcount(distance) <= 1 && 2 * distance <= 0U + count;
      ++reached;
    }
    shape.links = std::max(shape.links, links);
  }
  EXPECT_EQ(reached, machines.size());
  shape.hops = std::ranges::max(hops);
  return shape;
}

std::vector<int> dealt(int ranks, int machines) {
  std::vector<int> all(ranks);
  for (int rank = 0; rank < ranks; ++rank) all[rank] = rank * machines / ranks;
  return all;
}

TEST(Tree, ShortMessagesCrossTwoLinksAmongAThousandMachines) {
  const Shape large = shape_of(Tree::wide, dealt(4096, 992));
  EXPECT_EQ(large.hops, 2);
  EXPECT_LE(large.links, 32);
  EXPECT_EQ(shape_of(Tree::wide, dealt(512, 128)).links, 11);
  EXPECT_EQ(shape_of(Tree::wide, dealt(64, 16)).hops, 1);
}

TEST(Tree, LongMessagesLeaveAMachineTwiceAtMostAndOnlyByTheLaunchersLinks) {
  for (const int machines : {1, 2, 3, 4, 5, 6, 7, 31, 32, 33, 128, 260, 992}) {
    const Shape shape = shape_of(Tree::narrow, dealt(2 * machines + 1, machines));
    EXPECT_LE(shape.links, 2);
    EXPECT_LE(shape.hops, std::bit_width(0U + machines) + 1) << machines;
    EXPECT_TRUE(shape.has_only_neighbours) << machines;
  }
}

TEST(Tree, EveryRankFindsEveryOtherWhereMachinesTakeRanksInTurn) {
  std::vector<int> machines(61);
  for (int rank = 0; rank < std::ssize(machines); ++rank) machines[rank] = rank % 19;
  for (const auto make : {Tree::wide, Tree::narrow}) {
    shape_of(make, machines);
    for (int from = 0; from < std::ssize(machines); ++from) {
      for (int goal = 0; goal < std::ssize(machines); ++goal) {
        int at = from;
        for (int hop = 0; hop < 16; ++hop) at = make(machines, at).toward(goal).value_or(at);
        ASSERT_EQ(at, goal);
      }
    }
  }
}

}  // namespace
}  // namespace sbx::comm
