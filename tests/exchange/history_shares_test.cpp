#include "exchange/coding/history_shares.hpp"

#include <gtest/gtest.h>

#include <algorithm>

namespace sbx::exchange {
namespace {

TEST(HistoryShares, MoveMemoryToTheDearerChunkAlikeAtBothEnds) {
  const codec::Site out{.box = {{}, {1, 1, 1000}}, .sender = 0, .receiver = 1};
  const codec::Site back{.box = {{}, {1, 1, 3000}}, .sender = 1, .receiver = 0};
  const codec::Site elsewhere{.box = {{}, {1, 1, 1000}}, .sender = 0, .receiver = 2};
  HistoryShares first;
  HistoryShares second;
  const auto price = [](double need, double share) {
    return std::clamp(static_cast<int>(48 * (need - share)), 1, 63);
  };
  for (int round = 0; round < 30; ++round) {
    const int dear = price(2.1, first.of(0, out));
    const int cheap = price(1.3, second.of(1, back));
    first.note_price(0, out, dear);
    first.note_price(0, elsewhere, 63);
    first.note_price(1, back, cheap);
    second.note_price(1, back, cheap);
    second.note_price(0, out, dear);
    first.revise();
    second.revise();
    EXPECT_NEAR(first.of(0, out) + 3 * second.of(1, back), 4, 1e-12);
    EXPECT_EQ(first.of(0, elsewhere), 1);
  }
  EXPECT_NEAR(first.of(0, out), 1.6, 0.15);

  // A chunk that has gone raw lends nothing, since it may come back.
  first.note_price(0, out, 63);
  first.revise();
  EXPECT_DOUBLE_EQ(first.of(0, out), 1);
  EXPECT_EQ(first.of(1, back), 1);
}

}  // namespace
}  // namespace sbx::exchange
