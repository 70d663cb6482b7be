#include "base/arithmetic.hpp"

#include <gtest/gtest.h>

#if defined(__x86_64__)
#include <xmmintrin.h>
#endif

namespace sbx::base {
namespace {

// As when a solver's step, which sbx has called, sets its own modes and applies an operator.
TEST(DefaultArithmetic, HoldsInACallFromTheClientsCallback) {
  const DefaultArithmetic solving;
  std::fesetround(FE_TOWARDZERO);
  feenableexcept(FE_INVALID);
  {
    const DefaultArithmetic applying;
    EXPECT_EQ(std::fegetround(), FE_TONEAREST);
    EXPECT_EQ(fegetexcept(), 0);
  }
  EXPECT_EQ(std::fegetround(), FE_TOWARDZERO);
}

TEST(DefaultArithmetic, LeavesNoFlagsOfItsOwn) {
  std::fesetenv(FE_DFL_ENV);
  std::feraiseexcept(FE_DIVBYZERO);
  {
    const DefaultArithmetic ours;
    std::feraiseexcept(FE_ALL_EXCEPT);
  }
  EXPECT_EQ(std::fetestexcept(FE_ALL_EXCEPT), FE_DIVBYZERO);
}

#if defined(__x86_64__)
TEST(DefaultArithmetic, SwitchesModesThatOnlyTheVectorUnitHas) {
  std::fesetenv(FE_DFL_ENV);
  const auto standard = _mm_getcsr();
  const auto clients = (standard | _MM_FLUSH_ZERO_ON | _MM_ROUND_UP) & ~_MM_MASK_INVALID;
  _mm_setcsr(clients);
  {
    DefaultArithmetic ours;
    EXPECT_EQ(_mm_getcsr(), standard);
    {
      const DefaultArithmetic::Pause pause(ours);
      EXPECT_EQ(_mm_getcsr(), clients);
    }
    EXPECT_EQ(_mm_getcsr(), standard);
  }
  EXPECT_EQ(_mm_getcsr(), clients);
  _mm_setcsr(standard);
}
#endif

}  // namespace
}  // namespace sbx::base
