#include "run/fiber.hpp"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <array>
#include <stdexcept>

namespace sbx::run {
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

TEST(Fiber, HasTheStackThatTheLimitAllows) {
  rlimit old{};
  getrlimit(RLIMIT_STACK, &old);
  const rlimit raised{64 << 20, old.rlim_max};
  if (setrlimit(RLIMIT_STACK, &raised) != 0) GTEST_SKIP() << "the hard limit is lower";
  int pages = 0;
  Fiber fiber([&] {
    std::array<volatile char, 48 << 20> local{};
    for (auto i = std::ssize(local) - 1; i >= 0; i -= 4096) {
      local.at(i) = 1;
      pages += local.at(i);
    }
  });
  setrlimit(RLIMIT_STACK, &old);
  fiber.resume();
  EXPECT_EQ(pages, 48 << 8);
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
}  // namespace sbx::run
