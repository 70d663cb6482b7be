#include "preload/fftw_pairs.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "preload/call.hpp"

namespace sbx::preload {
namespace {

// Rank 0 pairs with two peers, and so runs out while they still have room.
TEST(FftwPairs, AreLimitedForAllPlansTogetherAndBothRanksAgree) {
  const FftwPairs pairs;
  const int rank = rank_in(MPI_COMM_WORLD);
  const auto peers = rank == 0 ? std::vector{1, 2} : std::vector{0};
  const auto pairs_of_a_new_plan = [&](MPI_Comm& plan) {
    MPI_Comm_dup(MPI_COMM_WORLD, &plan);
    return std::ranges::count_if(peers, [&](int peer) {
      MPI_Comm pair = MPI_COMM_NULL;
      for (int call = 0; call < 6; ++call) pair = pairs.pair_for(plan, peer);
      return pair != MPI_COMM_NULL;
    });
  };
  std::vector<MPI_Comm> plans(140);
  std::ptrdiff_t made = 0;
  for (MPI_Comm& plan : plans) made += pairs_of_a_new_plan(plan);
  EXPECT_EQ(made, rank == 0 ? 256 : 128);

  MPI_Comm_free(plans.data());
  EXPECT_EQ(pairs_of_a_new_plan(plans[0]), std::ssize(peers));
  for (MPI_Comm& plan : plans) MPI_Comm_free(&plan);
}

}  // namespace
}  // namespace sbx::preload
