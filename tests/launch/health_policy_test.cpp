// The choice of when to measure the machines and when to change them, on runs in simulated time.
#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <random>
#include <vector>

#include "health/policy.hpp"

namespace sbx::run::health {
namespace {

constexpr int kMachines = 8;
constexpr int kVictim = 5;
constexpr double kBenchmark_s = 0.5;
constexpr pulse::Offer kSpare{.running = kMachines, .idle = 1, .wanted = kMachines, .least = 5};
constexpr pulse::Offer kNoSpare{.running = kMachines, .idle = 0, .wanted = kMachines, .least = 5};

/// Ten minutes of 50 ms steps when all is well, on processors that differ by up to 2.
struct Simulation {
  std::function<double(double now_s)> slowness = [](double) { return 1; };
  std::function<double(double now_s)> work = [](double) { return 1; };
  Straggler::Part part = Straggler::Part::processor;
  double share = 1;  ///< Of a step, that depends on the slow part.
  pulse::Offer offer = kSpare;
  unsigned seed = 1;
  int missed = 0;  ///< The benchmark, counted from 1, that finds nothing wrong.

  double now_s = 0;
  int benchmarks = 0;
  bool named = false;
  bool dropped = false;

  void run() {
    std::mt19937 random(seed);
    const auto noise = [&](double most) {
      return std::uniform_real_distribution(1.0, most)(random);
    };
    Policy policy;
    for (std::int64_t left = 12'000; left > 0; --left) {
      const double slow = dropped ? 1 : slowness(now_s);
      const double step_s = 0.05 * work(now_s) * (1 + share * (slow - 1)) * noise(1.2) / 1.1;
      now_s += step_s;
      if (!policy.advance(1, step_s, left)) continue;
      now_s += kBenchmark_s;
      ++benchmarks;
      std::vector<Speeds> speeds(kMachines);
      for (Speeds& own : speeds) own = {4, 1 / noise(1.1), 1e8 / noise(2)};
      speeds[0].processor /= 2;
      Speeds& victim = speeds[kVictim];
      (part == Straggler::Part::link ? victim.link_bytes_per_s : victim.processor) /=
          benchmarks == missed ? 1 : slow;
      const auto straggler = policy.judge(speeds);
      if (!straggler) continue;
      named = true;
      ASSERT_EQ(straggler->machine, kVictim);
      ASSERT_EQ(straggler->part, part);
      if (!policy.pays_to_drop(*straggler, {4 * kMachines, left, 8, offer})) continue;
      dropped = true;
      now_s += 8;
      policy = {};
    }
  }
};

auto between(double from_s, double to_s, double factor) {
  return [=](double now_s) { return now_s >= from_s && now_s < to_s ? factor : 1; };
}

/// An hour of steps on machines like those of journal/rehearsal.md. Sound ones take 0.4 to 1.9 of
/// the median's time, and forget their speed in some ten minutes. Half of a step is the links', and
/// half the slowest machine's. For one minute in five, all steps are slower.
struct Drift {
  int machines = 128;
  unsigned seed = 1;
  double spread = 0.33;  ///< In the logarithm.
  double victims_slowness = 0;
  double slow_from_s = 0;
  std::int64_t steps = 10'000;

  std::set<int> named{};
  std::set<int> replaced{};
  double now_s = 0;

