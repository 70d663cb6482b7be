// Runs take turns in any order once they are declared, and are refused until then.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "oscillators.hpp"
#include "turn_ends.hpp"

namespace sbx::test {
namespace {

using testing::HasSubstr;

constexpr std::int64_t kLast = 12;
constexpr std::int64_t kWindow = 6;
constexpr double kSquares = kLast * (kLast + 1) * (2 * kLast + 1) / 6.0;

/// The start after each drop goes on from a checkpoint, and the one after that finds all finished.
void expect_to_resume(Program program, std::initializer_list<std::int64_t> moments, double right) {
  for (const std::int64_t moment : moments) {
    const Folder folder;
    drop(program, folder, moment);
    for (int start = 0; start < 2; ++start) {
      Job job{folder.path};
      EXPECT_EQ(program(job), right) << "at moment " << moment;
      EXPECT_GT(job.runs.back().first, 0);
    }
  }
}

template <bool kDeclares>
double pair(Job& job) {
  Counter& a = job.make("a", 1, kLast).begin();
  Counter& b = job.make("b", 1, 3 * kLast).begin();
  for (; (!kDeclares || job.next(a, b)) && a.run.step(); job.pass()) {
    for (int i = 0; i < 3; ++i) b.run.step();
    b.image += a.u[0] * b.u[0];
  }
  for (Counter* counter : {&a, &b}) counter->end();
  return b.image;
}

TEST(UndeclaredTurns, AreRefusedAtTheFirstAndLoseNothing) {
  const Folder folder;
  for (int start = 0; start < 2; ++start) {
    {
      Job job{folder.path, 1};
      EXPECT_THAT(refusal_of([&] { pair<false>(job); }), HasSubstr("call turns.next()"));
    }
    drop(pair<true>, folder, 4);
  }
  Job job{folder.path};
  EXPECT_EQ(pair<true>(job), 3 * kSquares);
  EXPECT_EQ(job.runs.back().first, 6);
}

TEST(UndeclaredTurns, ThatWereSavedWithinATurnStayRefusedOnceDeclared) {
  for (const bool quick_leads : {true, false}) {
    for (const bool saves : {true, false}) {
      const Folder folder;
      const auto start = [&](bool declares) {
        Job job{folder.path};
        Counter& quick = job.make("quick", 6, 3 * kLast);
        Counter& slow = job.make("slow", 6, kLast);
        (quick_leads ? quick : slow).begin();
        (quick_leads ? slow : quick).begin();
        while (!declares || job.next(quick, slow)) {
          for (int i = 0; i < 3; ++i) {
            quick.run.step();
            if (saves && quick.run.steps_done() == 2) quick.run.save_next();
          }
          slow.run.step();
          quick.image += quick.u[0] * slow.u[0];
        }
        job.drain({&quick, &slow});
        return quick.image;
      };
      EXPECT_THAT(refusal_of([&] { start(false); }), HasSubstr("call turns.next()"));
      MPI_Barrier(MPI_COMM_WORLD);
      if (saves) {
        EXPECT_THAT(refusal_of([&] { start(true); }), HasSubstr("quick/.sbx-refused"));
      } else {
        EXPECT_EQ(start(true), 3 * kSquares);
      }
    }
  }
}

/// Of two turns, the first is saved and may be cut short before `slow` has stepped.
template <bool kDeclares>
double saved_in_first_turn(Job& job) {
  Counter& quick = job.make("quick", 6, 6).begin();
  Counter& slow = job.make("slow", 6, 2).begin();
  while (kDeclares ? job.next(quick, slow) : slow.run.steps_done() < 2) {
    for (int i = 0; i < 3; ++i) {
      job.step(quick);
      if (i == 1) quick.run.save_next();
    }
    slow.run.step();
    quick.image += quick.u[0] * slow.u[0];
  }
  job.drain({&quick, &slow});
  return quick.image;
}

TEST(UndeclaredTurns, ThatWereCutShortBeforeTheirRefusalStayRefusedAfterIt) {
  const Folder folder;
  drop(saved_in_first_turn<false>, folder, 3);
  const Program saves_nothing = [](Job& job) {
    Counter& quick = job.make("quick", 6, 6).begin();
    Counter& slow = job.make("slow", 6, 2).begin();
    step_both(job, quick, slow);
    return 0.0;
  };
  EXPECT_THAT(refusal_of(resumed(saves_nothing, folder)), HasSubstr("call turns.next()"));
  MPI_Barrier(MPI_COMM_WORLD);
  // Undeclared, each start would save two more steps, until one ends that run in its first turn.
  for (const Program program : {saved_in_first_turn<true>, saved_in_first_turn<false>})
    EXPECT_THAT(refusal_of(resumed(program, folder)), HasSubstr("an earlier start was refused"));
}

TEST(UndeclaredTurns, ThatWereCutShortBeforeTheirRefusalAreRefusedOnceDeclared) {
  const Folder folder;
  drop(saved_in_first_turn<false>, folder, 3);
  for (int start = 0; start < 2; ++start) {
    EXPECT_THAT(refusal_of(resumed(saved_in_first_turn<true>, folder)),
                HasSubstr("saved at step 2 with no Turns"));
    MPI_Barrier(MPI_COMM_WORLD);
  }
  std::filesystem::remove(folder.path / "quick/.sbx-refused");
  Job job{folder.path};
  saved_in_first_turn<true>(job);
  EXPECT_EQ(job.runs.back().first, 2);
}

TEST(Turns, MayBeDeclaredAfterStepsThatARunTookAlone) {
  const Program spin_up = [](Job& job) {
    Counter& a = job.make("a", 1, kLast + 2).begin();
    Counter& b = job.make("b", 1, kLast).begin();
    while (a.run.steps_done() < 2) job.step(a);
    for (; job.next(a, b); job.pass()) {
      a.run.step();
      b.run.step();
      a.image += (a.u[0] - 2) * b.u[0];
    }
    job.drain({&a, &b});
    return a.image;
  };
  expect_the_same_after_drops(spin_up, {1, 2, 3, 4, 5});
}

TEST(UndeclaredTurns, WithNoStoreAreRefusedOnlyASecondPass) {
  Job job;
  Counter& a = job.make("a", 0, kLong).begin();
  Oscillators b({.steps = kLong, .compress = Compress::always, .progress = nullptr},
                {.last_step = kLong});
  while (a.run.step() && b.run.step()) continue;
  EXPECT_THAT(refusal_of([&] { std::ignore = b.run.audit(0); }), HasSubstr("call turns.next()"));
}

TEST(Turns, RefuseCallsOutOfPlace) {
  using Slip = void (*)(Job&, Counter&, Counter&);
  const auto expect = [](const char* hint, Slip slip) {
    const Folder folder;
    Job job{folder.path};
    Counter& a = job.make("a", 3, kLast).begin();
    Counter& b = job.make("b", 3, kLast).begin();
    EXPECT_THAT(refusal_of([&] { slip(job, a, b); }), HasSubstr(hint));
  };
  expect("after begin", [](Job& job, Counter&, Counter&) { job.next(); });
  expect("outside a turn", [](Job&, Counter& a, Counter& b) {
    const Turns turns(a.run, b.run);
    a.run.step();
  });
  expect("with no Turns", [](Job&, Counter& a, Counter& b) {
    if (Turns turns(a.run, b.run); turns.next()) a.run.step();
    a.run.step();
  });
  expect("Finish it after the others", [](Job& job, Counter& a, Counter& b) {
    job.next(a, b);
    a.end();
  });
  expect("Call finish on it before you close it", [](Job& job, Counter& a, Counter& b) {
    job.next(a, b);
    b.run.step();
    job.runs.pop_front();
    job.next();
  });
}

TEST(Turns, GoOnWithoutAMemberThatIsClosedAtItsEnd) {
  const Program program = [](Job& job) {
    Counter& a = job.make("long", 4, kLong).begin();
    {
      Job inner{job.folder};
      Counter& b = inner.make("short", 4, 5).begin();
      while (inner.next(a, b) && b.run.steps_done() < 5 && a.run.step() && b.run.step())
        a.image += a.u[0] * b.u[0];
    }
    while (job.step(a)) continue;
    a.run.finish();
    return a.image;
  };
  expect_to_resume(program, {1, 20}, 55);
}

TEST(Turns, DoNotMissAMemberOnSomeRanksThatIsClosedInAStartsFirstTurn) {
  const Program program = [](Job& job) {
    MPI_Comm part = part_of_world();
    Counter& a = job.make("a", 4, kLast).begin();
    Counter* b = world_rank() == 2 ? &job.make("b", 4, 5, part).begin() : nullptr;
    if (b != nullptr) job.turns.add(b->run);
    while (job.next(a) && job.step(a)) {
      a.image += a.u[0] * a.u[0];
      if (b == nullptr || !b->run.step() || b->run.steps_done() < 5) continue;
      std::exchange(b, nullptr)->end();
      job.runs.pop_front();
    }
    a.run.finish();
    return a.image;
  };
  expect_to_resume(program, {5}, kSquares);
}

void take_own_step(Counter& counter) {
  counter.add(1);
  counter.run.end_step();
}

template <bool kHasThird>
double begins_with_end_step(Job& job) {
  Counter& a = job.make("a", 4, kLast);
  a.first = a.run.restore();
  Counter& b = job.make("b", 4, kLast).begin();
  Counter& last = kHasThird ? job.make("c", 4, kLast) : b;
  if (kHasThird) last.run.restore();
  for (; job.next(a, b, last); job.pass()) {
    take_own_step(a);
    b.run.step();
    if (kHasThird) take_own_step(last);
    a.image += b.u[0] * last.u[0];
  }
  for (Counter* counter : {&a, &b, &last}) counter->run.finish();
  return a.image;
}

TEST(Turns, MayBeginWithEndStep) {
  expect_to_resume(begins_with_end_step<false>, {5, kLast}, kSquares);
  expect_to_resume(begins_with_end_step<true>, {5, kLast}, kSquares);
}

TEST(Turns, MayBeginWithAMemberThatJoinsLate) {
  const Program program = [](Job& job) {
    Counter& a = job.make("a", 2, kLast + 3).begin();
    Counter& b = job.make("b", 2, kLast).begin();
    for (; job.next(a, b); job.pass()) {
      if (a.run.steps_done() >= 3) b.run.step();
      a.run.step();
      a.image += (a.u[0] - 3) * b.u[0];
    }
    for (Counter* counter : {&a, &b}) counter->run.finish();
    return a.image;
  };
  expect_to_resume(program, {3, 4, 9}, kSquares);
}

TEST(Turns, MayBeLedByARunThatTakesNoSteps) {
  const Folder folder;
  for (const std::int64_t last : {kLast - 1, kLast}) {
    Job job{folder.path};
    Counter& all = job.make("all", 4, 0);
    all.run.restore();
    Counter& team =
        job.make(world_rank() < 2 ? "b" : "c", world_rank() < 2 ? 1000 : 4, kLast, part_of_world())
            .begin();
    EXPECT_EQ(team.first, last == kLast ? 8 : 0);
    while (job.next(all, team) && team.run.steps_done() < last) team.run.step();
    if (last < kLast) continue;
    for (Counter* counter : {&team, &all}) counter->run.finish();
  }
}

TEST(Turns, AreTakenBySolve) {
  const Program program = [](Job& job) {
    Counter& a = job.make("a", 4, kLast).begin();
    Counter& b = job.make("b", 4, kLast);
    const Turns turns(a.run, b.run);
    const auto turn = [&](std::int64_t) {
      job.step(a);
      b.image += a.u[0] * b.u[0];
    };
    b.run.solve({.sources = [](std::int64_t) { return std::vector{1.0}; },
                 .advance = [&](std::span<const double> sources) { b.add(sources[0]); },
                 .energy = [&] { return 2 * b.u[0] * b.u[0]; },
                 .after_step = turn});
    a.run.finish();
    return b.image;
  };
  expect_to_resume(program, {5, kLast}, kSquares);
}

template <bool kHasEnergy>
double in_a_loop_of_tasks(Job& job) {
  Counter& a = job.make("a", 4, kLast).begin();
  Counter& b = job.make("b", 4, kLast);
  const Turns turns(a.run, b.run);
  for (Tasks tasks(b.run, {.energy = kHasEnergy}); tasks.next();) {
    if (tasks.task() == Task::step) b.add(1);
    if (tasks.task() == Task::energy) tasks.give_energy(2 * b.u[0] * b.u[0]);
    if (tasks.task() != Task::output) continue;
    a.run.step();
    b.image += a.u[0] * b.u[0];
    job.pass();
  }
  a.run.finish();
  return b.image;
}

TEST(Turns, AreTakenByALoopOfTasks) {
  expect_to_resume(in_a_loop_of_tasks<true>, {5}, kSquares);
  expect_to_resume(in_a_loop_of_tasks<false>, {5}, kSquares);
}

template <bool kStartsFromLongRun>
double in_windows(Job& job) {
  double clock = 0;
  Counter& a = job.make("long", 2, kLast).begin();
  for (auto window = (a.first - 1) / kWindow; window < kLast / kWindow; ++window) {
    Job inner{job.folder};
    Counter& b = inner.make(std::to_string(window).c_str(), 2, kWindow);
    clock = static_cast<double>(window * kWindow);
    b.run.protect(bytes_of("clock", clock));
    if (kStartsFromLongRun) b.u = a.u;
    for (b.begin(); inner.next(a, b) && b.run.step(); job.pass()) {
      a.run.step();
      ++clock;
      a.image += a.u[0] * (kStartsFromLongRun ? b.u[0] : clock);
    }
    b.end();
  }
  a.run.finish();
  return a.image;
}

TEST(Windows, MayProtectAClock) {
  expect_to_resume(in_windows<false>, {kWindow + 1, kWindow + 3}, kSquares);
}

TEST(Windows, MayStartFromTheLongRunsField) {
  expect_to_resume(in_windows<true>, {3, kWindow + 1, kWindow + 3}, kSquares);
  const Folder folder;
  drop(in_windows<true>, folder, kWindow + 3);
  EXPECT_THAT(refusal_of(resumed(in_windows<false>, folder)), HasSubstr("another problem"));
}

TEST(Windows, OnSomeRanksAreSavedByTheLongRunsSaveNext) {
  const Program program = [](Job& job) {
    MPI_Comm part = part_of_world();
    Counter& a = job.make("long", 1000, kLast).begin();
    for (auto window = a.first / kWindow; window < kLast / kWindow; ++window, job.pass()) {
      Job inner{job.folder};
      if (world_rank() < 2)
        job.turns.add(inner.make(std::to_string(window).c_str(), 1000, kWindow, part).begin().run);
      while (a.run.steps_done() < (window + 1) * kWindow && job.next(a) && a.run.step()) {
        for (Counter& b : inner.runs) b.run.step();
        a.image += a.u[0] * a.u[0];
      }
      for (Counter& b : inner.runs) b.end();
      a.run.save_next();
    }
    a.run.finish();
    return a.image;
  };
  expect_to_resume(program, {1}, kSquares);
}

TEST(Turns, ThatEndEarlyMayTakeASecondPass) {
  const Folder folder;
  Job job{folder.path};
  Counter& a = job.make("a", 5, kLong).begin();
  Oscillators b(lossy_in(folder.path / "b"), {.last_step = kLong});
  for (const bool counts : {false, true}) {
    while (a.run.steps_done() < kLong - 1 && job.next(a, b))
      EXPECT_TRUE(a.run.step() && b.run.step());
    for (sbx::Run* run : {&a.run, &b.run}) run->end_here();
    for (sbx::Run* run : {&b.run, &a.run}) EXPECT_EQ(run->audit(0), counts);
  }
  for (sbx::Run* run : {&a.run, &b.run}) EXPECT_NO_THROW(run->finish());
}

TEST(Windows, ThatLackTheirVerdictMayNotBeSkipped) {
  const Folder folder;
  const auto start = [&](bool opens_window, std::int64_t moments) {
    Job job{folder.path, moments};
    Counter& a = job.make("long", 5, kLong).begin();
    if (opens_window) {
      Oscillators b(lossy_in(folder.path / "short"), {.last_step = kLong});
      while (job.next(a, b) && b.run.step()) a.run.step();
      a.run.save_next();
      job.pass();
      b.run.finish();
    }
    a.run.finish();
  };
  EXPECT_THROW(start(true, 1), Crash);
  EXPECT_THAT(refusal_of([&] { start(false, -1); }), HasSubstr("Open that run"));
  start(true, -1);
  start(false, -1);
}

TEST(Windows, ResumeInASecondPassThoughTheLossyShortRunStepsFirst) {
  const Folder folder;
  const auto start = [&](Compress compress, std::int64_t moments) {
    Job job{folder.path, moments};
    Counter& a = job.make("long", 5, 2 * kLong).begin();
    for (auto window = a.first / kLong; window < 2; ++window) {
      Oscillators b(lossy_in(folder.path / std::to_string(window), compress),
                    {.gain = 0.9995, .last_step = kLong});
      for (; job.next(a, b) && b.run.step(); job.pass()) {
        a.run.step();
        a.image += a.u[0];
      }
      b.run.end_here();
      b.run.finish();
    }
    a.run.finish();
    return std::pair(a.first, a.image);
  };
  EXPECT_THROW(start(Compress::always, 2 * kLong - 2), Crash);
  EXPECT_EQ(exit_of([&] { start(Compress::off, -1); }), Exit::run_again);
  EXPECT_THROW(start(Compress::off, kLong + 11), Crash);
  EXPECT_EQ(start(Compress::off, -1), std::pair(kLong + 10, 1830.0));
}

}  // namespace
}  // namespace sbx::test
