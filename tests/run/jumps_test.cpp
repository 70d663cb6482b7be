#include "verify/energy/jumps.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <cstdint>
#include <optional>

#include "dice.hpp"
#include "verify/energy/memory.hpp"

namespace sbx::run {
namespace {

constexpr std::int64_t kGap = 32;
constexpr JumpTerms kTerms{.floor = 2e-7, .modes = 1e6};
constexpr double kNoise = 1e-8;

/// A field of energy 1, in which noise walks.
class Walk {
 public:
  /// A reading's own error is `misreading` times the deviation of the walk between two.
  explicit Walk(unsigned seed, double misreading = 0) : dice_(seed), misreading_(misreading) {}

  std::optional<Jump> read(double change = 0, std::optional<double> net_input = {},
                           bool has_gap = false) {
    const double deviation = 2 * std::sqrt(kNoise / kTerms.modes);
    energy_ += change + kNoise + deviation * normal();
    step_ += kGap;
    return test.hold({.step = step_,
                      .energy = energy_ + misreading_ * deviation * normal(),
                      .net_input = net_input,
                      .noise = kNoise,
                      .has_gap = has_gap},
                     kTerms);
  }

  void settle() {
    for (int n = 0; n < 40; ++n) EXPECT_FALSE(read());
  }

  JumpTest test;

 private:
  double normal() {
    double sum = -6;
    for (int n = 0; n < 12; ++n) sum += dice_.uniform();
    return sum;
  }

  test::Dice dice_;
  double misreading_;
  double energy_ = 1;
  std::int64_t step_ = 0;
};

TEST(JumpTest, OnlyARiseAsSteepAsAWaveletsIsAnOnset) {
  const auto is_onset = [](const auto& energy_at) {
    JumpTest test;
    std::optional<Jump> jump;
    for (std::int64_t step = 1; step <= 100; ++step) {
      const auto time = static_cast<double>(step);
      jump = test.hold(
          {step, energy_at(time) * (step == 100 ? 2 : 1), energy_at(time) - energy_at(time - 1)},
          {});
    }
    return jump.value().is_in_onset;
  };
  EXPECT_TRUE(is_onset([](double time) { return std::exp(time / 4); }));
  EXPECT_FALSE(is_onset([](double time) { return std::exp(std::min(time, 80.0) / 4); }));
  EXPECT_FALSE(is_onset([](double time) { return time * time; }));
  EXPECT_FALSE(is_onset([](double) { return 1.0; }));
}

TEST(JumpTest, ASpongeThatTakesUpAJumpDoesNotExcuseIt) {
  Walk walk(1);
  for (int n = 0; n < 8; ++n) EXPECT_FALSE(walk.read(0, 0.0));
  EXPECT_TRUE(walk.read(0.8, -0.2));
}

TEST(JumpTest, NoiseIsNoJumpHoweverLoudlyAReportHearsIt) {
  for (unsigned seed = 0; seed < 60; ++seed) {
    Walk walk(seed, std::pow(10, seed % 3));
    for (int n = 0; n < 1500; ++n) ASSERT_FALSE(walk.read()) << seed << " " << n;
  }
}

TEST(JumpTest, AChangeFarUnderTheWorstThatNoiseCouldDoIsAJump) {
  for (const double change : {5e-6, -5e-6, 1e30, HUGE_VAL, std::nan("")}) {
    Walk walk(1);
    walk.settle();
    const auto jump = walk.read(change);
    ASSERT_TRUE(jump) << change;
    EXPECT_EQ(jump->first_step, 40 * kGap);
    EXPECT_EQ(jump->last_step, 41 * kGap);
  }
}

TEST(JumpTest, TheNetInputIsTakenOff) {
  Walk walk(2);
  for (int n = 0; n < 40; ++n) EXPECT_FALSE(walk.read(-0.01, -0.01));
  EXPECT_FALSE(walk.read(0.3, 0.3));
  EXPECT_TRUE(walk.read(-0.0099, -0.01));
}

TEST(JumpTest, AnInputThatIsNotFiniteExcusesNothing) {
  Walk walk(3);
  walk.settle();
  EXPECT_TRUE(walk.read(HUGE_VAL, -HUGE_VAL));
}

TEST(JumpTest, StepsWhoseInputIsLostAreNotJudged) {
  Walk walk(4);
  walk.settle();
  EXPECT_FALSE(walk.read(-0.1, 0, true));
  EXPECT_TRUE(walk.read(1e-4));
}

TEST(JumpTest, AReportMayHaveOnlyItsOwnStepsInput) {
  Walk walk(5);
  walk.settle();
  EXPECT_FALSE(walk.read(-0.032, -0.001));
}

TEST(JumpTest, ASourceThatWasExcusedMayGoOnAndIsThenForgotten) {
  Walk walk(6);
  walk.settle();
  const auto onset = walk.read(0.01);
  ASSERT_TRUE(onset);
  walk.test.excuse(*onset);
  for (const double work : {0.05, 0.2, -0.1, 0.01}) EXPECT_FALSE(walk.read(work));
  for (int n = 0; n < 4; ++n) EXPECT_FALSE(walk.read());
  EXPECT_TRUE(walk.read(1e-5));
}

TEST(JumpTest, ASourceThatHasLastedExcusesOnlyTwiceItsWork) {
  Walk walk(8);
  walk.settle();
  const auto onset = walk.read(0.04);
  ASSERT_TRUE(onset);
  walk.test.excuse(*onset);
  for (const double work : {0.0, -0.04, 0.02}) EXPECT_FALSE(walk.read(work));
  EXPECT_TRUE(walk.read(0.2));
}

TEST(JumpTest, AFieldThatIsBuildingUpIsExcusedOnce) {
  Walk walk(7);
  walk.settle();
  const auto onset = walk.read(10);
  ASSERT_TRUE(onset);
  walk.test.excuse(*onset);
  for (const double work : {1e4, 1e8, 1e9}) EXPECT_FALSE(walk.read(work));
}

TEST(JumpTest, AJumpInTheFirstReadingsIsSeenTwoReadingsLate) {
  for (int before = 1; before < 5; ++before) {
    Walk walk(9);
    for (int n = 0; n < before; ++n) EXPECT_FALSE(walk.read());
    EXPECT_FALSE(walk.read(before == 1 ? 4 : 0.01));
    EXPECT_FALSE(walk.read());
    const auto jump = walk.read();
    ASSERT_TRUE(jump) << before;
    EXPECT_EQ(jump->first_step, before * kGap);
  }
}

TEST(JumpTest, WhatGoesOnFromTheFirstReadingsIsTheSolversOwn) {
  Walk walk(10);
  for (const double work : {0.0, 0.0, 0.01, 0.02, -0.01, 0.03, 0.05}) EXPECT_FALSE(walk.read(work));
  EXPECT_FALSE(walk.test.end());
}

TEST(JumpTest, ARestartJudgesItsFirstReadingAsAnUnbrokenRunWould) {
  for (const double change : {0.02, 0.5}) {
    Walk walk(11);
    for (int n = 0; n < 8; ++n) EXPECT_FALSE(walk.read(0.01));
    const auto bytes = WatchMemory{walk.test.memory()}.write();
    walk.test = {WatchMemory::read(bytes).jumps, 8 * kGap, 0};
    EXPECT_EQ(walk.read(change).has_value(), change > 0.1);
  }
}

}  // namespace
}  // namespace sbx::run