  /// Ends at the first change of machines.
  void run() {
    std::mt19937 random(seed);
    std::normal_distribution normal;
    std::vector<double> logs(machines);
    double measured_s = -1e9;
    Policy policy;
    for (std::int64_t left = steps; left > 0 && replaced.empty(); --left) {
      const bool is_slow = victims_slowness > 0 && now_s >= slow_from_s;
      const auto slowness = [&](int m) {
        return m == kVictim && is_slow ? victims_slowness : std::clamp(std::exp(logs[m]), 0.4, 1.9);
      };
      if (now_s - measured_s > 5) {
        const double kept = std::exp((std::exchange(measured_s, now_s) - now_s) / 600);
        for (double& own : logs)
          own = kept * own + std::sqrt(1 - kept * kept) * spread * normal(random);
        std::vector sorted = logs;
        std::ranges::sort(sorted);
        for (double& own : logs) own -= sorted[(machines - 1) / 2];
      }
      const auto slowest = static_cast<int>(std::ranges::max_element(logs) - logs.begin());
      const double step_s = 0.1 * (1 + std::max(slowness(slowest), slowness(kVictim))) *
                            (std::fmod(now_s, 300) > 240 ? 1.7 : 1);
      now_s += step_s;
      if (!policy.advance(1, step_s, left)) continue;
      std::vector<Speeds> speeds(machines);
      for (int m = 0; m < machines; ++m)
        speeds[m] = {4, std::exp(0.03 * normal(random)) / slowness(m), 1e8};
      const Prospect prospect{4 * machines, left, 40, {machines, 4, machines, 2}};
      const auto straggler = policy.judge(speeds);
      if (straggler) named.insert(straggler->machine);
      if (straggler && policy.pays_to_drop(*straggler, prospect)) {
        replaced = policy.leaving_with(*straggler, prospect.offer.idle);
      } else {
        for (const int machine : policy.worth_a_spare(prospect)) replaced.insert(machine);
      }
    }
  }
};

TEST(Survey, OfShortShotsFindsASlowLinkAsOneLongRunWould) {
  for (const double slowness : {1, 20}) {
    std::vector<Speeds> speeds(kMachines, {4, 1, 1e8});
    speeds[kVictim].link_bytes_per_s /= slowness;
    Policy::Memory memory;
    int benchmarks = 0;
    bool pays = false;
    while (memory.now_s < 60) {
      Policy policy;
      policy.recall(memory);
      for (std::int64_t left = 100; left > 0; --left) {
        const std::int64_t left_in_job = left + policy.steps_to_follow();
        if (!policy.advance(1, 0.03, left_in_job)) continue;
        ++benchmarks;
        const auto straggler = policy.judge(speeds);
        pays |= straggler && policy.pays_to_drop(*straggler, {32, left_in_job, 8, kSpare});
      }
      memory = policy.memory(memory.now_s + 4);
    }
    EXPECT_EQ(pays, slowness > 1);
    EXPECT_EQ(benchmarks, slowness > 1 ? 4 : 1);
  }
}

TEST(HealthPolicy, SoundMachinesThatDriftAreNeitherNamedNorReplaced) {
  for (const int machines : {32, 128, 1000}) {
    for (unsigned seed = 0; seed < 10; ++seed) {
      Drift run{.machines = machines, .seed = seed};
      run.run();
      EXPECT_EQ(run.named.size() + run.replaced.size(), 0)
          << machines << " machines, seed " << seed;
    }
  }
}

TEST(HealthPolicy, AMachineThatStaysTwiceAsSlowGivesWayIfThatPays) {
  for (const auto& [spread, slowness] : {std::pair{0.05, 2.0}, {0.33, 2.4}}) {
    for (const double from_s : {0, 500}) {
      for (unsigned seed = 0; seed < 10; ++seed) {
        Drift run{
            .seed = seed, .spread = spread, .victims_slowness = slowness, .slow_from_s = from_s};
        run.run();
        EXPECT_EQ(run.replaced, std::set{kVictim}) << slowness << " " << from_s << " " << seed;
      }
    }
  }
}

TEST(HealthPolicy, ItStaysIfSoundMachinesAreNearlyAsSlow) {
  for (unsigned seed = 0; seed < 10; ++seed) {
    Drift run{.machines = 1000, .seed = seed, .victims_slowness = 2};
    run.run();
    EXPECT_EQ(run.replaced.size(), 0) << seed;
  }
}

TEST(HealthPolicy, TheLimitsGrowWithTheMachines) {
  for (const auto& [machines, factor, is_named] :
       {std::tuple{32, 1, true}, {256, 1, false}, {1000, 2, true}}) {
    for (const Speeds slow : {Speeds{4, 1 / 2.6 / factor, 1e8}, {4, 1, 1e8 / 3.3 / factor}}) {
      std::vector<Speeds> speeds(machines, {4, 1, 1e8});
      speeds[kVictim] = slow;
      Policy policy;
      for (int run = 0; run < 3; ++run) policy.judge(speeds);
      EXPECT_EQ(policy.judge(speeds).has_value(), is_named) << machines;
    }
  }
}

TEST(HealthPolicy, InALargeJobSavesAndOddMachinesBringFewBenchmarksButAFaultIsFound) {
  constexpr int kMany = 256;
  Policy policy(4 * kMany);
  int benchmarks = 0;
  const auto take_step = [&](double step_s, int slow_machine) {
    if (!policy.advance(1, step_s, 10'000)) return false;
    ++benchmarks;
    std::vector<Speeds> speeds(kMany, {4, 1, 1e8});
    speeds[slow_machine].processor /= 6;
    return policy.judge(speeds).has_value();
  };
  for (int step = 1; step <= 2000; ++step)
    EXPECT_FALSE(take_step(step % 100 == 0 ? 20 : 0.5, benchmarks));
  EXPECT_LE(benchmarks, 10);
  double slow_s = 0;
  while (slow_s < 100 && !take_step(1.5, kMany - 1)) slow_s += 1.5;
  EXPECT_LT(slow_s, 60);
}

TEST(HealthPolicy, OneLongStepDoesNotMakeARestartPay) {
  std::vector<Speeds> speeds(kMachines, {4, 1, 1e8});
  speeds[kVictim].processor /= 3;
  Policy policy;
  std::optional<Straggler> found;
  for (const double step_s : {2, 2, 2, 20}) {
    static_cast<void>(policy.advance(1, step_s, 300));
    found = policy.judge(speeds);
  }
  ASSERT_TRUE(found);
  EXPECT_FALSE(policy.pays_to_drop(*found, {4 * kMachines, 300, 200, kSpare}));
  EXPECT_TRUE(policy.pays_to_drop(*found, {4 * kMachines, 3000, 200, kSpare}));
}

TEST(HealthPolicy, AFaultInTheFirstSecondIsNotTakenForTheHealthyPace) {
  Policy policy;
  for (int step = 0; step < 20; ++step) ASSERT_FALSE(policy.advance(1, 0.01, 780));
  double slow_s = 0;
  while (!policy.advance(1, 0.06, 780)) slow_s += 0.06;
  EXPECT_LT(slow_s, 10);
}

TEST(HealthPolicy, AMachineThatTurnsSlowAtAnyTimeCostsUnderATenth) {
  for (const auto& [part, factor] :
       {std::pair{Straggler::Part::processor, 3.0}, {Straggler::Part::link, 15.0}}) {
    for (unsigned from_s = 0; from_s < 600; from_s += 7) {
      Simulation run{.slowness = between(from_s, 1e9, factor), .part = part, .seed = from_s};
      run.run();
      EXPECT_LT(run.now_s, 665) << from_s;
      EXPECT_TRUE(run.dropped || from_s > 570) << from_s;
    }
  }
}

TEST(HealthPolicy, ALinkThatSomeBenchmarksMissIsFoundAllTheSame) {
  for (const int missed : {2, 3, 4, 5}) {
    Simulation run{
        .slowness = between(100, 1e9, 15), .part = Straggler::Part::link, .missed = missed};
    run.run();
    EXPECT_LT(run.now_s, 660) << missed;
  }
}

TEST(HealthPolicy, AMachineThatTurnsTwiceAsSlowIsReplacedOnlyByASpare) {
  for (const pulse::Offer& offer : {kSpare, kNoSpare}) {
    Simulation run{.slowness = between(100, 1e9, 2), .offer = offer};
    run.share = 0.9;
    run.run();
    EXPECT_EQ(run.dropped, offer == kSpare);
  }
}

TEST(HealthPolicy, SeveralSlowMachinesLeaveAtOnceWhileSparesLast) {
  std::vector<Speeds> speeds(kMachines, {4, 1, 1e8});
  for (const int slow : {1, 2, 6}) speeds[slow].processor /= 2 + slow;
  Policy policy;
  std::optional<Straggler> worst;
  while (!worst) worst = policy.judge(speeds);
  EXPECT_EQ(policy.leaving_with(*worst, 0), std::set{6});
  EXPECT_EQ(policy.leaving_with(*worst, 5), (std::set{1, 2, 6}));
}

TEST(HealthPolicy, OddReadingsAmongThousandsBringOneRetestEach) {
  std::mt19937 random(Simulation().seed);
  Policy policy;
  int benchmarks = 0;
  for (std::int64_t left = 6000; left > 0; --left) {
    if (!policy.advance(1, 1, left)) continue;
    ++benchmarks;
    std::vector<Speeds> speeds(4000);
    for (Speeds& own : speeds) own = {4, random() % 1000 == 0 ? 0.3 : 1, 1e8};
    EXPECT_FALSE(policy.judge(speeds));
  }
  EXPECT_LE(benchmarks, 21);
}

TEST(HealthPolicy, AHealthyRunIsMeasuredOnce) {
  Simulation run;
  run.run();
  EXPECT_EQ(run.benchmarks, 1);
}

TEST(HealthPolicy, MoreWorkIsNoFaultAndCostsFewBenchmarks) {
  Simulation run{.work = [](double now_s) { return std::min(1 + now_s / 60, 5.0); }};
  run.run();
  EXPECT_FALSE(run.named);
  EXPECT_LT(run.benchmarks * kBenchmark_s, 0.01 * run.now_s);
}

TEST(HealthPolicy, HiccupsAreNoFault) {
  Simulation run{.slowness = [](double now_s) { return std::fmod(now_s, 60) > 45 ? 10 : 1; }};
  run.run();
  EXPECT_GT(run.benchmarks, 10);
  EXPECT_FALSE(run.named);
}

TEST(HealthPolicy, ASlowPartThatTheStepsDoNotWaitForIsKept) {
  Simulation run{.slowness = between(100, 1e9, 3), .work = between(0, 1e9, 2), .share = 0};
  run.run();
  EXPECT_TRUE(run.named);
  EXPECT_FALSE(run.dropped);
}

TEST(HealthPolicy, WithoutASpareOnlyAMachineThatCostsMoreThanItsAbsenceGoes) {
  for (const double share : {0.3, 1.0}) {
    Simulation run{.slowness = between(100, 1e9, 3), .share = share, .offer = kNoSpare};
    run.run();
    EXPECT_TRUE(run.named);
    EXPECT_EQ(run.dropped, share == 1);
  }
}

TEST(HealthPolicy, NoneGoesWithoutTheLaunchersLeave) {
  for (const pulse::Offer offer : {pulse::Offer{}, {kMachines, 0, kMachines, kMachines}}) {
    Simulation run{.slowness = between(100, 1e9, 10), .offer = offer};
    run.run();
    EXPECT_TRUE(run.named);
    EXPECT_FALSE(run.dropped);
  }
}

TEST(HealthPolicy, ThePartThatIsAlwaysSlowIsNamed) {
  for (const int slow_from : {0, 3}) {
    Policy policy;
    std::optional<Straggler> found;
    for (int run = 0; run < 4; ++run) {
      found = policy.judge({{{1, run < slow_from ? 1 : 0.1, 1e3}, {1, 1, 1e6}, {1, 1, 1e6}}});
    }
    ASSERT_TRUE(found);
    EXPECT_EQ(found->part, slow_from == 0 ? Straggler::Part::processor : Straggler::Part::link);
  }
}

TEST(HealthPolicy, ALinkWithMoreDelayIsSlowOnlyIfThatIsMuchOfAStep) {
  std::vector<Speeds> speeds(kMachines, {4, 1, 1e8, 1e-4});
  speeds[kVictim].round_trip_s += 3e-3;
  for (const double step_s : {6e-3, 0.2}) {
    Policy policy;
    static_cast<void>(policy.advance(10, 10 * step_s, 100'000));
    std::optional<Straggler> found;
    for (int run = 0; run < 4; ++run) found = policy.judge(speeds);
    EXPECT_EQ(found && found->machine == kVictim && found->part == Straggler::Part::link,
              step_s < 0.1);
  }
}

TEST(HealthPolicy, AMachineWithMoreRanksIsNotSlow) {
  Policy policy;
  const std::vector<Speeds> speeds{{2, 0.25, 0}, {1, 1, 0}, {1, 1, 0}};
  for (int run = 0; run < 10; ++run) EXPECT_FALSE(policy.judge(speeds));
}

TEST(HealthPolicy, MachinesAreTakenBackIfTheBusiestGetsFewerRanksForLongEnough) {
  Policy policy;
  static_cast<void>(policy.advance(1, 2, 1000));
  const auto pays = [&](int running, int idle, std::int64_t steps_left) {
    return policy.pays_to_grow({64, steps_left, 8, {running, idle, 16, 9}});
  };
  EXPECT_TRUE(pays(15, 1, 100));
  EXPECT_FALSE(pays(15, 1, 10));
  EXPECT_FALSE(pays(15, 0, 100));
  EXPECT_FALSE(pays(14, 1, 100));
  EXPECT_FALSE(pays(16, 1, 100));
}

}  // namespace
}  // namespace sbx::run::health
