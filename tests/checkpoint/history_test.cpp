// Whether the promises on copies, racks, neighbours, anchors and archives still hold after a long
// history of single losses.
#include "simulation/history.hpp"

#include <gtest/gtest.h>

#include <cstdlib>

namespace sbx::checkpoint::simulation {
namespace {

TEST(Histories, EveryPieceKeepsThePromisesAfterEachRepair) {
  constexpr int kLosses = 30;
  const char* wanted = std::getenv("SBX_SCHEDULES");
  std::int64_t pieces = 0;
  std::int64_t surplus = 0;
  for (int seed = 0; seed < (wanted != nullptr ? std::atoi(wanted) : 16); ++seed) {
    History history(seed, 7 + seed % 13, kLosses);
    const auto story = [&] {
      history.finish_a_shot();
      history.go_on(2);
      for (int loss = 0; loss < kLosses; ++loss) {
        history.lose_one();
        history.tend();
        history.go_on(history.site.below(4));
      }
      if (history.has_archive() && history.archived().empty())
        throw Violation{"the archive never got a checkpoint"};
    };
    EXPECT_EQ(verdict(history.schedule, story), "") << "seed " << seed;
    pieces += history.pieces;
    surplus += history.surplus;
  }
  std::printf("%ld pieces had %ld copies over their number\n", pieces, surplus);
  // The promises must not be kept by piling up copies.
  EXPECT_LT(surplus, pieces / 4);
}

}  // namespace
}  // namespace sbx::checkpoint::simulation
