#include "verify/verdict/history.hpp"

#include <gtest/gtest.h>

#include "verify/verdict/stored.hpp"

namespace sbx::run {
namespace {

Findings priced(std::uint64_t layout, double rise = 1) {
  return {.layout = layout,
          .costs = {{}},
          .price_reading = 1 / rise,
          .item_unit = rise,
          .rounding_costs = {1, 1},
          .rise = rise};
}

class History : public testing::Test {
 protected:
  /// A start under these findings books its steps, and a restart its checkpoint.
  void start(const Findings& findings, double on_steps, double on_restart = 0) {
    history_.note_prices(findings);
    totals_.ledger.book_steps(1, on_steps);
    totals_.ledger.book_restart(on_restart);
    history_ = StoredVerdict::read(StoredVerdict{.history = history_}.write()).history;
    history_.count(totals_, findings);
  }

  Totals totals_{budget::Ledger({.tolerance = 1e-3, .steps = 100})};
  ErrorHistory history_;
};

TEST_F(History, KnowsOfNoiseOnEveryEarlierLayout) {
  start(priced(7), 1);
  EXPECT_FALSE(history_.has_moved(priced(7), true));
  EXPECT_TRUE(history_.has_moved(priced(7), false));
  start(priced(8), 0);
  EXPECT_FALSE(history_.has_moved(priced(7), true));
  start(priced(8), 1);
  start(priced(7), 1);
  EXPECT_TRUE(history_.has_moved(priced(7), true));
}

TEST_F(History, WeighsSeamsByTheNoiseThatEnteredThere) {
  history_.note_boxes({{0, 0, 1}, {0, 16, 1}});
  start(priced(7), 3);
  history_.note_boxes({{0, 0, 1}, {0, 10, 1}});
  start(priced(8), 1);
  std::vector<double> weights;
  for (const Seam& seam : history_.seams()) weights.push_back(seam.weight);
  EXPECT_EQ(weights, (std::vector<double>{4, 1, 3}));
}

TEST_F(History, KnowsEachArrayThatARestartHasRounded) {
  Findings fewer = priced(7);
  fewer.rounding_costs[1] = 0;
  start(fewer, 1, 1);
  EXPECT_FALSE(history_.has_other_rounding(priced(7)));
  start(priced(7), 1, 1);
  start(fewer, 1);
  EXPECT_TRUE(history_.has_other_rounding(fewer));
}

TEST_F(History, ChargesEachErrorFromItsOwnPriceAndOnlyOnce) {
  start(priced(7, 1), 1);
  start(priced(7, 2), 2);
  history_.note_prices(priced(7, 6));
  EXPECT_DOUBLE_EQ(history_.undercharge(), 4);
  totals_.ledger.reprice(4);
  history_.note_charges(totals_.ledger);
  start(priced(7, 6), 1);
  EXPECT_EQ(history_.undercharge(), 1);
}

TEST_F(History, TakesAnEarlierReleasesRiseFromItsReading) {
  for (const auto& [rise_now, least, most] : {std::tuple{3.0, 1.0, 1.0}, {12, 3, 4}}) {
    Findings stored = priced(7, 3);
    stored.rise = 0;
    history_ = {};
    history_.forget();
    start(stored, 1);
    EXPECT_TRUE(history_.has_moved(stored, true));
    history_.note_prices(priced(7, rise_now));
    EXPECT_GE(history_.undercharge(), least);
    EXPECT_LE(history_.undercharge(), most);
  }
}

TEST_F(History, EndsWithItsPass) {
  start(priced(7), 1, 1);
  totals_ = {.ledger = budget::Ledger({}), .steps_given_up = 50};
  start(priced(8), 5);
  EXPECT_FALSE(history_.has_moved(priced(8), true));
  EXPECT_FALSE(history_.has_other_rounding({}));
}

}  // namespace
}  // namespace sbx::run
