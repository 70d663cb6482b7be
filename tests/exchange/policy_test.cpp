// Drives the policy with a model of a step, in which the link overlaps the work and, unless the
// client blocks, part of the solver's.
#include "exchange/choice/policy.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <random>
#include <vector>

namespace sbx::exchange {
namespace {

using Level = std::optional<codec::Effort>;
constexpr Level kRaw = std::nullopt;
constexpr Level kQuick = codec::Effort::quick;
constexpr Level kFull = codec::Effort::full;

constexpr double kRawBytes = 2.5e6;
constexpr std::array kLinksMbS{25.0, 60.0, 200.0, 500.0, 1000.0, 2000.0, 20'000.0};

struct World {
  double link_mb_s = 25;
  double slowdown = 1;  ///< Of the slowest machine's CPUs.
  double transform_size = 0.1;
  double latency_s = 0;
  double overlapped_s = 1e-3;
  double upkeep_s = 0;  ///< What a lossy step does outside the codec.

  [[nodiscard]] Observation step(Level level) const {
    const double work_s = slowdown * (level == kRaw ? 0.5e-3 : level == kQuick ? 1.5e-3 : 6e-3);
    const double size = level == kQuick ? std::max(transform_size, 0.45) : transform_size;
    const double bytes = kRawBytes * (level == kRaw ? 1 : size);
    const double idle_s =
        std::max(bytes * link_s_per_byte() - work_s - slowdown * overlapped_s, 0.0) + latency_s;
    const double solver_s = slowdown * (2e-3 + (level == kRaw ? 0 : upkeep_s));
    return {solver_s + work_s + idle_s, work_s, solver_s, kRawBytes, bytes, 1};
  }
  [[nodiscard]] double link_s_per_byte() const { return 1e-6 / link_mb_s; }
  [[nodiscard]] double raw_s() const { return step(kRaw).step_s; }
  [[nodiscard]] double best_s() const {
    return std::min({raw_s(), step(kQuick).step_s, step(kFull).step_s});
  }
};

class Simulation {
 public:
  Simulation(const World& first_guess, int seed)
      : policy_(first_guess.link_s_per_byte()), random_(seed) {}

  /// Returns the mean time of a step.
  double run(const World& world, int steps) {
    double total_s = 0;
    const int rounds = steps / kRoundSteps;
    for (int round = 0; round < rounds; ++round) {
      Observation seen = world.step(level());
      total_s += kRoundSteps * seen.step_s;
      if (skipped_++ < policy_.rounds_to_skip()) continue;
      skipped_ = 0;
      seen.step_s *= noise_(random_);
      std::optional<LinkTiming> link;
      if (policy_.wants_link_timed(seen)) {
        link = {world.link_s_per_byte() * std::pow(noise_(random_), 10), 3e-3 + world.latency_s};
        total_s += link->cost_s;
      }
      policy_.observe(seen, link);
    }
    return total_s / (rounds * kRoundSteps);
  }
  [[nodiscard]] Level level() const { return policy_.setting().effort; }

 private:
  Policy policy_;
  std::int64_t skipped_ = 0;
  std::mt19937 random_;
  std::uniform_real_distribution<double> noise_{0.98, 1.02};
};

void expect_near_the_best(double overlapped_s, double upkeep_s) {
  for (const double link : kLinksMbS) {
    for (const double slowdown : {1, 3}) {
      for (const double size : {0.01, 0.1, 0.5, 1.0}) {
        for (const double latency_s : {0.0, 20e-3}) {
          const World world{link, slowdown, size, latency_s, overlapped_s, upkeep_s};
          SCOPED_TRACE(testing::Message()
                       << link << " " << slowdown << " " << size << " " << latency_s);
          const double mean_s = Simulation(world, 1).run(world, 3000);
          EXPECT_LT(mean_s, 1.03 * world.raw_s());
          EXPECT_LT(mean_s, 1.15 * world.best_s());
        }
      }
    }
  }
}

TEST(Policy, IsWithin3PercentOfRawAnd15OfTheBestInEveryWorld) { expect_near_the_best(1e-3, 0); }

// The upkeep is the least that was measured on a real solver.
TEST(Policy, DoesAsWellForAClientThatBlocks) { expect_near_the_best(0, 0.3e-9 * kRawBytes); }

TEST(Policy, SaysWhatShareOfAStepCompressionWouldSave) {
  for (const double link : {25.0, 100.0, 20'000.0}) {
    const World world{link};
    Policy policy(world.link_s_per_byte());
    Observation exact = world.step(kRaw);
    exact.lossy = 0;
    policy.observe(exact, std::nullopt);
    EXPECT_NEAR(policy.saving(), 1 - world.best_s() / world.raw_s(), 0.15) << link;
  }
}

TEST(Policy, PromisesLittleForAFastLinkThatBusyCoresHaveMisread) {
  EXPECT_LT(Policy(World{500}.link_s_per_byte()).saving(), 0.05);
}

TEST(Policy, FindsASlowLinkThatItMisreadAsFast) {
  Simulation simulation({20'000}, 1);
  simulation.run({25}, 200);
  EXPECT_EQ(simulation.level(), kFull);
}

TEST(Policy, SettlesWithin100StepsOfAnyChangeOfTheLink) {
  for (const double before : kLinksMbS) {
    for (const double after : kLinksMbS) {
      for (int moment = 400; moment < 1000; moment += 3 * kRoundSteps) {
        SCOPED_TRACE(testing::Message() << before << " to " << after << " at " << moment);
        Simulation simulation({before}, moment);
        simulation.run({before}, moment);
        simulation.run({after}, 100);
        ASSERT_LT(simulation.run({after}, 400), 1.2 * World{after}.best_s());
      }
    }
  }
}

TEST(Policy, NeverDropsAHistoryOnAStarvedLink) {
  const World world{25};
  Simulation simulation(world, 2);
  for (int round = 0; round < 1000; ++round) {
    simulation.run(world, kRoundSteps);
    ASSERT_EQ(simulation.level(), kFull);
  }
  EXPECT_LT(simulation.run(world, 3000), 1.01 * world.best_s());
}

TEST(Policy, SpendsLittleOnDearTimingsAmongScatteringStepsOnAStarvedLink) {
  constexpr double kTimingS = 5;
  const World world{.latency_s = 0.5};
  Policy policy(world.link_s_per_byte(), kTimingS);
  double stepped_s = 0;
  double timed_s = 0;
  for (int round = 0; round < 200; ++round) {
    Observation seen = world.step(kFull);
    if (round % 2 == 1) seen.step_s *= 2;
    stepped_s += static_cast<double>(1 + policy.rounds_to_skip()) * kRoundSteps * seen.step_s;
    std::optional<LinkTiming> link;
    if (policy.wants_link_timed(seen)) link = {world.link_s_per_byte(), kTimingS};
    timed_s += link ? kTimingS : 0;
    ASSERT_LT(timed_s, 0.025 * stepped_s) << round;
    policy.observe(seen, link);
  }
  EXPECT_GT(timed_s, 0);
}

TEST(Policy, DoesNotStopTheFirstRoundOfALargeJobForATiming) {
  const World world{.latency_s = 0.5};
  const Observation seen = world.step(kFull);
  Policy policy(world.link_s_per_byte(), 0.2);
  EXPECT_FALSE(policy.wants_link_timed(seen));
  policy.observe(seen, std::nullopt);
  EXPECT_TRUE(policy.wants_link_timed(seen));
  EXPECT_FALSE(policy.has_slowed(seen));
}

TEST(Policy, IsNotPutOffByExactStepsOrByAHistoryThatIsStillCold) {
  const World world{25};
  Policy policy(world.link_s_per_byte());
  const auto observe = [&](double size, bool lossy) {
    Observation seen = World{25, 1, size}.step(kFull);
    seen.lossy = lossy ? 1 : 0;
    policy.observe(seen, std::nullopt);
    EXPECT_EQ(policy.setting().effort, kFull) << size;
  };
  for (int round = 0; round < 5; ++round) observe(0.95, false);
  for (const double size : {0.9, 0.7, 0.5, 0.3, 0.2, 0.2}) observe(size, true);
}

TEST(Policy, KeepsItsHistoryThroughOneSlowRound) {
  Policy policy(World{60}.link_s_per_byte());
  for (const double slowdown : {1, 1, 1, 4, 1}) {
    policy.observe(World{60, slowdown}.step(kFull), std::nullopt);
    EXPECT_EQ(policy.setting().effort, kFull);
  }
}

TEST(Policy, CompressesOnceTheDataLetsIt) {
  Simulation simulation({25}, 4);
  simulation.run({25, 1, 1.0}, 500);
  simulation.run({25}, 100);
  EXPECT_LT(simulation.run({25}, 1000), 1.15 * World{25}.best_s());
}

/// Feeds rounds of `world`, each slowed by its factor, and returns the level after each.
std::vector<Level> levels_after(const World& world, std::initializer_list<double> slowdowns) {
  Policy policy(world.link_s_per_byte());
  std::vector<Level> levels;
  for (const double slowdown : slowdowns) {
    Observation seen = world.step(policy.setting().effort);
    seen.step_s *= slowdown;
    const double misread = slowdown > 1 ? 100 : 1;
    policy.observe(seen, policy.wants_link_timed(seen)
                             ? std::optional(LinkTiming{misread * world.link_s_per_byte()})
                             : std::nullopt);
    levels.push_back(policy.setting().effort);
  }
  return levels;
}

TEST(Policy, StartsNoTrialForAHiccupThatAlsoSpoilsTheLinksTiming) {
  EXPECT_EQ(levels_after({20'000}, {1, 1, 1, 1.5, 1, 1}), std::vector(6, kRaw));
}

TEST(Policy, StartsRawUnlessTheLinkIsClearlySlow) {
  EXPECT_EQ(Simulation({1000}, 5).level(), kRaw);
  EXPECT_EQ(Simulation({60}, 5).level(), kFull);
}

TEST(Policy, RecoversFromAWrongFirstGuess) {
  Simulation hopeful({20'000}, 3);
  hopeful.run({25}, kRoundSteps);
  EXPECT_EQ(hopeful.level(), kFull);

  Simulation gloomy({25}, 3);
  gloomy.run({20'000}, 100);
  EXPECT_EQ(gloomy.level(), kRaw);
}

}  // namespace
}  // namespace sbx::exchange
