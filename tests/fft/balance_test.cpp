// The deal of the hubs' work by speed, against machines whose times follow its own model.
#include "spectral/fft/star/balance.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

namespace sbx::spectral::star {
namespace {

constexpr std::int64_t kBands = 54;
constexpr std::array<std::int64_t, 2> kParts{16, 8};
constexpr std::array<std::int64_t, 2> kSides{54, 108};
constexpr Workload kWorkload{3.2, {864 + 0.8 * 288, 1.8 * 144}};

Blocks even_blocks() {
  Mesh mesh{{}, std::vector<int>(kParts[kX] * kParts[kY])};
  std::iota(mesh.ranks.begin(), mesh.ranks.end(), 0);
  for (const int axis : {kX, kY}) {
    for (std::int64_t i = 0; i < kParts.at(axis); ++i)
      mesh.cuts.at(axis).push_back({i * kSides.at(axis), kSides.at(axis)});
  }
  return Blocks::apart(mesh);
}

class Machines : public testing::Test {
 protected:
  /// Of each block under the present deal, over that under the even one.
  [[nodiscard]] std::vector<double> work() const {
    const auto of = [&](bool is_even) {
      std::vector all(slowness.size(), kWorkload.of_strip * kBands * kSides[kX] * kSides[kY]);
      for (const int axis : {kX, kY}) {
        for (std::int64_t line = 0; line < kParts.at(1 - axis); ++line) {
          const Seat seat = moved({}, 1 - axis, line);
          auto portions = deal.portions(seat, axis);
          const Moves moves = is_even ? Moves() : balance.moves(seat);
          for (const auto& [place, hub] : moves.at(axis)) portions.at(place).hub = hub;
          for (const auto& [band, lines, hub] : portions) {
            const auto [row, column] = moved(seat, axis, hub);
            all[row * kParts[kY] + column] += kWorkload.of_line.at(axis) * lines.size;
          }
        }
      }
      return all;
    };
    auto shares = of(false);
    std::ranges::transform(shares, of(true), shares.begin(), std::divides());
    return shares;
  }
  [[nodiscard]] double longest() const {
    auto times = work();
    std::ranges::transform(times, slowness, times.begin(), std::multiplies());
    return std::ranges::max(times);
  }

  /// Takes so many windows of uses. Returns how often portions moved.
  int run(int windows, double least_use_s = 0) {
    int changes = 0;
    std::normal_distribution scatter(1.0, 0.03);
    for (; windows > 0; --windows) {
      while (balance.report({}).empty()) balance.note({});
      std::vector<double> reports;
      const double use_s = std::max(0.2 * longest(), least_use_s);
      for (std::size_t block = 0; const double share : work())
        reports.insert(reports.end(), {0.2 * share * slowness[block++] * scatter(random), use_s});
      changes += balance.decide(reports) ? 1 : 0;
    }
    return changes;
  }

  Blocks blocks = even_blocks();
  Deal deal{blocks, kBands, {54, 18}, kX};
  Balance balance{deal, kBands, kWorkload};
  std::vector<double> slowness = std::vector(blocks.ranks.size(), 1.0);
  std::mt19937 random{1};
};

TEST_F(Machines, KeepTheEvenDealIfTheyAreAlike) { EXPECT_EQ(run(30), 0); }

TEST_F(Machines, RelieveTheSlowOnesAndThenRest) {
  for (double& one : slowness) one = std::exp(std::normal_distribution(0.0, 0.12)(random));
  slowness[37] = 2;
  slowness[38] = 1.7;
  EXPECT_GT(run(4), 0);
  EXPECT_LT(longest(), 2 / 1.35);
  EXPECT_LT(std::ranges::max(work()), 1.12);
  EXPECT_EQ(run(30), 0);
}

TEST_F(Machines, FollowASlownessThatMoves) {
  slowness[5] = 2;
  run(4);
  std::swap(slowness[5], slowness[99]);
  run(8);
  EXPECT_LT(longest(), 2 / 1.35);
}

TEST_F(Machines, GoBackToTheEvenDealOnceTheLinksSetTheStep) {
  slowness[5] = 2;
  run(4);
  EXPECT_EQ(run(4, 1), 1);
  EXPECT_EQ(work(), std::vector(slowness.size(), 1.0));
}

}  // namespace
}  // namespace sbx::spectral::star
