// The time left, against runs whose every duration is given.
#include "record/timesheet.hpp"

#include <gtest/gtest.h>

#include <vector>

namespace sbx::run {
namespace {

constexpr double kStep_s = 0.2;
constexpr double kExactStep_s = 3;

struct Timeline {
  struct Forecast {
    Phase phase;
    double end_s;
  };

  Workload work{.last_step = 1000,
                .check_steps = 50,
                .is_lossy = true,
                .has_audit = true,
                .has_verdict = true};
  Timesheet sheet{};
  double now_s = 0;
  std::vector<Forecast> forecasts{};

  void pass(double seconds) {
    sheet.pass(seconds);
    now_s += seconds;
  }
  void forecast() {
    forecasts.push_back({sheet.phase(), now_s + sheet.seconds_left(work).value_or(-now_s)});
  }
  void test(Phase phase, int steps, double each_s, bool tells_its_end = false) {
    const Phase outer = sheet.enter(phase);
    for (int taken = 1; taken <= steps; ++taken) {
      pass(each_s);
      sheet.count_test_step(kStep_s);
      if (tells_its_end) sheet.note_most_steps_left(steps - taken);
      forecast();
    }
    sheet.return_to(outer);
  }
  void run_to_the_verdict() {
    test(Phase::checks, 50, kExactStep_s);
    while (work.steps_done < work.last_step) {
      pass(kStep_s);
      sheet.count_step();
      const auto n = ++work.steps_done;
      forecast();
      if (n == 8 || n == 64 || n == 512 || n == 1000) test(Phase::looks, 3, kExactStep_s);
    }
    test(Phase::audit, 100, kStep_s);
  }
};

TEST(TimeLeft, AProofIsCostlyIfItTakesMuchOfALongRun) {
  const auto proof_s = [](const Workload& work) {
    Timesheet sheet;
    for (int step = 0; step < 4; ++step) {
      sheet.pass(kStep_s);
      sheet.count_step();
    }
    return sheet.seconds_of_costly_proof(work);
  };
  Workload work{.last_step = 1000, .is_lossy = true, .has_verdict = true, .has_twin = true};
  EXPECT_NEAR(proof_s(work).value_or(0), 1.25 * 1000 * kStep_s, 5);
  work.has_twin = false;
  EXPECT_FALSE(proof_s(work));
  EXPECT_FALSE(proof_s({.last_step = 1000, .has_verdict = true, .has_twin = true}));
  EXPECT_FALSE(proof_s({.last_step = 8, .is_lossy = true, .has_verdict = true, .has_twin = true}));
}

TEST(TimeLeft, CountsTheChecksLooksAuditAndVerdict) {
  for (const bool has_twin : {false, true}) {
    Timeline run;
    run.work.has_twin = has_twin;
    run.run_to_the_verdict();
    run.test(Phase::verdict, has_twin ? 1250 : 5, has_twin ? kStep_s : kExactStep_s, has_twin);
    for (const auto& [phase, end_s] : run.forecasts)
      ASSERT_NEAR(end_s / run.now_s, 1, phase == Phase::checks ? 0.1 : 0.03) << name_of(phase);
    EXPECT_EQ(run.sheet.test_steps(), 50 + 12 + 100 + (has_twin ? 1250 : 5));
    EXPECT_DOUBLE_EQ(run.sheet.seconds(Phase::looks), 12 * kExactStep_s);
  }
}

TEST(TimeLeft, FollowsATwinThatWasNotExpected) {
  Timeline run;
  run.run_to_the_verdict();
  run.forecasts.clear();
  run.test(Phase::verdict, 1250, kStep_s, true);
  for (const auto& forecast : run.forecasts) ASSERT_NEAR(forecast.end_s, run.now_s, 1);
}

TEST(TimeLeft, IsUnknownBeforeAnyStepAndPastTheLast) {
  Timeline run;
  EXPECT_FALSE(run.sheet.seconds_left(run.work));
  run.run_to_the_verdict();
  ++run.work.steps_done;
  EXPECT_FALSE(run.sheet.seconds_left(run.work));
}

}  // namespace
}  // namespace sbx::run
