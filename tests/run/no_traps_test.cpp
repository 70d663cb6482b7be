#include "verify/no_traps.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <future>
#include <thread>

#if defined(__x86_64__)
#include <xmmintrin.h>

namespace sbx::run {
namespace {

TEST(NoTraps, LetsOtherThreadsThroughAndGivesThemTheirTrapsBack) {
  std::promise<void> begun;
  std::promise<void> divided;
  std::promise<void> ended;
  const volatile double zero = 0;
  std::fenv_t clients;
  std::feclearexcept(FE_ALL_EXCEPT);
  feenableexcept(FE_DIVBYZERO);
  std::fegetenv(&clients);
  const auto has_begun = begun.get_future().share();
  const auto divide = [&] {
    has_begun.wait();
    const volatile double quotient = 1 / zero;
    EXPECT_TRUE(std::isinf(quotient));
  };
  std::jthread short_lived(divide);
  const std::jthread worker([&] {
    divide();
    divided.set_value();
    ended.get_future().wait();
    EXPECT_EQ(fegetexcept(), FE_DIVBYZERO);
    EXPECT_EQ(_mm_getcsr() & _MM_MASK_MASK, _MM_MASK_MASK & ~_MM_MASK_DIV_ZERO);
    EXPECT_EQ(zero + 1, 1);
  });
  fedisableexcept(FE_DIVBYZERO);
  {
    const NoTraps arithmetic(clients);
    begun.set_value();
    divided.get_future().wait();
    short_lived.join();
  }
  ended.set_value();
}

}  // namespace
}  // namespace sbx::run
#endif
