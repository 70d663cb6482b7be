// What the callbacks of a run may change, and how they end it.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <functional>
#include <utility>

#include "membrane.hpp"
#include "oscillators.hpp"
#include "tally.hpp"

namespace sbx::test {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Property;
using testing::Throws;

constexpr double kImage = 465;  ///< The sum of 1 to `kSteps`.

auto is_refused(const char* hint) {
  return Throws<Error>(
      AllOf(Property(&Error::exit, Exit::bad_input), Property(&Error::what, HasSubstr(hint))));
}

// After a start that saved nothing, sbx saves early, by the clock. So a test that expects a certain
// step has at most one such start before it in a folder.
class Bodies : public testing::Test {
 public:
  void use_new_folder() {
    Folder other;
    std::swap(folder.path, other.path);
  }
  /// A start that is dropped soon after its checkpoint.
  void leave_checkpoint() const {
    Tally first(folder);
    crash_after(kSaved + 2, first.run, first.solver);
  }
  /// The sound program goes on from that step to the right result.
  void expect_resume_at(std::int64_t step) const {
    Tally next(folder);
    EXPECT_EQ(next.solve(), step);
    EXPECT_EQ(next.u[0], kSteps);
    EXPECT_EQ(next.image, kImage);
  }

  Folder folder;
};

TEST_F(Bodies, ATermBeforeTheFirstStepOfAResumeIsRefusedOnAllRanks) {
  leave_checkpoint();
  {
    Tally next(folder);
    next.solver.before_steps = [&](std::int64_t) {
      if (world_rank() == 1) next.add_term();
    };
    EXPECT_THAT([&] { next.solve(); }, is_refused("image has changed in before_steps"));
  }
  expect_resume_at(kSaved);
}

TEST_F(Bodies, NorMayAResumeUpdateAKeptArrayBeforeItsFirstStep) {
  const auto start = [&](std::int64_t last, bool adds_first) {
    Tally tally(folder, {.has_image = false});
    std::array<double, 2> sum{};
    Field<double> kept = tally.field;
    kept.name = "sum";
    kept.values = sum;
    const auto add_term = [&](std::int64_t) {
      tally.run.recall(kept);
      sum[0] += tally.u[0];
      tally.run.keep(kept);
    };
    tally.solver.before_steps = [&](std::int64_t done) {
      if (done == 0) tally.run.keep(kept);
      if (adds_first) add_term(done);
    };
    tally.solver.after_step = add_term;
    last < kSteps ? crash_after(last, tally.run, tally.solver) : tally.solve();
    return sum[0];
  };
  start(kSaved + 2, false);
  EXPECT_THAT([&] { start(kSteps, true); }, is_refused("sum has changed in before_steps"));
  EXPECT_EQ(start(kSteps, false), kImage);
}

TEST_F(Bodies, BeforeStepsMayChangeAFreshStartButNoResume) {
  for (const bool resumes : {false, true}) {
    Tally tally(folder);
    tally.solver.before_steps = [&](std::int64_t) { tally.advance(); };
    if (resumes) {
      EXPECT_THAT([&] { tally.solve(); }, is_refused("u has changed in before_steps"));
    } else {
      crash_after(kSaved + 2, tally.run, tally.solver);
    }
  }
}

TEST_F(Bodies, BeforeStepsMayChangeANote) {
  for (const std::int64_t first : {std::int64_t{0}, kSteps}) {
    Tally tally(folder);
    double clock = 0;
    Bytes note = bytes_of("clock", clock);
    note.is_note = true;
    tally.run.protect(note);
    tally.solver.before_steps = [&](std::int64_t) { ++clock; };
    EXPECT_EQ(tally.solve(), first);
  }
}

TEST_F(Bodies, AChangedStateIsRefusedBeforeItIsSaved) {
  {
    Tally first(folder);
    first.after_each_step([&](std::int64_t done) {
      if (done == kSaved && world_rank() == 2) first.advance();
    });
    EXPECT_THAT([&] { first.solve(); }, is_refused("changed between two steps"));
  }
  expect_resume_at(0);
}

TEST_F(Bodies, TheLastBodyMayNotChangeTheStateHoweverTheLoopEnds) {
  for (const char* name : {"run", static_cast<const char*>(nullptr)}) {
    for (const bool ends_early : {false, true}) {
      use_new_folder();
      for (int start = 0; start < 2; ++start) {
        Tally tally(folder, {.name = name, .steps = ends_early ? 15 : 10, .has_image = false});
        tally.solver.before_steps = [](std::int64_t done) { EXPECT_EQ(done, 0); };
        tally.after_each_step([&](std::int64_t done) {
          if (done < 10) return;
          if (world_rank() == 1) tally.advance();
          if (ends_early) tally.run.end_here();
        });
        EXPECT_THAT([&] { tally.solve(); }, is_refused("changed between two steps"));
      }
    }
  }
}

TEST_F(Bodies, NorMayTheLastAfterStepOfAResume) {
  leave_checkpoint();
  {
    Tally tally(folder);
    tally.after_each_step([&](std::int64_t done) {
      if (done == kSteps) tally.advance();
    });
    EXPECT_THAT([&] { tally.solve(); }, is_refused("as by after_step"));
  }
  expect_resume_at(kSaved);
}

TEST_F(Bodies, AnImageThatIsScaledAfterSolveStaysUnscaledInTheStore) {
  {
    Tally tally(folder);
    tally.solve();
    tally.image /= kSteps;
  }
  expect_resume_at(kSteps);
}

TEST_F(Bodies, AnEndForGoodHoldsUntilTheLastStepIsRaised) {
  const auto start = [&](std::int64_t steps, double threshold) {
    Tally tally(folder, {.steps = steps});
    tally.after_each_step([&](std::int64_t) {
      if (tally.u[0] >= threshold) tally.run.end_here();
    });
    tally.solve();
    return tally.image;
  };
  EXPECT_EQ(start(25, 10), 55);
  EXPECT_EQ(start(25, 10), 55);
  EXPECT_EQ(start(24, 99), 55);
  EXPECT_EQ(start(25, 99), 55);
  EXPECT_EQ(start(26, 12), 78);
  EXPECT_EQ(start(26, 12), 78);
  expect_resume_at(12);
}

TEST_F(Bodies, AnEndForNowHoldsInItsStartAlone) {
  {
    Tally tally(folder);
    solve_to(10, tally.run, tally.solver);
    EXPECT_EQ(tally.run.steps_done(), 10);
  }
  expect_resume_at(10);
}

TEST_F(Bodies, AnUntestedRunThatHasEndedTakesNoStepUntilItsLastIsRaised) {
  for (const std::int64_t first : {0, 10}) {
    Tally tally(folder, {.steps = 25});
    tally.run.no_test_steps();
    tally.after_each_step([&](std::int64_t done) {
      if (done == 10) tally.run.end_here();
    });
    EXPECT_EQ(tally.solve(), first);
    EXPECT_EQ(tally.image, 55);
  }
  Tally tally(folder);
  tally.run.no_test_steps();
  EXPECT_EQ(tally.solve(), 10);
  EXPECT_EQ(tally.image, kImage);
}

TEST_F(Bodies, AfterStepMayEndSolveBeforeItsOwnWork) {
  for (int start = 0; start < 2; ++start) {
    Tally tally(folder);
    tally.solver.after_step = [&](std::int64_t steps_done) {
      if (steps_done >= 10) tally.run.end_here();
      tally.add_term();
    };
    tally.run.solve(tally.solver);
    EXPECT_EQ(tally.run.steps_done(), 10);
    EXPECT_EQ(tally.image, 55);
  }
}

TEST_F(Bodies, EndHereIsRefusedOutOfPlace) {
  EXPECT_THAT([&] { Tally(folder).run.end_here(); }, is_refused("end_here"));
  {
    Tally tally(folder);
    const Ending ending = world_rank() == 0 ? Ending::for_now : Ending::for_good;
    tally.after_each_step([&](std::int64_t) { tally.run.end_here(ending); });
    EXPECT_THAT([&] { tally.solve(); }, is_refused("the same ending"));
  }
}

TEST_F(Bodies, AWholeRunMayBeSolvedInAHandler) {
  try {
    throw Crash();
  } catch (const Crash&) {
    Tally tally(folder);
    EXPECT_NO_THROW(solve_to(1, tally.run, tally.solver));
  }
}

TEST_F(Bodies, ASecondPassForgetsTheEnd) {
  Oscillators lossy({.steps = 100,
                     .compress = Compress::always,
                     .checkpoint = {.folder = folder.path, .every_steps = 1000},
                     .progress = nullptr});
  lossy.solver.bearable = [] { return 0.0; };
  lossy.after(60, 1, [&] { lossy.run.end_here(); });
  lossy.solve();
  EXPECT_EQ(lossy.run.statistics().steps_given_up, 60);
  EXPECT_EQ(lossy.run.steps_done(), 100);
}

}  // namespace
}  // namespace sbx::test
