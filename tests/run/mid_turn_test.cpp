// Calls that come in the middle of a turn, or of an outer run's step.
#include <gtest/gtest.h>

#include "oscillators.hpp"
#include "turn_ends.hpp"

namespace sbx::test {
namespace {

// Nor is a save due before that step.
TEST(TurnEnds, AnEldestThatEndsLosesNoTermThatTheTurnBeforeLacked) {
  const Program program = [](Job& job) {
    Counter& a = job.make("a", 1000, kShort).begin();
    Counter& b = job.make("b", 1000, kLong).begin();
    while (job.next(a, b) && b.run.step()) {
      if (a.run.steps_done() < kShort) a.run.step();
      if (b.run.steps_done() % 2 == 0) b.image += a.u[0] * b.u[0];
      if (a.run.steps_done() == kShort) a.run.end_here();
      job.pass();
    }
    a.run.finish();
    b.run.finish();
    return b.image;
  };
  expect_the_same_after_drops(program, {kShort, kShort + 1});
}

TEST(TurnEnds, AnEldestThatEndsEarlyHasItsLastTermSaved) {
  const Program program = [](Job& job) {
    Counter& a = job.make("a", 1000, kLong).begin();
    Counter& b = job.make("b", 1000, kLong).begin();
    for (; job.next(a, b) && b.run.step(); job.pass()) {
      if (a.run.steps_done() < kShort) a.run.step();
      b.image += a.u[0] * b.u[0];
      if (a.run.steps_done() == kShort) a.run.end_here();
    }
    a.run.finish();
    b.run.finish();
    return b.image;
  };
  expect_the_same_after_drops(program, {kShort, kShort + 1, kShort + 3});
}

// It is lossy, so its verdict saves too.
TEST(TurnEnds, AnEldestThatStepsFirstIsCutInItsAudit) {
  const auto start = [](const Folder& folder, std::int64_t last) {
    Job job{folder.path};
    Oscillators a(
        {.steps = kShort,
         .compress = Compress::always,
         .checkpoint = {.folder = folder.path / "a", .fingerprint = "a", .every_steps = 5},
         .progress = nullptr},
        {.last_step = kShort});
    Counter& b = job.make("b", 1000, kLong).begin();
    while (b.run.steps_done() < kLong) {
      job.next(a, b);
      if (a.run.steps_done() < kShort) a.run.step();
      b.run.step();
      b.image += 1;
      if (b.run.steps_done() == kShort) {
        a.run.end_here();
        EXPECT_TRUE(a.run.audit());
      }
      if (b.run.steps_done() == last) break;
    }
    return b.image;
  };
  for (const std::int64_t last : {kShort, kShort + 3}) {
    const Folder folder;
    start(folder, last);
    EXPECT_EQ(start(folder, -1), kLong);
  }
}

// The eldest does not report its losses, so its verdict takes test steps, and would save it.
TEST(TurnEnds, AFinishThatGivesThePartnersVerdictLosesNoTerm) {
  for (const int runs : {2, 3}) {
    const Folder folder;
    for (const bool is_dropped : {true, false}) {
      Job job{folder.path};
      std::vector<std::byte> log;
      Options options = lossy_in(folder.path / "a");
      options.steps = kShort;
      Oscillators a(options, {.gain = 0.9995, .last_step = kShort}, [&](sbx::Run& run, Solver&) {
        run.protect(
            Bytes{"log", [&] { return log; }, [&](auto saved) { log.resize(saved.size()); }});
      });
      Counter& b = job.make("b", 1000, kShort).begin();
      Counter* c = runs == 3 ? &job.make("c", 1000, kShort).begin() : nullptr;
      if (c != nullptr) job.turns.add(c->run);
      while (a.run.steps_done() < kShort) {
        job.next(a, b);
        a.run.step();
        b.run.step();
        if (c != nullptr) c->run.step();
        log.emplace_back();
        if (b.run.steps_done() == kShort) b.end();
      }
      if (is_dropped) continue;
      a.run.finish();
      EXPECT_EQ(std::ssize(log), kShort) << runs;
    }
  }
}

TEST(TurnEnds, AYoungerRunThatEndsWithTheEldestLosesNoTerm) {
  const Program program = [](Job& job) {
    Counter& a = job.make("a", 7, kShort).begin();
    Counter& b = job.make("b", 7, kShort).begin();
    while (a.run.steps_done() < kShort) {
      job.next(a, b);
      a.run.step();
      b.run.step();
      if (a.run.steps_done() % 2 == 0) a.image += a.u[0] * b.u[0];
      if (b.run.steps_done() == kShort) b.end();
      job.pass();
    }
    a.run.finish();
    return a.image;
  };
  expect_the_same_after_drops(program, {kShort});
}

TEST(TurnEnds, AStepWithinAPartnersStepIsNotTheTopOfTheLoop) {
  const Program program = [](Job& job) {
    Counter& a = job.make("a", 5, kShort);
    Counter& b = job.make("b", 5, kShort);
    const auto first = a.run.restore();
    b.begin();
    for (auto n = first; n < kShort; ++n, job.pass()) {
      job.next(a, b);
      if (world_rank() == 1) a.add(1);
      b.run.step();
      a.image += a.u[0] * b.u[0];
      a.run.end_step();
    }
    for (Counter* counter : {&a, &b}) counter->end();
    return a.image;
  };
  expect_the_same_after_drops(program, {9, 18});
  const Folder folder;
  drop(program, folder, 18);
  Job job{folder.path};
  EXPECT_EQ(job.make("a", 5, kShort).run.restore(), 15);
}

// The state is set after the restore, so it has changed by the first `step` too.
TEST(TurnEnds, WorkOnArraysAfterEndStepLeavesTheCutAtTheTop) {
  const Program program = [](Job& job) {
    Counter& a = job.make("a", 5, kShort).begin();
    Counter& b = job.make("b", 5, kShort);
    const auto first = b.run.restore();
    if (first == 0) b.add(1);
    for (auto n = first; n < kShort; ++n, job.pass()) {
      job.next(a, b);
      a.run.step();
      b.u[0] += 1;
      b.run.end_step();
      b.u[1] += a.u[0] * b.u[0];
    }
    for (Counter* counter : {&a, &b}) counter->end();
    return b.u[1];
  };
  expect_the_same_after_drops(program, {9, 18});
}

TEST(TurnEnds, AStepAroundAPartnersIsNotSavedInPart) {
  const Program program = [](Job& job) {
    Counter& a = job.make("a", 5, kShort);
    Counter& b = job.make("b", 5, kShort);
    const auto first = a.run.restore();
    b.begin();
    for (auto n = first; n < kShort; ++n, job.pass()) {
      job.next(a, b);
      if (world_rank() == 1) a.u[0] += 1;
      b.run.step();
      a.u[1] += a.u[0] * b.u[0];
      a.run.end_step();
    }
    return a.u[1];
  };
  expect_the_same_after_drops(program, {18});
}

/// The halo is filled once in each start, and another array gets a term after each `end_step`.
template <bool kAfterFirstStep>
double fills_a_halo(Job& job) {
  double sum = 0;
  Counter& a = job.make("a", 5, kShort).begin();
  Counter& b = job.make("b", 5, kShort);
  b.run.protect(Field<double>{.name = "sum",
                              .values = std::span(&sum, 1),
                              .grid = {3, 1, 1},
                              .box = {{world_rank(), 0, 0}, {1, 1, 1}}});
  const auto first = b.run.restore();
  if (!kAfterFirstStep) b.u[1] = b.u[0];
  for (auto n = first; n < kShort; ++n, job.pass()) {
    job.next(a, b);
    a.run.step();
    if (kAfterFirstStep && n == first) b.u[1] = b.u[0];
    b.u[1] = b.u[0]++;
    b.run.end_step();
    sum += a.u[0] * b.u[1];
  }
  return sum;
}

TEST(TurnEnds, WorkOnAnotherArrayAfterTheRestoreMustFollowTheFirstStep) {
  expect_the_same_after_drops(fills_a_halo<true>, {18});
  const Folder folder;
  drop(fills_a_halo<false>, folder, 18);
  EXPECT_EQ(exit_of(resumed(fills_a_halo<false>, folder)), Exit::bad_input);
  EXPECT_EQ(resumed(fills_a_halo<true>, folder)(), resumed(fills_a_halo<false>, Folder())());
}

TEST(TurnEnds, AnEldestThatEndsWithinAPartnersStepDoesNotSaveThat) {
  const Program program = [](Job& job) {
    Counter& a = job.make("a", 1000, kShort);
    Counter& b = job.make("b", 1000, kLong);
    a.run.restore();
    for (auto n = b.run.restore() + 1; n <= kLong; ++n, job.pass()) {
      job.next(a, b);
      b.add(1);
      b.image = b.u[0];
      if (n <= kShort) a.run.end_step();
      b.run.end_step();
    }
    for (Counter* counter : {&a, &b}) counter->end();
    return b.image;
  };
  expect_the_same_after_drops(program, {kShort + 3});
}

TEST(TurnEnds, ATurnMayBeginWithEndStepAndEndWithStep) {
  const Program program = [](Job& job) {
    Counter& a = job.make("a", 1000, 7);
    Counter& b = job.make("b", 5, kShort);
    a.run.restore();
    b.begin();
    for (; b.run.steps_done() < kShort; job.pass()) {
      job.next(a, b);
      if (a.run.steps_done() < 7) {
        a.add(1);
        a.run.end_step();
      }
      b.run.step();
      b.image += a.u[0] * b.u[0];
      if (b.run.steps_done() == 7) a.run.end_here();
    }
    for (Counter* counter : {&a, &b}) counter->end();
    return b.image;
  };
  expect_the_same_after_drops(program, {9, 13, kShort});
}

TEST(TurnEnds, ADrivenRunThatIsFinishedInALoopOnEndStepLosesNoTerm) {
  const Program program = [](Job& job) {
    Counter& a = job.make("a", 1000, kShort);
    Counter& b = job.make("b", 7, 7);
    a.run.restore();
    b.begin();
    for (; a.run.steps_done() < kShort; job.pass()) {
      job.next(a, b);
      a.run.end_step();
      if (b.run.steps_done() < 7) b.run.step();
      a.image += b.u[0];
      if (a.run.steps_done() == 7) b.end();
    }
    a.end();
    return a.image;
  };
  expect_the_same_after_drops(program, {7, 8});
}

// The initial state stands for a copy of the outer run's, which the first restart changes. Later
// ones repeat it bit for bit, so another initial state is then an edit.
TEST(InnerRuns, ThatBeginOtherwiseInARestartedLossyRunAreTakenAgainOnce) {
  for (const Compress compress : {Compress::always, Compress::off}) {
    const Folder folder;
    const auto start = [&](double initial) {
      Oscillators outer(lossy_in(folder.path / "outer", compress), {.last_step = kLong});
      outer.advance_to(kShort - 2);
      outer.run.save_next();
      outer.advance_to(kShort - 1);
      Job job{folder.path};
      Counter& inner = job.make("inner", 5, kShort);
      inner.add(initial);
      EXPECT_EQ(inner.begin().first, 0);
      while (inner.run.steps_done() < 7) inner.run.step();
      EXPECT_EQ(inner.u[0], initial + 7);
    };
    for (int n = 1; n <= 5; ++n) {
      const bool goes_on = n == 1 || (compress == Compress::always && n == 2);
      EXPECT_EQ(exit_of([&] { start(n); }), goes_on ? Exit{} : Exit::bad_input) << n;
    }
  }
}

// Each start reaches the inner run with another outer state, so it can never be told from an edit.
TEST(InnerRuns, ThatBeginOtherwiseInEveryStartAreTakenAgainThreeTimes) {
  const Folder folder;
  const auto start = [&](int n) {
    Oscillators outer(lossy_in(folder.path / "outer"), {.last_step = kLong});
    outer.advance_to(kShort + n - 1);
    outer.run.save_next();
    outer.advance_to(kShort + n);
    Job job{folder.path};
    Counter& inner = job.make("inner", 5, kShort);
    inner.add(n);
    EXPECT_EQ(inner.begin().first, 0);
    while (inner.run.steps_done() < 7) inner.run.step();
    EXPECT_EQ(inner.u[0], n + 7);
  };
  for (int n = 1; n <= 5; ++n)
    EXPECT_EQ(exit_of([&] { start(n); }), n < 5 ? Exit{} : Exit::bad_input) << n;
}

TEST(InnerRuns, ThatBeginOtherwiseInASecondPassAreTakenAgain) {
  const Folder folder;
  Oscillators outer(lossy_in(folder.path / "outer"), {.last_step = kLong});
  for (const double initial : {1, 2}) {
    outer.advance_to(kShort - 1);
    outer.run.save_next();
    outer.advance_to(kShort);
    Job job{folder.path};
    Counter& inner = job.make("inner", 5, 7);
    inner.add(initial);
    inner.begin().drain();
    EXPECT_EQ(inner.u[0], initial + 7);
    outer.advance_to(kLong);
    EXPECT_EQ(outer.run.audit(0), initial == 2);
  }
}

}  // namespace
}  // namespace sbx::test
