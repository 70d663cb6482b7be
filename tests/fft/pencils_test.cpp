// Where the fields lie, at sizes that no test can run.
#include "spectral/fft/pencils.hpp"

#include <gtest/gtest.h>

namespace sbx::spectral::fft {
namespace {

TEST(Pencils, ShareTheWorkAndTheLoudWavenumbersAmong4096Ranks) {
  constexpr int kRanks = 4096;
  for (const auto& [side, per_machine] : {std::pair{2048, 64}, {2048, 1}, {6300, 4}, {2039, 64}}) {
    const Index3 grid{side, side, side};
    std::vector<int> machines(kRanks);
    for (int rank = 0; rank < kRanks; ++rank) machines[rank] = rank / per_machine;
    const Decomposition decomposition(grid, machines, true, {.method = Method::fft});
    const auto mesh = Mesh::of(grid, decomposition.homes()).value();
    EXPECT_EQ(mesh.ranks.size(), kRanks);
    const double share = static_cast<double>(volume(grid)) / 2 / kRanks;
    for (const int rank : {0, 63, 2077, kRanks - 1}) {
      const Pencils pencils(grid, true, mesh, machines, rank);
      EXPECT_GE(pencils.rounds(), 2);
      EXPECT_LE(pencils.peers[kX].size() + pencils.peers[kY].size(), 320);
      for (const auto size : pencils.sizes) EXPECT_NEAR(size / share, 1, 0.12);

      double kz = 0;
      for (const auto& band : pencils.rows) kz += static_cast<double>(band.first_kz);
      EXPECT_NEAR(kz / pencils.rounds() / side, 0.25, 0.03);
      const auto low = std::ranges::count_if(
          pencils.own_ky(), [&](auto ky) { return std::min(ky, grid[kY] - ky) < grid[kY] / 8; });
      EXPECT_NEAR(low, pencils.own_hand.size / 4.0, 1.5);
    }
  }
}

}  // namespace
}  // namespace sbx::spectral::fft
