#include "store/placement.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "checkpoint/protocol/fence.hpp"

namespace sbx::checkpoint {
namespace {

/// One rank on each, with the racks filled in order.
Placement cluster_of(int machines, int racks = 1) {
  std::vector<Machine> all(machines);
  for (int m = 0; m < machines; ++m)
    all[m] = {std::to_string(m), std::to_string(m * racks / machines), {m}};
  return Placement(all);
}

PieceSet save_after(const Placement& placement, const PieceSet& parent) {
  const int shift = placement.shift_unlike(parent);
  PieceSet set;
  for (int rank = 0; rank < placement.rank_count(); ++rank) {
    auto& holders = set.pieces.emplace_back().holders;
    while (holders.size() < 2)
      holders.push_back(placement.next_holder({rank, 2, shift}, holders, {}).value());
  }
  return set;
}

TEST(Placement, ASpareIsNoPartnerOfItsNeighboursInTheList) {
  constexpr int kMachines = 10;
  for (int seat = 0; seat < kMachines; ++seat) {
    std::vector<Machine> all = cluster_of(kMachines).machines();
    for (int m = 0; m < kMachines; ++m) all[m].member = m == seat ? kMachines : m;
    const Placement placement(all);
    PieceSet set;
    for (int save = 0; save < 2; ++save) {
      set = save_after(placement, set);
      for (const PieceEntry& piece : set.pieces) {
        const int distance = std::abs(all[piece.holders[0]].member - all[piece.holders[1]].member);
        EXPECT_GE(distance, kMachines / 2 - 1) << seat;
      }
    }
  }
}

TEST(Placement, ACheckpointAndItsParentShareNoPartnersAndLoadMachinesAlike) {
  for (int machines = 4; machines <= 40; ++machines) {
    // Two racks of two have only four pairs that cross, so `Fallback` asks for third copies there.
    const int racks = machines == 4 ? 1 : 1 + machines % 3;
    const Placement placement = cluster_of(machines, racks);
    PieceSet parent = save_after(placement, {});
    for (int save = 0; save < 4; ++save) {
      const PieceSet child = save_after(placement, parent);
      std::vector<int> load(machines);
      for (const PieceEntry& piece : child.pieces) {
        for (const int holder : piece.holders) ++load[holder];
        EXPECT_FALSE(placement.is_exposed(piece.holders, {})) << machines;
        for (const PieceEntry& old : parent.pieces) {
          EXPECT_FALSE(std::ranges::is_permutation(piece.holders, old.holders)) << machines;
        }
      }
      // Where the racks differ by a machine, one copy may have to move.
      EXPECT_GE(std::ranges::count(load, 2), machines - (machines % racks == 0 ? 0 : 2))
          << machines;
      EXPECT_GE(std::ranges::min(load), 1) << machines;
      EXPECT_LE(std::ranges::max(load), 3) << machines;
      EXPECT_EQ(placement.shift_like(child), placement.shift_unlike(parent));
      parent = child;
    }
  }
}

TEST(Placement, CopiesLieNearlyHalfOfTheMachinesApart) {
  const Placement placement = cluster_of(128);
  PieceSet set;
  for (int save = 0; save < 4; ++save) {
    set = save_after(placement, set);
    for (const PieceEntry& piece : set.pieces) {
      EXPECT_NEAR(std::abs(piece.holders[0] - piece.holders[1]), 64, 1);
    }
  }
}

TEST(Placement, CopiesCrossRacksOfEqualSize) {
  for (const int racks : {2, 3, 4}) {
    const Placement placement = cluster_of(24, racks);
    PieceSet set;
    for (int save = 0; save < 4; ++save) {
      set = save_after(placement, set);
      for (const PieceEntry& piece : set.pieces) {
        EXPECT_NE(piece.holders[0] * racks / 24, piece.holders[1] * racks / 24);
      }
    }
  }
}

TEST(Placement, GoesRoundFailedMachinesUntilNoneIsLeft) {
  const Placement placement = cluster_of(4);
  EXPECT_EQ(placement.next_holder({0, 2, 2}, {}, {0, 2}), 3);
  EXPECT_EQ(placement.next_holder({0, 2, 2}, {3}, {0, 2}), 1);
  EXPECT_EQ(placement.next_holder({0, 2, 2}, {3}, {0, 1, 2}), std::nullopt);
}

TEST(Placement, TheRingClosesOverAnExcludedMachine) {
  Placement placement = cluster_of(6);
  placement.exclude(5);
  placement.exclude(2);
  EXPECT_TRUE(placement.is_excluded(2) && placement.is_excluded(5) && !placement.is_excluded(3));
  const PieceSet set = save_after(placement, {});
  EXPECT_EQ(set.pieces[1].holders, (std::vector{1, 4}));
  EXPECT_EQ(set.pieces[2].holders, (std::vector{3, 0}));
  EXPECT_EQ(set.pieces[5].holders, (std::vector{0, 3}));
}

TEST(Quorum, NeedsAMajorityThatHasNotForgotten) {
  const std::vector<std::string> four{"a", "b", "c", "d"};
  EXPECT_TRUE(is_quorum(four, {"a", "b", "c", "x"}, {"a", "b"}));
  EXPECT_FALSE(is_quorum(four, {"a", "b", "x", "y"}, {"a", "b", "x", "y"}));
  EXPECT_FALSE(is_quorum(four, {"a", "b", "c"}, {"a"}));
  EXPECT_FALSE(is_quorum(four, {"a", "b", "c", "d"}, {"a"}));
}

}  // namespace
}  // namespace sbx::checkpoint
