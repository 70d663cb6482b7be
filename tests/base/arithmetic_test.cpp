#include "base/arithmetic.hpp"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace sbx::base
