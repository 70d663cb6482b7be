#include "base/fiber.hpp"

#include <gtest/gtest.h>

#include <stdexcept>

namespace sbx::base {
namespace {

TEST(Fiber, PassesTheRoundingBothWaysAndAnErrorBack) {
  Fiber fiber([&] {
    EXPECT_EQ(std::fegetround(), FE_UPWARD);
    std::fesetround(FE_DOWNWARD);
    fiber.pause();
    throw std::range_error("the end");
  });
  std::fesetround(FE_UPWARD);
  EXPECT_TRUE(fiber.resume());
  EXPECT_EQ(std::fegetround(), FE_DOWNWARD);
  std::fesetround(FE_TONEAREST);
  EXPECT_THROW(fiber.resume(), std::range_error);
  EXPECT_EQ(std::fegetround(), FE_TONEAREST);
}

TEST(Fiber, MayResumeAnother) {
  int turns = 0;
  Fiber inner([&] {
    while (++turns < 3) inner.pause();
  });
  Fiber outer([&] {
    while (inner.resume()) outer.pause();
  });
  for (int turn = 1; outer.resume(); ++turn) EXPECT_EQ(turns, turn);
  EXPECT_EQ(turns, 3);
}

}  // namespace
}  // namespace sbx::base
