// Runs that are stepped in turn resume from one cut, or are refused. A program is cut short at many
// moments, and must end with the image that it has when it is left alone.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <random>

#include "oscillators.hpp"
#include "turn_job.hpp"

namespace sbx::test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

double other_intervals(Job& job) {
  Counter& a = job.make("a", 7).begin();
  return correlate(job, a, job.make("b", 5).begin());
}

double younger_leads(Job& job) {
  Counter& a = job.make("a", 1000).begin();
  return correlate(job, job.make("b", 4).begin(), a);
}

double other_lengths(Job& job) {
  Counter& a = job.make("a", 3, kSteps - 15).begin();
  Counter& b = job.make("b", 4).begin();
  while (job.next(a, b) && step_both(job, a, b)) b.image += a.u[0] * b.u[0];
  while (job.next()) b.run.step();
  job.drain({&a, &b});
  return b.image;
}

double three_for_one(Job& job) {
  Counter& a = job.make("a", 4, kSteps / 2).begin();
  Counter& b = job.make("b", 5, 3 * kSteps / 2).begin();
  while (job.next(a, b) && job.step(a)) {
    for (int i = 0; i < 3 && job.step(b); ++i) a.image += a.u[0] * b.u[0];
  }
  job.drain({&b, &a});
  return a.image;
}

double three_runs(Job& job) {
  Counter& a = job.make("a", 9, kSteps - 20).begin();
  Counter& b = job.make("b", 7).begin();
  Counter& c = job.make("c", 6).begin();
  while (job.next(a, b, c) && a.run.steps_done() < kSteps - 20 && job.step(a) &&
         step_both(job, b, c))
    c.image += a.u[0] * b.u[0] * c.u[0];
  const double image = correlate(job, b, c);
  a.run.finish();
  return image;
}

double begun_later(Job& job) {
  Counter& a = job.make("a", 4).begin();
  while (a.run.steps_done() < 10 && job.next(a)) {
    job.step(a);
    if (a.run.steps_done() == 9) a.run.save_next();
  }
  return correlate(job, a, job.make("b", 3, kSteps - 10).begin());
}

double begun_in_the_loop(Job& job) {
  Counter& a = job.make("a", 4).begin();
  Counter* b = nullptr;
  const auto partner = [&]() -> Counter& {
    if (b == nullptr) job.turns.add((b = &job.make("b", 3).begin())->run);
    return *b;
  };
  while (job.next(a) && job.step(a)) {
    if (a.run.steps_done() == 11) a.run.save_next();
    if (a.run.steps_done() >= 12 && job.step(partner())) b->image += a.u[0] * b->u[0];
  }
  while (job.next(partner())) b->run.step();
  job.drain({&a, b});
  return b->image;
}

double fewer_ranks(Job& job) {
  Counter& a = job.make("a", 6).begin();
  const bool is_low = world_rank() < 2;
  return correlate(
      job, a, job.make(is_low ? "b" : "c", is_low ? 4 : 1000, kSteps, part_of_world()).begin());
}

double narrow_leads(Job& job) {
  Counter& a = job.make("a", 5).begin();
  return correlate(job, job.make(world_rank() < 2 ? "b" : "c", 5, kSteps, part_of_world()).begin(),
                   a);
}

double own_loops(Job& job) {
  Counter& a = job.make("a", 7);
  Counter& b = job.make("b", 5);
  a.first = a.run.restore();
  b.run.restore();
  for (auto step = a.first; step < kSteps; ++step) {
    job.next(a, b);
    a.add(1);
    a.run.end_step();
    job.pass();
    b.add(1);
    a.image += a.u[0] * b.u[0];
    b.run.end_step();
    job.pass();
  }
  a.run.end_here();
  a.run.finish();
  job.pass();
  b.run.finish();
  return a.image;
}

double one_after_another(Job& job) {
  Counter& a = job.make("a", 7).begin();
  Counter& b = job.make("b", 5).begin();
  while (job.step(a)) a.image += a.u[0];
  while (job.step(b)) b.image += a.image * b.u[0];
  job.drain({&b, &a});
  return b.image;
}

double nested(Job& job) {
  Counter& outer = job.make("a", 3).begin();
  while (job.step(outer)) {
    if (outer.run.steps_done() == 19) outer.run.save_next();
    if (outer.run.steps_done() != 20) continue;
    Counter& inner = job.make("b", 5).begin();
    while (job.step(inner)) inner.image += inner.u[0];
    job.drain({&inner});
    outer.image += inner.image;
  }
  job.drain({&outer});
  return outer.image;
}

class InTurn : public testing::TestWithParam<Program> {};

