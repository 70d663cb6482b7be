#include "base/nonzeros.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <limits>
#include <vector>

namespace sbx::base {
namespace {

TEST(Nonzeros, FindsALoneValueInEveryPlace) {
  for (const double lone : {-1.0, std::numeric_limits<double>::denorm_min(), std::nan("")}) {
    for (std::size_t place = 0; place < 300; ++place) {
      std::vector<double> values(300, -0.0);
      values[place] = lone;
      std::vector<std::size_t> found;
      for_each_nonzero(values, [&](std::size_t i, double /*value*/) { found.push_back(i); });
      ASSERT_EQ(found, std::vector{place});
    }
  }
}

}  // namespace
}  // namespace sbx::base
