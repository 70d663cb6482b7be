#include <gtest/gtest.h>

#include <cmath>
#include <functional>
#include <utility>

#include "preload/governor.hpp"

namespace sbx::preload {
namespace {

/// The time of a run over that of plain MPI. `relative(call)` is sbx's time for a call over MPI's.
double slowdown(bool lossy, int calls, double link_bytes_per_s,
                const std::function<double(int)>& relative) {
  constexpr std::int64_t bytes = 1'000'000;
  Governor governor(1, lossy);
  Cost cost;
  double total = 0;
  for (int call = 0; call < calls; ++call) {
    const double share = governor.engaged() ? relative(call) : 1;
    total += share;
    if (governor.timing()) {
      cost.bytes += bytes;
      cost.nanoseconds += std::llround(1e9 * share * bytes / link_bytes_per_s);
    }
    if (governor.count_call()) governor.review(std::exchange(cost, {}));
  }
  return total / calls;
}

TEST(Governor, LeavesAFastLinkAlone) {
  EXPECT_EQ(slowdown(true, 100'000, 2e9, [](int) { return 5; }), 1);
}

TEST(Governor, KeepsAGain) {
  EXPECT_LT(slowdown(true, 100'000, 25e6, [](int) { return 0.2; }), 0.21);
}

TEST(Governor, LostTrialsStayUnderThreePercentOfARunOfAnyLength) {
  for (int calls = 1; calls < 20'000; calls += 1 + calls / 50) {
    EXPECT_LT(slowdown(false, calls, 25e6, [](int) { return 1.25; }), 1.03) << calls;
  }
}

TEST(Governor, StandsBackWhenTheGainEnds) {
  EXPECT_LT(slowdown(false, 20'000, 25e6, [](int call) { return call < 500 ? 0.9 : 1.5; }), 1.01);
}

}  // namespace
}  // namespace sbx::preload
