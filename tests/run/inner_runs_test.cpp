// A run may begin inside another only if that one's last cut is saved.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "turn_ends.hpp"

namespace sbx::test {
namespace {

using testing::AllOf;
using testing::HasSubstr;

constexpr std::int64_t kNever = 1000;
constexpr std::int64_t kShot = 14;

std::string last_inner;

/// Its one moment is after it has begun. It is too long to end before it hears a stop.
double solve_inner(Job& job, std::int64_t number, MPI_Comm comm = MPI_COMM_WORLD) {
  Job inner{job.folder};
  const char* team = comm != MPI_COMM_WORLD && world_rank() == 2 ? "high" : "shot";
  last_inner = team + std::to_string(number);
  Counter& shot = inner.make(last_inner.c_str(), kNever, 40, comm).begin();
  job.pass();
  shot.drain();
  return shot.u[0];
}

void stop(Program program, const Folder& folder, std::int64_t moments) {
  Job job{folder.path, moments, true};
  EXPECT_EQ(exit_of([&] { program(job); }), Exit::run_again);
  // In one process, a stop holds until the run that heard it is opened again.
  job.make(last_inner.c_str(), kNever);
}

/// After a failure and after a stop at that moment, the first run resumes at `step`.
void expect_to_keep(Program program, std::int64_t moment, std::int64_t step) {
  const double right = resumed(program, Folder())();
  for (const auto cut_short : {crash, stop}) {
    const Folder folder;
    cut_short(program, folder, moment);
    Job job{folder.path};
    EXPECT_EQ(program(job), right);
    EXPECT_EQ(job.runs.back().first, step);
  }
}

template <bool kAsks>
double now_and_then(Job& job) {
  Counter& outer = job.make("outer", kNever, kLong).begin();
  while (outer.run.step()) {
    const auto n = outer.run.steps_done();
    if (n % 7 == 0) outer.image += solve_inner(job, n);
    if (kAsks && n % 7 == 6) outer.run.save_next();
  }
  outer.run.finish();
  return outer.image;
}

TEST(InnerRuns, InSomeBodiesNeedSaveNext) {
  const Folder folder;
  EXPECT_THAT(refusal_of(resumed(now_and_then<false>, folder)),
              AllOf(HasSubstr("Call save_next"), HasSubstr("outer")));
  EXPECT_EQ(resumed(now_and_then<true>, folder)(), 4 * 40);
  for (const std::int64_t shot : {1, 2, 3}) expect_to_keep(now_and_then<true>, shot, 7 * shot - 1);
}

TEST(InnerRuns, InEveryBodyNeedNothing) {
  const Program program = [](Job& job) {
    Counter& outer = job.make("outer", kNever, 4).begin();
    while (outer.run.step()) outer.image += solve_inner(job, outer.run.steps_done());
    outer.run.finish();
    return outer.image;
  };
  for (const std::int64_t shot : {1, 3}) expect_to_keep(program, shot, shot - 1);
}

TEST(InnerRuns, InEveryBodyNeedNotBeFinished) {
  const Folder folder;
  Job job{folder.path};
  Counter& outer = job.make("outer", kNever, 4).begin();
  while (outer.run.step()) EXPECT_NO_THROW(Job{folder.path}.make("input", kNever).begin());
}

TEST(InnerRuns, NeedNothingIfEitherSavesNoCheckpoints) {
  for (const bool outer_saves : {true, false}) {
    const Folder folder;
    Job job{folder.path};
    Counter& outer = job.make("outer", outer_saves ? kNever : 0).begin();
    while (outer.run.steps_done() < kShot) outer.run.step();
    EXPECT_NO_THROW(job.make("inner", outer_saves ? 0 : kNever, 2).begin().drain());
  }
}

TEST(InnerRuns, NeedNothingAfterASaveThatWasDue) {
  // With one in each step, it is skipped if the one before is under way.
  for (const std::int64_t every_steps : {kShot - 1, std::int64_t{1}}) {
    const Folder folder;
    Job job{folder.path};
    Counter& outer = job.make("outer", every_steps).begin();
    while (outer.run.steps_done() < kShot) outer.run.step();
    EXPECT_NO_THROW(solve_inner(job, kShot));
  }
}

TEST(InnerRuns, OnFewerRanksNeedSaveNextOnlyOnce) {
  const Program program = [](Job& job) {
    Counter& outer = job.make("outer", kNever, kShot + 3).begin();
    while (outer.run.step()) {
      const auto n = outer.run.steps_done();
      if (n == kShot - 1) outer.run.save_next();
      if (n >= kShot) outer.image += solve_inner(job, n, part_of_world());
    }
    return static_cast<double>(outer.first);
  };
  const Folder folder;
  crash(program, folder, 3);
  EXPECT_EQ(resumed(program, folder)(), kShot + 1);
}

template <int kAsker>
double beside_two_in_turn(Job& job) {
  Counter& a = job.make("a", kNever, kShort).begin();
  Counter& b = job.make("b", kNever, kShort).begin();
  while (job.next(a, b) && a.run.step()) {
    b.run.step();
    b.image += a.u[0] * b.u[0];
    if (kAsker > 0 && a.run.steps_done() == kShot - 1) (kAsker == 1 ? a : b).run.save_next();
    if (a.run.steps_done() == kShot) b.image += solve_inner(job, kShot);
  }
  for (Counter* counter : {&a, &b}) counter->end();
  return b.image;
}

TEST(InnerRuns, OfRunsInTurnNeedSaveNextOnEither) {
  EXPECT_THAT(refusal_of(resumed(beside_two_in_turn<0>, Folder())), HasSubstr("save_next"));
  expect_to_keep(beside_two_in_turn<1>, 1, kShot - 1);
  expect_to_keep(beside_two_in_turn<2>, 1, kShot - 1);
}

template <bool kAsks, bool kKeeps>
double on_end_step(Job& job) {
  Counter& outer = job.make("outer", kNever, kShort);
  outer.first = outer.run.restore();
  for (auto n = outer.first + 1; n <= kShort; ++n) {
    if (n == kShot) outer.image += solve_inner(job, n);
    outer.add(1);
    if (kAsks && n == kShot - 1) outer.run.save_next();
    outer.run.end_step();
    const Field<double> frame{"frame", outer.u, {3, 1, 2}, {{world_rank(), 0, 0}, {1, 1, 2}}};
    if (kKeeps) outer.run.keep(frame);
  }
  outer.run.finish();
  return outer.image + outer.u[0];
}

TEST(InnerRuns, OfALoopOnEndStepNeedSaveNext) {
  EXPECT_THAT(refusal_of(resumed(on_end_step<false, false>, Folder())),
              HasSubstr("just before the end_step of the step before"));
  expect_to_keep(on_end_step<true, false>, 1, kShot - 1);
  expect_to_keep(on_end_step<true, true>, 1, kShot - 1);
}

template <bool kHasAllRanks>
double after_every_end_step(Job& job) {
  Counter& outer = job.make("outer", kNever, 4);
  for (auto n = outer.run.restore() + 1; n <= 4; ++n) {
    outer.add(1);
    outer.run.end_step();
    solve_inner(job, n, kHasAllRanks ? MPI_COMM_WORLD : part_of_world());
  }
  return outer.u[0];
}

TEST(InnerRuns, AfterEveryEndStepNeedNothing) {
  expect_the_same_after_drops(after_every_end_step<true>, {1, 3});
  expect_the_same_after_drops(after_every_end_step<false>, {3});
}

TEST(InnerRuns, AfterTheLoopFindItsEndSaved) {
  const Program program = [](Job& job) {
    Counter& outer = job.make("outer", kNever, kShort).begin();
    while (outer.run.step()) outer.image += outer.u[0];
    const double inner = solve_inner(job, 0);
    outer.run.finish();
    return outer.image + inner;
  };
  expect_to_keep(program, 1, kShort);
}

TEST(InnerRuns, AfterTheLoopDoNotSaveAChangedResult) {
  const Folder folder;
  for (int again = 0; again < 2; ++again) {
    Job job{folder.path};
    Counter& outer = job.make("outer", kNever, kShort).begin();
    EXPECT_EQ(outer.first, 0);
    while (outer.run.step()) outer.image += outer.u[0];
    if (world_rank() == 1) outer.image /= 2;
    EXPECT_THAT(refusal_of([&] { solve_inner(job, 0); }), HasSubstr("image has changed"));
  }
}

TEST(InnerRuns, OnFewerRanksAfterTheLoopNeedSaveNext) {
  enum class Asks : std::uint8_t { never, in_last_body, after_loop };
  for (const Asks asks : {Asks::never, Asks::in_last_body, Asks::after_loop}) {
    const Folder folder;
    Job job{folder.path};
    Counter& outer = job.make("outer", kNever).begin();
    while (outer.run.steps_done() < kShot) outer.run.step();
    if (asks == Asks::in_last_body) outer.run.save_next();
    outer.run.end_here();
    if (asks == Asks::after_loop) outer.run.save_next();
    const auto inner = [&] { solve_inner(job, 0, part_of_world()); };
    if (asks == Asks::never) {
      EXPECT_THAT(refusal_of(inner), HasSubstr("lacks some of its ranks, so call save_next"));
    } else {
      EXPECT_NO_THROW(inner());
    }
  }
}

TEST(Windows, FindTheLongRunSavedAsEachBegins) {
  static constexpr std::int64_t kWindow = 40;
  const Program program = [](Job& job) {
    Counter& a = job.make("long", kNever, 3 * kWindow).begin();
    for (auto window = a.run.steps_done() / kWindow; window < 3; ++window) {
      Job inner{job.folder};
      Counter& b = inner.make(std::to_string(window).c_str(), kNever, kWindow).begin();
      job.pass();
      while (b.run.steps_done() < kWindow && job.next(a, b) && a.run.step() && b.run.step())
        a.image += a.u[0] * b.u[0];
      b.end();
    }
    a.run.finish();
    return a.image;
  };
  const double right = resumed(program, Folder())();
  const Folder folder;
  crash(program, folder, 2);
  Job job{folder.path};
  EXPECT_EQ(program(job), right);
  EXPECT_EQ(job.runs.back().first, kWindow);
}

/// Its moments are between the windows.
template <bool kAsks>
double work_between_windows(Job& job) {
  Counter& a = job.make("long", kNever, 3 * kShort).begin();
  for (auto window = a.run.steps_done() / kShort; window < 3; ++window) {
    Job inner{job.folder};
    Counter& b = inner.make(std::to_string(window).c_str(), kNever, kShort).begin();
    while (b.run.steps_done() < kShort && job.next(a, b) && a.run.step() && b.run.step())
      a.image += a.u[0] * b.u[0];
    b.end();
    if (kAsks) a.run.save_next();
    job.pass();
  }
  a.run.finish();
  return a.image;
}

TEST(Windows, AFailureBetweenTwoCostsTheLastUnlessTheLongRunAsksForASave) {
  const double right = resumed(work_between_windows<false>, Folder())();
  for (const bool asks : {false, true}) {
    const Program program = asks ? work_between_windows<true> : work_between_windows<false>;
    for (const std::int64_t windows : {1, 2}) {
      const Folder folder;
      crash(program, folder, windows);
      Job job{folder.path};
      EXPECT_EQ(program(job), right);
      EXPECT_GE(job.runs.back().first, (asks ? windows : windows - 1) * kShort);
    }
  }
}

}  // namespace
}  // namespace sbx::test