TEST_P(InTurn, EndsWithTheSameImageHoweverItIsCutShort) {
  const Folder calm;
  Job undisturbed{calm.path};
  const double right = GetParam()(undisturbed);
  undisturbed.runs.clear();
  ASSERT_GT(right, 0);
  int stops = 0;
  int resumes = 0;
  for (const unsigned seed : {1, 2}) {
    const Folder folder;
    std::mt19937 random(seed);
    // The last start finds all finished.
    for (int ends = 0, starts = 0; ends < 2; ++starts) {
      ASSERT_LT(starts, 100);
      const bool by_signal = starts == 2;
      const int moments = by_signal ? 1 : static_cast<int>(1 + random() % (20 + 10 * starts));
      std::int64_t first = 0;
      try {
        Job job{folder.path, ends > 0 ? -1 : moments, by_signal, &first};
        EXPECT_EQ(GetParam()(job), right) << "seed " << seed << ", start " << starts;
        ++ends;
      } catch (const Crash&) {
        resumes += first > 0 ? 1 : 0;
      } catch (const Error& error) {
        ASSERT_EQ(error.exit(), Exit::run_again) << error.what();
        ++stops;
      }
    }
  }
  EXPECT_GE(stops, 2);
  EXPECT_GE(resumes, 2);
}

INSTANTIATE_TEST_SUITE_P(Programs, InTurn,
                         testing::Values(other_intervals, younger_leads, other_lengths,
                                         three_for_one, three_runs, begun_later, begun_in_the_loop,
                                         fewer_ranks, narrow_leads, own_loops, one_after_another,
                                         nested));

// The last moments are those between the runs' last saves.
TEST(InTurn, NoMomentOfTheEndLosesATerm) {
  for (int moments = 2 * kSteps - 2; moments <= 2 * kSteps + 2; ++moments) {
    const Folder folder;
    crash(other_intervals, folder, moments);
    EXPECT_EQ(resumed(other_intervals, folder)(), kSteps * (kSteps + 1) * (2 * kSteps + 1) / 6);
  }
}

TEST(InTurn, WhatHasNoCutIsRefused) {
  const Program unsaved = [](Job& job) {
    Counter& a = job.make("a", 5).begin();
    return correlate(job, a, job.make("b", 0).begin());
  };
  EXPECT_THAT(resumed(unsaved, Folder()), ThrowsMessage<Error>(HasSubstr("all must save")));
}

TEST(InTurn, ALostStoreIsRefused) {
  const Folder folder;
  drop(other_intervals, folder, 60);
  MPI_Barrier(MPI_COMM_WORLD);
  if (world_rank() == 0) std::filesystem::remove_all(folder.path / "b");
  MPI_Barrier(MPI_COMM_WORLD);
  EXPECT_THAT(resumed(other_intervals, folder), ThrowsMessage<Error>(HasSubstr("another store")));
}

// With no fingerprint and no solver, a run that finished just before the job failed is taken again.
TEST(InTurn, OneIsNotTakenAgainWithoutTheOther) {
  constexpr double kRight = kSteps * (kSteps + 1) * (2 * kSteps + 1) / 6.0;
  setenv("SBX_JOB", "in turn", 1);
  int starts = 0;
  for (const std::int64_t moments : {2 * kSteps + 1, std::int64_t{-1}}) {
    const Folder folder;
    std::string end;
    for (int start = 0; start < 4 && end.empty(); ++start) {
      setenv("SBX_JOB_START", std::to_string(++starts).c_str(), 1);
      try {
        Job job{.folder = folder.path, .moments_left = start == 0 ? moments : -1};
        job.names_runs = false;
        EXPECT_EQ(own_loops(job), kRight);
        if (start > 0) end = "finished";
      } catch (const Crash&) {
        EXPECT_EQ(start, 0);
      } catch (const Error& error) {
        if (error.exit() != Exit::halted) end = error.what();
      }
    }
    EXPECT_THAT(end, HasSubstr(moments > 0 ? "cannot go back with it" : "finished"));
  }
  for (const char* name : {"SBX_JOB", "SBX_JOB_START"}) unsetenv(name);
}

/// The first run takes ten steps before the second begins.
double own_loops_begun_later(Job& job) {
  Counter& a = job.make("a", 4);
  auto step = a.run.restore();
  for (; step < 10; ++step) {
    a.add(1);
    if (step == 9) a.run.save_next();
    a.run.end_step();
    job.pass();
  }
  Counter& b = job.make("b", 5, kSteps - 10);
  b.run.restore();
  for (; step < kSteps; ++step) {
    job.next(a, b);
    a.add(1);
    a.run.end_step();
    b.add(1);
    a.image += a.u[0] * b.u[0];
    b.run.end_step();
  }
  a.run.end_here();
  a.run.finish();
  job.pass();
  b.run.finish();
  return a.image;
}

// The first failure has `a` taken again. The next two come after it has saved, but before `b`.
TEST(InTurn, APassThatOneBeganAloneIsSeenAtEveryLaterStart) {
  const Folder folder;
  setenv("SBX_JOB", "begun later", 1);
  int starts = 100;
  const auto start = [&](std::int64_t moments) {
    setenv("SBX_JOB_START", std::to_string(++starts).c_str(), 1);
    Job job{.folder = folder.path, .moments_left = moments, .names_runs = false};
    try {
      return "the image " + std::to_string(own_loops_begun_later(job));
    } catch (const Crash&) {
      return std::string("a crash");
    } catch (const Error& error) {
      return std::string(error.what());
    }
  };
  EXPECT_EQ(start(11), "a crash");
  EXPECT_THAT(start(-1), HasSubstr("the run is taken again"));
  EXPECT_EQ(start(5), "a crash");
  EXPECT_EQ(start(5), "a crash");
  for (int i = 0; i < 2; ++i) EXPECT_THAT(start(-1), HasSubstr("cannot go back with it"));
  for (const char* name : {"SBX_JOB", "SBX_JOB_START"}) unsetenv(name);
}

