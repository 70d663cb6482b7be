// One sick machine may cost a little time, and nothing else. The real protocol, in simulation.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>

#include "checkpoint/protocol/interval.hpp"
#include "simulation/schedule.hpp"

namespace sbx::checkpoint::simulation {
namespace {

bool holds_a_copy(const Job& job, int machine) {
  return std::ranges::any_of(job.newest().value().state().pieces, [&](const PieceEntry& piece) {
    return std::ranges::count(piece.holders, machine) > 0;
  });
}

/// Returns how long it took, with the client's pauses of up to a second.
double await_saves(Schedule& schedule, const Job& job, int saves) {
  const double began_s = schedule.site().now_s();
  for (; saves > 0; --saves) {
    const auto before = job.newest() ? job.newest()->id() : SetId{};
    schedule.site().run_until([&] { return job.newest() && job.newest()->id() != before; });
  }
  return schedule.site().now_s() - began_s;
}

TEST(SlowDisk, ItsCopiesGoElsewhereWithNoWaitAndReturnOnceItIsWell) {
  for (int trial = 0; trial < 48; ++trial) {
    const int machines = 3 + trial % 4;
    const int sick = trial / 4 % machines;
    Schedule schedule(trial, machines, 0);
    schedule.plan.ranks = 2 * machines;
    schedule.plan.saves = 1000;
    schedule.plan.keep_rate = 0.2;
    schedule.plan.hung_after_s = 30;
    Job& job = schedule.launch();
    await_saves(schedule, job, 1);
    schedule.site().machines[sick].delay_s = trial % 3 == 0 ? 10 : 2;
    await_saves(schedule, job, 2);
    EXPECT_LT(await_saves(schedule, job, 20), 20) << trial;
    EXPECT_FALSE(holds_a_copy(job, sick)) << trial;

    schedule.site().machines[sick].delay_s = 0;
    schedule.site().run_for(20);
    EXPECT_TRUE(holds_a_copy(job, sick)) << trial;
  }
}

TEST(SlowDisk, WhereAllAreSlowAllAreUsed) {
  for (int machines = 2; machines <= 8; ++machines) {
    Schedule schedule(machines, machines, 0);
    schedule.plan.hung_after_s = 30;
    schedule.plan.settings.deadline_s = 600;
    for (Volume& volume : schedule.site().machines) volume.delay_s = 2;
    const Job& job = schedule.run();
    EXPECT_EQ(job.newest().value().id().serial, 3);
    for (int machine = 0; machine < machines; ++machine) EXPECT_TRUE(holds_a_copy(job, machine));
  }
}

TEST(SlowDisk, RandomSchedulesKeepThePromises) {
  for (int seed = 0; seed < 400; ++seed) {
    Schedule schedule(seed, 3 + seed % 6, seed % 3);
    schedule.plan.hung_after_s = 8;
    schedule.plan.settings.deadline_s = 60;
    schedule.slow_rate = 0.2;
    try {
      schedule.run_random();
    } catch (const Violation& violation) {
      ADD_FAILURE() << "seed " << seed << ": " << violation.what << "\n" << schedule.site().story;
    }
  }
}

TEST(SickDisk, WhenItsPartnerDiesTheParentIsRestoredAfterOneWait) {
  for (int trial = 0; trial < 8; ++trial) {
    Schedule schedule(trial, 4, 1);
    schedule.plan.hung_after_s = 30;
    schedule.plan.settings.deadline_s = 600;
    schedule.plan.settings.holder_wait_s = Settings().holder_wait_s;
    const Manifest newest = schedule.run().newest().value();
    const auto& pair = newest.state().pieces[trial / 2].holders;
    Volume& sick = schedule.site().machines[pair[0]];
    (trial % 2 == 0 ? sick.failure_rate : sick.hung_until_s) = 1e9;
    schedule.judge().harmed(pair[0]);
    schedule.plan.machines[pair[1]] = 4;
    schedule.plan.settings.vote = 1;
    schedule.plan.shared_out = true;
    schedule.plan.saves = 0;
    const double began_s = schedule.site().now_s();
    EXPECT_EQ(schedule.run().newest().value().id(), newest.parent);
    EXPECT_LT(schedule.site().now_s() - began_s, 40);
  }
}

TEST(SickDisk, IfItHoldsTheOutputFolderTheLauncherIsToldWhoseItIs) {
  Schedule schedule(1, 4, 0);
  schedule.run();
  schedule.site().machines[0].failure_rate = 1;
  EXPECT_FALSE(schedule.run().finished());
  EXPECT_THAT(schedule.site().story, testing::HasSubstr("machine 0 has a failed disk"));
}

/// The successor runs without one machine, and so cannot fence its store. Only a call that had
/// begun may end.
TEST(ReplacedRanks, DeleteNothingOnWaking) {
  for (int left_out = 0; left_out < 2; ++left_out) {
    bool was_paused = true;
    for (int call = 0; was_paused; call += 3) {
      Schedule schedule(call, 4, 1);
      schedule.plan.saves = 4;
      Job& old = schedule.launch();
      const Disk& disk = schedule.site().machines[left_out].disk;
      std::vector<std::string> before;
      was_paused = false;
      schedule.at_call(old, call, [&](int /*machine*/) {
        old.pause();
        schedule.plan.machines[left_out] = 4;
        schedule.plan.settings.vote = 1;
        schedule.plan.saves = 0;
        schedule.run();
        for (const auto& file : disk.durable_files()) before.push_back(file.first);
        was_paused = true;
        old.resume();
      });
      schedule.await(old);
      const auto after = disk.file_names();
      const auto is_deleted = [&](const std::string& name) {
        return (parse_piece_name(name) || parse_manifest_name(name)) &&
               std::ranges::count(after, name) == 0;
      };
      ASSERT_LE(std::ranges::count_if(before, is_deleted), 1) << "call " << call;
    }
  }
}

/// Each start lives for about `life_s`, which is less than the user's interval.
TEST(Interval, ARunEndsHoweverOftenItFails) {
  constexpr double kEvery_s = 600;
  for (const double life_s : {0.2, 3.0, 40.0, 550.0}) {
    Random random(1);
    const double save_s = life_s / 20;
    double saved_s = 0;
    double spent_s = 0;
    for (std::int64_t restarts = 0, fruitless = 0; saved_s < 100 * life_s; ++restarts) {
      const Interval interval(kEvery_s, restarts, fruitless++);
      const double end_s = life_s * std::uniform_real_distribution(0.5, 1.05)(random);
      double safe_s = 0;
      for (double age_s = interval.after_s(0, 0); age_s + save_s < end_s;
           age_s += interval.after_s(age_s, save_s)) {
        safe_s = age_s;
        fruitless = 0;
      }
      saved_s += safe_s;
      spent_s += end_s;
      ASSERT_LT(fruitless, 8) << life_s;
    }
    EXPECT_LT(spent_s, life_s < 1 ? 8 * saved_s : 2 * saved_s) << life_s;
  }
}

TEST(Interval, FollowsYoungsRuleAlsoAfterAGoodEnd) {
  for (const std::int64_t failures_since_good_end : {0, 2}) {
    Interval interval(600, failures_since_good_end, 0, {1000, 2000});
    interval.note_pause(5);
    EXPECT_NEAR(interval.after_s(0, 0, {2000, 10, 10}), std::sqrt(2 * 5 * 1000), 1e-9);
    EXPECT_EQ(interval.after_s(0, 0, {200'000, 10, 10}), 600);
  }
  EXPECT_EQ(Interval(600, 1, 0, {1000}).after_s(0, 0, {1000, 10, 10}), 600);
}

TEST(Interval, TakingAMachineBackForgetsNoFailure) {
  Schedule schedule(1, 4, 1);
  schedule.plan.saves = 3;
  schedule.plan.records_end = true;
  const auto launch_with = [&](int machine) -> Job& {
    schedule.plan.machines[2] = machine;
    ++schedule.plan.settings.vote;
    return schedule.launch();
  };
  std::vector<std::int64_t> steps;
  for (const int machine : {2, 4}) {
    Job& job = launch_with(machine);
    await_saves(schedule, job, 2);
    job.kill();
    steps.push_back(job.newest().value().id().step);
  }
  schedule.await(launch_with(4));
  Job& returned = launch_with(2);
  schedule.await(returned);
  EXPECT_EQ(returned.failed_before().count, 0);
  EXPECT_EQ(returned.failed_before().steps, steps);
}

/// Of a run with steps of 1 s, saves of 5 s and restarts of 30 s, over its steps' own.
double time_under_failures(double every_s, double mean_life_s, bool adapts) {
  constexpr std::int64_t kSteps = 2'000'000;
  constexpr double kSave_s = 5;
  Random random(1);
  double spent_s = 0;
  FailedStarts failed;
  std::int64_t saved = 0;
  while (saved < kSteps) {
    Interval interval(every_s, failed.count, failed.fruitless, failed.steps);
    const double end_s = std::exponential_distribution(1 / mean_life_s)(random);
    const std::int64_t before = saved;
    for (double age_s = 0;; interval.note_pause(kSave_s)) {
      const double next_s = std::ceil(interval.after_s(age_s, 0, {saved, 1, 1}));
      age_s += next_s + kSave_s;
      if (age_s > end_s) break;
      saved += static_cast<std::int64_t>(next_s);
    }
    spent_s += end_s + 30;
    if (!adapts) continue;
    ++failed.count;
    failed.fruitless = saved == before ? failed.fruitless + 1 : 0;
    note_failure(failed.steps, saved);
  }
  return spent_s / static_cast<double>(saved);
}

TEST(Interval, LosesLittleMoreThanOneThatKnowsTheRateOfFailures) {
  for (const double life_s : {300.0, 3600.0, 14400.0}) {
    const double known = time_under_failures(std::sqrt(2 * 5 * life_s), life_s, false);
    EXPECT_LT(time_under_failures(600, life_s, true) - 1, 1.25 * (known - 1)) << life_s;
  }
}

TEST(Interval, SavesDearChecksAtOnceAndThenByTheStartsAge) {
  Interval first(600);
  first.note_first_step(480, false);
  EXPECT_EQ(first.after_s(-480, 0), 0);
  first.note_pause(5);
  EXPECT_NEAR(first.after_s(10, 0), 70, 1e-9);
  EXPECT_EQ(first.after_s(40'000, 0), 600);

  Interval restart(600, 1, 0, {100});
  restart.note_first_step(50, true);
  EXPECT_NEAR(restart.after_s(-50, 0, {110, 10, 10}), 50 + 30, 1e-9);

  for (const auto& [every_s, checks_s] : {std::pair(600.0, 10.0), std::pair(0.0, 480.0)}) {
    Interval calm(every_s);
    calm.note_first_step(checks_s, false);
    EXPECT_EQ(calm.after_s(-checks_s, 0), Interval(every_s).after_s(0, 0));
  }
}

TEST(Interval, ARestartSavesOnlyOnceItHasStepsOrNewPricesToLose) {
  for (const bool has_new_prices : {false, true}) {
    Interval interval(600, 2, 0, {100, 200});
    interval.note_first_step(40, !has_new_prices);
    EXPECT_EQ(interval.after_s(-40, 0, {.step = 200, .is_stepping = true}), 600);
    EXPECT_EQ(interval.after_s(-40, 0, {.step = 200}), has_new_prices ? 0 : 1);
    const double by_rate_s = std::sqrt(2 * 9 * 100);
    EXPECT_NEAR(interval.after_s(-40, 0, {200, 2, 2}), (has_new_prices ? 0 : 40) + by_rate_s, 1e-9);
    EXPECT_NEAR(interval.after_s(0, 0, {200, 2, 2}), by_rate_s, 1e-9);
  }
}

TEST(Interval, ACalmRunGoesByItsMachines) {
  const auto interval_s = [](std::int64_t machines, const std::vector<std::int64_t>& failures) {
    Interval interval(600, std::ssize(failures), 0, failures);
    interval.note_machines(machines);
    interval.note_first_step(failures.empty() ? 150 : 10, !failures.empty());
    interval.note_pause(5);
    return interval.after_s(50, 0, {250, 10, 10});
  };
  EXPECT_EQ(interval_s(16, {}), 600);
  EXPECT_NEAR(interval_s(1000, {}), std::sqrt(2 * 5 * 1200), 1e-9);
  EXPECT_EQ(interval_s(16, {200}), 600);
  EXPECT_NEAR(interval_s(128, {200}), std::sqrt(2 * 5 * 250), 1e-9);
}

// A restart for other seats, or the user's own resume, has quick checks and no failure behind it.
TEST(Interval, ManyMachinesShortenItAlsoAfterQuickChecks) {
  for (const bool are_saved : {false, true}) {
    Interval interval(600);
    interval.note_machines(1000);
    interval.note_first_step(10, are_saved);
    EXPECT_EQ(interval.after_s(-10, 0, {.step = 240, .is_stepping = true}), 600);
    EXPECT_NEAR(interval.after_s(-10, 0, {250, 10, 10}), 10 + std::sqrt(2 * 9 * 1010), 1e-9);
    interval.note_pause(5);
    EXPECT_NEAR(interval.after_s(190, 0, {250, 10, 10}), std::sqrt(2 * 5 * 1200), 1e-9);
  }
}

TEST(Interval, GrowsThroughAnAudit) {
  Interval interval(600, 0, 0, {3, 68});
  interval.note_machines(128);
  EXPECT_EQ(interval.after_s(0, 0, {.step = 190}), 600);
  interval.note_pause(5);
  EXPECT_NEAR(interval.after_s(0, 0, {190, 4, 2, false, 105}), std::sqrt(2 * 5 * 100), 1e-9);
}

TEST(Interval, GivesAnAuditHalfTheTimeOfItsRestoreBeforeItsFirstSave) {
  const auto first_s = [](std::int64_t fruitless, bool is_stepping) {
    Interval interval(600, 8, fruitless, std::vector<std::int64_t>(8, 800));
    interval.note_restore(80);
    return interval.after_s(0, 0, {800, 4, 2, is_stepping});
  };
  EXPECT_EQ(first_s(0, false), 40);
  EXPECT_EQ(first_s(2, false), 10);
  EXPECT_LE(first_s(0, true), 1);
}

TEST(Interval, IsASecondAtMostAfterAStartThatSavedNothing) {
  for (std::size_t failures = 1; failures <= 8; ++failures) {
    const Interval interval(600, static_cast<std::int64_t>(failures), 1,
                            std::vector<std::int64_t>(failures, 1'000'000));
    EXPECT_LE(interval.after_s(0, 0), 1);
    EXPECT_LE(interval.after_s(0, 0, {1'000'010, 10, 10}), 1);
  }
}

TEST(Interval, IsTheUsersInCalmTimes) {
  EXPECT_EQ(Interval(600).after_s(0, 0), 600);
  EXPECT_EQ(Interval(600, 1, 0).after_s(0, 0), 600);
  EXPECT_EQ(Interval(600, 9, 3).after_s(1200, 1), 600);
  EXPECT_TRUE(std::isinf(Interval(0).after_s(0, 0)));
}

}  // namespace
}  // namespace sbx::checkpoint::simulation
