// Errors that the prices leave out, since they do not show on a state at rest or in a few steps.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "pond.hpp"

namespace sbx::test {
namespace {

using testing::HasSubstr;
using Values = std::valarray<double>;

template <class T>
using Shot = std::function<void(Pond<T>&)>;

/// Takes the shot lossily and exactly, and returns the first's statistics.
template <class T>
Statistics expect_right(std::int64_t steps, std::int64_t side, const Shot<T>& shot) {
  Pond<T> lossy(lossy_for(steps), side);
  shot(lossy);
  Pond<T> exact(exact_for(steps), side);
  shot(exact);
  EXPECT_LT(lossy.error_against(exact), 1e-3);
  return lossy.run.statistics();
}

// The nodes' numbers travel in an exchange of their own, and noise counts less where one is wrong.
TEST(Prices, AreProvedInExactStepsIfRoughOnesSpoilWhatTheStepSends) {
  const auto statistics = expect_right<double>(300, 48, [](auto& pond) {
    const Values numbers = pond.sheet.fill([](double x, double z) { return 48 * x + z; });
    pond.u = pond.swell();
    pond.solver.advance = [&](auto /*no sources*/) {
      const Values arrived = pond.sheet.apply({0, {1}}, Axis::x, numbers);
      Values force = pond.sheet.apply({0, {1}}, Axis::x, pond.u) - pond.u;
      for (std::size_t i = 0; i < force.size(); ++i) force[i] *= arrived[i] == numbers[i] ? 1 : 0.4;
      pond.v += force;
      pond.swing();
    };
    pond.solve();
  });
  EXPECT_EQ(statistics.why_exact, "");
  EXPECT_EQ(statistics.steps_given_up, 0);
}

TEST(Looks, SeeNoiseThatTheSourceOfANumberedStepMultiplies) {
  expect_right<double>(300, 48, [](auto& pond) {
    const Values pattern = pond.bump(20, 20);
    pond.solver.advance = nullptr;
    pond.solver.step = [&](std::int64_t n) {
      pond.v += ricker(n, 120, 25) * pond.sheet.apply({-1, {1, 2, 1}}, Axis::x, pattern);
      pond.swing();
    };
    pond.solve();
  });
}

// Each node swings by itself. Only a few do at all, and there the step rounds far more coarsely.
TEST(Looks, SeeRoundOffThatIsLargeOnlyWhereTheFieldIs) {
  const auto shot = [](Pond<float>& pond) {
    const auto here = pond.sheet.fill([](double x, double z) { return x < 3 && z < 3 ? 1 : 0; });
    pond.u = here * pond.swell();
    pond.other_laplacian = [&pond](const auto& u) {
      return pond.sheet.apply({0, {-1}}, Axis::x, u);
    };
    pond.solver.advance = [&](auto /*no sources*/) {
      const std::valarray<float> large = 2500.0F * here * pond.u;
      pond.v += large;
      pond.v -= large;
      pond.swing();
    };
    pond.solve();
  };
  EXPECT_GT(expect_right<float>(1500, 96, shot).steps_given_up, 0);
}

TEST(Checks, RefuseLossToAnEnergyThatLeavesOutMostOfAnError) {
  Pond<double> pond(lossy_for(300));
  pond.u = pond.swell();
  pond.solver.energy = [&] { return (pond.u * pond.u).sum(); };
  EXPECT_THAT(pond.solve().why_exact, HasSubstr("the energy does not count"));
}

TEST(Checks, AllowAnAccelerationThatFollowsFromTheDisplacement) {
  Pond<double> pond(lossy_for(300));
  pond.c2 = 0.4;
  pond.u = pond.swell();
  Values a = pond.c2 * pond.laplacian(pond.u);
  pond.protect("a", a);
  pond.solver.advance = [&](auto /*no sources*/) {
    pond.v += a / 2.0;
    pond.u += pond.v;
    a = pond.c2 * pond.laplacian(pond.u);
    pond.v += a / 2.0;
  };
  pond.solver.energy = [&] {
    const Values force = pond.c2 * pond.laplacian(pond.u);
    return Values(pond.v * pond.v - pond.u * force - force * force / 4.0).sum();
  };
  EXPECT_EQ(pond.solve().why_exact, "");
}

// A damped flow along z, in which one lane amplifies what it carries until its outflow absorbs
// that.
TEST(Verdict, SeesErrorsThatRoseAndFadedWithTheField) {
  for (const bool has_lane : {true, false}) {
    Pond<double> pond(lossy_for(1300), 120);
    const Values gain = pond.sheet.fill([=](double x, double z) {
      return x > 0 || !has_lane ? 0.985 : z < 112 ? 1.055 : 0.1;
    });
    pond.u = pond.bump(60, 20);
    pond.solver.advance = [&](auto /*no sources*/) {
      const Values mixed = pond.sheet.apply({-1, {0.002, 0.996, 0.002}}, Axis::x, pond.u);
      pond.u = gain * pond.sheet.apply({-1, {1}}, Axis::z, mixed);
      pond.v = 0.0;
    };
    pond.solver.energy = [&] { return (pond.u * pond.u + pond.v * pond.v).sum(); };
    EXPECT_EQ(pond.solve().verdict.tier, has_lane ? Verdict::Tier::exact : Verdict::Tier::faded);
  }
}

}  // namespace
}  // namespace sbx::test
