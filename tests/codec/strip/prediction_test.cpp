#include "codec/strip/prediction.hpp"

#include <gtest/gtest.h>

#include <cstdint>
#include <random>

namespace sbx::codec {
namespace {

TEST(Prediction, DotIsExactForTheLoudestWords) {
  std::mt19937 random(1);
  for (int round = 0; round < 100; ++round) {
    strip::Run a;
    strip::Run b;
    std::int64_t sum = 0;
    for (int i = 0; i < strip::kGroup; ++i) {
      a[i] = static_cast<std::int16_t>(round == 0 ? 0x8000 : random());
      b[i] = static_cast<std::int16_t>(round == 0 ? 0x8000 : random());
      sum += std::int64_t{a[i]} * b[i];
    }
    EXPECT_EQ(strip::prediction().dot(a, b), sum);
  }
}

}  // namespace
}  // namespace sbx::codec
