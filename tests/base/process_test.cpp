#include "base/process.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <array>
#include <chrono>

namespace sbx::base {
namespace {

TEST(Errors, ThatNobodyReadsHoldTheProcessForASecond) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  ASSERT_EQ(write(ends[1], "x", 1), 1);
  const int own = dup(STDERR_FILENO);
  dup2(ends[1], STDERR_FILENO);
  const auto start = std::chrono::steady_clock::now();
  let_errors_out();
  const auto waited = std::chrono::steady_clock::now() - start;
  dup2(own, STDERR_FILENO);
  for (const int descriptor : {own, ends[0], ends[1]}) close(descriptor);
  EXPECT_GE(waited, std::chrono::seconds(1));
}

}  // namespace
}  // namespace sbx::base
