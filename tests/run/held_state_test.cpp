// A paused test's state comes back node for node, whoever held which nodes.
#include "verify/held_state.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <vector>

#include "record/nodes.hpp"

namespace sbx::run {
namespace {

constexpr Index3 kGrid{7, 5, 6};

/// One start's arrays, on its first `ranks`. Each `seed` cuts them otherwise: one into slabs, some
/// of them empty, and one into planes that are dealt in any order.
class Start {
 public:
  Start(int ranks, unsigned seed) {
    std::mt19937 random(seed);
    const int rank = comm.rank();
    const std::size_t axis = random() % 3;
    std::vector<std::int64_t> cuts{0, kGrid.at(axis)};
    while (std::ssize(cuts) <= ranks) cuts.push_back(static_cast<int>(random() % 6));
    std::ranges::sort(cuts);
    Box slab{{}, kGrid};
    slab.origin.at(axis) = cuts[std::min(rank, ranks)];
    slab.extent.at(axis) = cuts[std::min(rank + 1, ranks)] - slab.origin.at(axis);

    Indices planes;
    for (std::size_t each = 0; each < planes.size(); ++each) {
      planes[each].resize(kGrid.at(each));
      std::iota(planes[each].begin(), planes[each].end(), 0);
      std::ranges::shuffle(planes[each], random);
    }
    std::erase_if(planes.at(random() % 3), [=](auto plane) { return plane % ranks != rank; });

    floats_.resize(volume(slab.extent));
    constants_.resize(floats_.size());
    doubles_.resize(volume(extent_of(planes)));
    state.add({.item = "a", .array = Array<float>(std::span(floats_)), .grid = kGrid, .box = slab});
    state.add({.item = "b",
               .array = Array<float>(std::span(constants_)),
               .grid = kGrid,
               .box = slab,
               .constant = true});
    state.add({.item = "c",
               .array = Array<double>(std::span(doubles_)),
               .grid = kGrid,
               .box = {{}, extent_of(planes)},
               .indices = planes});
  }

  /// Returns how many values were not their node's number.
  int number_nodes() {
    int wrong = 0;
    state.for_each([&]<class T>(std::span<T> values, std::size_t array) {
      for_each_node(values, state[array], 0, [&](T& value, auto /*bits*/, std::int64_t node) {
        const auto number = static_cast<T>(1000 * (array + 1) + node);
        wrong += std::exchange(value, number) != number ? 1 : 0;
      });
    });
    return wrong;
  }

  /// As a restore on so many `ranks` does. The share of the rank `lost` does not come.
  void inherit(const Start& earlier, int ranks, std::int64_t pause = 1, int lost = -1) {
    for (int from = 0; from < comm.size(); ++from) {
      auto bytes = earlier.held.to_save();
      comm.broadcast(bytes, from);
      if (from % ranks == comm.rank() && from != lost) held.inherit(pause, std::move(bytes));
    }
  }

  comm::Communicator comm{MPI_COMM_WORLD};
  checkpoint::Checkpointer checkpointer{MPI_COMM_WORLD, {}};
  State state{comm};
  HeldState held{comm, state, checkpointer};

 private:
  std::vector<float> floats_;
  std::vector<float> constants_;
  std::vector<double> doubles_;
};

TEST(HeldState, ComesBackOnAnyBoxesAlsoThroughAStartThatOnlySavedIt) {
  for (int seed = 0; seed < 54; ++seed) {
    const std::array ranks{1 + seed % 3, 1 + seed / 3 % 3, 1 + seed / 9 % 3};
    Start first(ranks[0], seed);
    first.number_nodes();
    first.held.hold();
    Start second(ranks[1], seed + 100);
    second.inherit(first, ranks[1]);
    second.held.after_restore(1);
    Start third(ranks[2], seed < 27 ? seed : seed + 200);
    third.inherit(second, ranks[2]);
    third.held.after_restore(1);
    for (Start* start : {&first, &second, &third}) {
      start->state.set_zero();
      EXPECT_TRUE(start->held.release()) << seed;
      EXPECT_EQ(start->number_nodes(), 0) << seed;
    }
  }
}

TEST(HeldState, IsNotReleasedUnlessEachNodeComesOnceFromThatPause) {
  Start first(3, 1);
  first.held.hold();
  for (const unsigned seed : {1, 2}) {
    Start lacking(3, seed);
    lacking.inherit(first, 3, 1, 1);
    lacking.held.after_restore(1);
    EXPECT_FALSE(lacking.held.release());

    Start stale(3, seed);
    stale.inherit(first, 3, 2);
    stale.inherit(first, 3, 1, 1);
    stale.held.after_restore(1);
    EXPECT_FALSE(stale.held.release());

    Start twice(3, seed);
    twice.inherit(first, 3);
    twice.inherit(first, 3);
    twice.held.after_restore(1);
    EXPECT_FALSE(twice.held.release());
  }
}

}  // namespace
}  // namespace sbx::run
