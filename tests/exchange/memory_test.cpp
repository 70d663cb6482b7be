#include "exchange/coding/memory.hpp"

#include <gtest/gtest.h>

namespace sbx::exchange {
namespace {

TEST(Memory, PairsGetEnoughOrNothingAndStayWithinTheRate) {
  for (const double rate : {0.0, 0.1, 0.45, 0.99, 1.0, 3.0}) {
    double spent = 0;
    for (int place = 0; place < 100; ++place) {
      const double given = rate_for_pair(rate, place);
      EXPECT_TRUE(given == 0 || given >= 2);
      spent += given;
      EXPECT_LE(spent, 2 * rate * (place + 1) + 1e-9);
    }
    EXPECT_GT(spent, 2 * rate * 100 - 2.1);
  }
}

}  // namespace
}  // namespace sbx::exchange