// A start that is told to be exact takes `a` back, and fails before `b` has been stepped.
TEST(InTurn, ASecondPassThatOneBeganAloneTakesTheOtherBack) {
  const Folder folder;
  const auto start = [&](Compress compress, bool fails) {
    Job job{folder.path};
    Oscillators a({.steps = kSteps,
                   .compress = compress,
                   .checkpoint = {.folder = folder.path / "a", .every_steps = 4},
                   .progress = nullptr},
                  {.last_step = kSteps});
    if (fails) {
      EXPECT_FALSE(a.run.audit());
      a.advance_to(10);
      return 0.0;
    }
    Counter& b = job.make("b", 5, kSteps - 10).begin();
    a.advance_to(10);
    while (job.next(a, b) && a.run.step() && b.run.step())
      b.image += static_cast<double>(a.run.steps_done()) * b.u[0];
    a.run.end_here();
    a.run.finish();
    b.drain();
    EXPECT_EQ(b.first, 0);
    return b.image;
  };
  const double right = start(Compress::always, false);
  start(Compress::lossless, true);
  EXPECT_EQ(start(Compress::lossless, false), right);
}

TEST(InTurn, RunsThatWereSavedApartAreRefused) {
  const Folder folder;
  drop(one_after_another, folder, 30);
  drop(
      [](Job& job) {
        Counter& b = job.make("b", 5).begin();
        while (job.step(b)) b.image += b.u[0];
        return b.image;
      },
      folder, 12);
  EXPECT_THAT(resumed(other_intervals, folder), ThrowsMessage<Error>(HasSubstr("saved apart")));
}

// The second run's own save falls due just after the first has saved both.
TEST(InTurn, NoStepIsSavedTwice) {
  const Folder folder;
  Job job{folder.path};
  Counter& a = job.make("a", 50).begin();
  Counter& b = job.make("b", 50).begin();
  correlate(job, a, b);
  // At steps 50 and 100, and at the end.
  EXPECT_EQ(a.run.statistics().checkpoints_saved, 3);
}

// Only one is lossy, and nothing but an exact pass is bearable.
TEST(InTurn, ASecondPassTakesBothBack) {
  const Program program = [](Job& job) {
    Counter& a = job.make("a", 7).begin();
    Options options{.steps = kSteps,
                    .compress = Compress::always,
                    .checkpoint = {.folder = job.folder / "b", .every_steps = 5},
                    .progress = nullptr};
    Oscillators b(options, {.last_step = kSteps});
    for (bool counts = false; !counts;) {
      for (bool goes_on = true; goes_on && job.next(a, b);) {
        goes_on = job.step(a);
        goes_on &= b.run.step();
        if (goes_on) a.image += a.u[0] * static_cast<double>(b.run.steps_done());
      }
      counts = a.run.audit();
      job.pass();
      counts &= b.run.audit(0);
      job.pass();
    }
    EXPECT_EQ(a.run.statistics().steps_given_up, kSteps);
    job.drain({&a});
    b.run.finish();
    return a.image;
  };
  for (const auto moments :
       {kSteps / 2, kSteps + 1, kSteps + 2, kSteps + 3, 3 * kSteps / 2, 2 * kSteps + 4}) {
    const Folder folder;
    crash(program, folder, moments);
    EXPECT_EQ(resumed(program, folder)(), kSteps * (kSteps + 1) * (2 * kSteps + 1) / 6) << moments;
  }
}

// The longer run is told to be exact only after the shorter has finished.
TEST(InTurn, AFinishedRunIsTakenAgainWithItsPartner) {
  const Folder folder;
  const auto start = [&](Compress compress) {
    Job job{folder.path};
    Counter& a = job.make("a", 7, kSteps / 2);
    Oscillators b({.steps = kSteps,
                   .compress = compress,
                   .checkpoint = {.folder = folder.path / "b"},
                   .progress = nullptr},
                  {.last_step = kSteps});
    const auto first = a.begin().first;
    while (job.next(a, b) && job.step(a) && b.run.step())
      a.image += a.u[0] * static_cast<double>(b.run.steps_done());
    a.run.end_here();
    job.drain({&a});
    while (job.next()) b.run.step();
    b.run.end_here();
    b.run.finish();
    return std::pair(first, a.image);
  };
  const double right = start(Compress::always).second;
  EXPECT_THAT([&] { start(Compress::lossless); }, ThrowsMessage<Error>(HasSubstr("taken again")));
  EXPECT_EQ(start(Compress::lossless), std::pair(std::int64_t{0}, right));
}

}  // namespace
}  // namespace sbx::test
