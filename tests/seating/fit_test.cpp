#include <gtest/gtest.h>

#include "machines.hpp"

namespace sbx::seating {
namespace {

constexpr Index3 kGrid{250, 131, 3};

/// Five by three machines, whose four ranks are not neighbours in the ranks' order.
std::pair<std::vector<Box>, std::vector<int>> four_ranks_a_machine() {
  std::vector<Box> boxes;
  std::vector<int> machines;
  for (int i = 0; i < 10; ++i) {
    for (int j = 0; j < 6; ++j) {
      const Index3 origin{kGrid[0] * i / 10, kGrid[1] * j / 6, 0};
      boxes.push_back({origin, {kGrid[0] / 10, kGrid[1] * (j + 1) / 6 - origin[1], kGrid[2]}});
      machines.push_back(i / 2 * 3 + j / 2);
    }
  }
  return {boxes, machines};
}

TEST(FittedBoxes, HoldEachNodeOnceAndKeepAMachineInOneBlock) {
  const auto [boxes, machines] = four_ranks_a_machine();
  const Cuts even = cuts_of(kGrid, boxes, machines).value_or(Cuts{});
  ASSERT_EQ(even.place.size(), 15);
  for (unsigned seed = 0; seed < 30; ++seed) {
    std::mt19937 random(seed);
    const Cuts cuts = fit(even, unequal_machines(random, 15, seed / 20.0));
    ASSERT_TRUE(cuts.can_replace(even));
    const std::vector<Box> fitted = recut(boxes, machines, even, cuts);
    std::vector<int> owners(kGrid[0] * kGrid[1]);
    for (const auto& [origin, extent] : fitted) {
      for (auto i = origin[0]; i < origin[0] + extent[0]; ++i) {
        for (auto j = origin[1]; j < origin[1] + extent[1]; ++j) ++owners.at(i * kGrid[1] + j);
      }
    }
    EXPECT_EQ(std::ranges::count(owners, 1), owners.size());
    const Cuts found = cuts_of(kGrid, fitted, machines).value_or(Cuts{});
    EXPECT_EQ(found.thickness, cuts.thickness);
    EXPECT_EQ(found.place, cuts.place);
    EXPECT_LE(15 * std::ranges::max(cuts.thickness[0]) * std::ranges::max(cuts.thickness[1]),
              1.3 * kGrid[0] * kGrid[1]);
  }
  EXPECT_EQ(recut(boxes, machines, even, even), boxes);
}

// Else a machine's ranks cannot act as one block.
TEST(FittedBoxes, LieInStraightRowsAndColumns) {
  const auto [boxes, machines] = four_ranks_a_machine();
  const Cuts even = cuts_of(kGrid, boxes, machines).value_or(Cuts{});
  std::vector<int> ranks(boxes.size());
  std::iota(ranks.begin(), ranks.end(), 0);
  for (unsigned seed = 0; seed < 30; ++seed) {
    std::mt19937 random(seed);
    const Cuts cuts = fit(even, unequal_machines(random, 15, seed / 20.0));
    EXPECT_TRUE(cuts_of(kGrid, recut(boxes, machines, even, cuts), ranks)) << seed;
  }
}

// As 4,096 ranks on 480 machines have.
TEST(FittedBoxes, LeaveARankWithNoBoxAsItIs) {
  auto [boxes, machines] = four_ranks_a_machine();
  const Cuts even = cuts_of(kGrid, boxes, machines).value_or(Cuts{});
  std::mt19937 random(1);
  const Cuts cuts = fit(even, unequal_machines(random, 15, 1));
  std::vector<Box> fitted = recut(boxes, machines, even, cuts);
  for (const int machine : {7, 0}) {
    boxes.insert(boxes.begin(), Box{});
    fitted.insert(fitted.begin(), Box{});
    machines.insert(machines.begin(), machine);
  }
  ASSERT_EQ(cuts_of(kGrid, boxes, machines), even);
  EXPECT_EQ(recut(boxes, machines, even, cuts), fitted);

  machines.front() = 15;
  EXPECT_FALSE(cuts_of(kGrid, boxes, machines));
}

TEST(FittedBoxes, NeedAMeshOfMachines) {
  auto [boxes, machines] = four_ranks_a_machine();
  for (int rank = 0; rank < 60; ++rank) machines[rank] = rank / 4;
  EXPECT_FALSE(cuts_of(kGrid, boxes, machines));
}

TEST(StoredCuts, ServeOnlyTheirOwnGridAndMesh) {
  const Cuts cuts = even_cuts(4, 2, 100);
  Cuts shared_place = cuts;
  shared_place.place[0] = 1;
  Cuts empty_row = cuts;
  empty_row.thickness[0] = {0, 50, 25, 25};
  for (const Cuts& other :
       {even_cuts(4, 2, 101), even_cuts(2, 4, 100), shared_place, empty_row, {}})
    EXPECT_FALSE(other.can_replace(cuts));
}

TEST(Fit, BringsTheSlowestOfHundredsNearTheMedian) {
  for (const auto& [even, limit] :
       {std::pair{even_cuts(16, 8, 864), 1.4}, std::pair{even_cuts(32, 31, 2160), 1.55}}) {
    double before = 0;
    double after = 0;
    for (unsigned seed = 0; seed < 10; ++seed) {
      std::mt19937 random(seed);
      const auto costs = unequal_machines(random, static_cast<int>(even.place.size()));
      before += longest(even, costs) / kMedian_s / 10;
      after += longest(fit(even, costs), costs) / kMedian_s / 10;
    }
    std::printf("%zu machines: %.2f times the median, then %.2f\n", even.place.size(), before,
                after);
    EXPECT_GT(before, 2.2);
    EXPECT_LT(after, limit);
  }
}

}  // namespace
}  // namespace sbx::seating
