// A program resumes at the call that saved it, and a run ends only after a whole body.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <functional>
#include <optional>
#include <utility>

#include "membrane.hpp"
#include "oscillators.hpp"
#include "sbx/series.hpp"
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
    first.begin();
    first.step_to(kSaved + 2);
  }
  /// The sound program goes on from that step to the right result.
  void expect_resume_at(std::int64_t step) const {
    Tally next(folder);
    EXPECT_EQ(next.begin(), step);
    next.loop();
    next.run.finish();
    EXPECT_EQ(next.u[0], kSteps);
    EXPECT_EQ(next.image, kImage);
  }

  Folder folder;
};

TEST_F(Bodies, ATermBeforeTheFirstStepOfAResumeIsRefusedOnAllRanks) {
  leave_checkpoint();
  {
    Tally next(folder);
    next.begin();
    if (world_rank() == 1) next.add_term();
    EXPECT_THAT([&] { next.run.step(); }, is_refused("image has changed between the restore"));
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
    const auto add_term = [&] {
      tally.run.recall(kept);
      sum[0] += tally.u[0];
      tally.run.keep(kept);
    };
    if (tally.begin() == 0) tally.run.keep(kept);
    while (tally.run.steps_done() < last) {
      if (adds_first) add_term();
      tally.run.step();
      if (!adds_first) add_term();
    }
    return sum[0];
  };
  start(kSaved + 2, false);
  EXPECT_THAT([&] { start(kSteps, true); }, is_refused("sum was read and then replaced"));
  EXPECT_EQ(start(kSteps, false), kImage);
}

TEST_F(Bodies, BeforeStepsMayChangeAFreshStartButNoResume) {
  for (const bool resumes : {false, true}) {
    Tally tally(folder);
    tally.solver.before_steps = [&](std::int64_t) { tally.advance(); };
    tally.begin();
    if (resumes) {
      EXPECT_THAT([&] { tally.run.step(); }, is_refused("u has changed between the restore"));
    } else {
      tally.step_to(kSaved + 2);
    }
  }
}

TEST_F(Bodies, ANoteIsNotSealed) {
  for (const std::int64_t first : {std::int64_t{0}, kSteps}) {
    Tally tally(folder);
    double clock = 0;
    Bytes note = bytes_of("clock", clock);
    note.is_note = true;
    tally.run.protect(note);
    EXPECT_EQ(tally.begin(), first);
    ++clock;
    tally.loop();
    ++clock;
    tally.run.finish();
  }
}

TEST_F(Bodies, AChangedStateIsRefusedBeforeItIsSaved) {
  {
    Tally first(folder);
    first.begin();
    first.step_to(kSaved);
    if (world_rank() == 2) first.advance();
    EXPECT_THAT([&] { first.run.step(); }, is_refused("changed between two steps"));
  }
  expect_resume_at(0);
}

TEST_F(Bodies, TheLastBodyMayNotChangeTheStateHoweverTheLoopEnds) {
  const std::vector<std::function<void(sbx::Run&)>> endings{
      [](auto& run) { run.step(); }, [](auto& run) { run.end_here(); },
      [](auto& run) { std::ignore = run.audit(); }, [](auto& run) { run.finish(); }};
  for (const char* name : {"run", static_cast<const char*>(nullptr)}) {
    for (const auto& ending : endings) {
      use_new_folder();
      for (int start = 0; start < 2; ++start) {
        Tally tally(folder, {.name = name, .steps = 10, .has_image = false});
        EXPECT_EQ(tally.begin(), 0);
        tally.step_to(10);
        if (world_rank() == 1) tally.advance();
        EXPECT_THAT([&] { ending(tally.run); }, is_refused("changed between two steps"));
      }
    }
  }
}

TEST_F(Bodies, NorMayTheLastAfterStep) {
  leave_checkpoint();
  {
    Tally tally(folder);
    tally.solver.after_step = [&](std::int64_t steps_done) {
      tally.add_term();
      if (steps_done == kSteps) tally.advance();
    };
    EXPECT_THAT([&] { tally.run.solve(tally.solver); }, is_refused("as by after_step"));
  }
  expect_resume_at(kSaved);
}

TEST_F(Bodies, AnImageIsScaledAfterFinishAndNotBefore) {
  for (const bool audits : {false, true}) {
    use_new_folder();
    leave_checkpoint();
    {
      Tally tally(folder);
      tally.begin();
      tally.loop();
      EXPECT_TRUE(!audits || tally.run.audit());
      if (world_rank() == 0) tally.image /= kSteps;
      EXPECT_THAT([&] { tally.run.finish(); }, is_refused("Move that work after finish"));
    }
    expect_resume_at(kSaved);
    expect_resume_at(kSteps);
  }
}

TEST_F(Bodies, ARunWithNoStoreIsNotSealed) {
  Tally tally(folder, {.name = nullptr});
  tally.begin();
  tally.step_to(10);
  EXPECT_TRUE(tally.run.audit());
  tally.image /= kSteps;
  tally.advance();
  tally.run.finish();
}

TEST_F(Bodies, AnOpenBodyRefusesAuditAndFinishAndLosesNothing) {
  for (const bool audits : {false, true}) {
    use_new_folder();
    leave_checkpoint();
    {
      Tally tally(folder);
      tally.begin();
      tally.step_to(24);
      // Its term is lost to an error, which the program has handled.
      EXPECT_TRUE(tally.run.step());
      if (audits) {
        EXPECT_THAT([&] { return tally.run.audit(); }, is_refused("Call end_here"));
      }
      EXPECT_THAT([&] { tally.run.finish(); }, is_refused("Call end_here"));
      EXPECT_THAT([&] { tally.run.end_here(); }, is_refused("the run has ended"));
    }
    expect_resume_at(kSaved);
  }
}

TEST_F(Bodies, AnOpenBodyMattersOnlyIfItCanLeaveResults) {
  const auto finish = [&](const char* name, const std::function<void(Tally&)>& add_results) {
    Tally tally(folder, {.name = name, .has_image = false});
    tally.begin();
    tally.step_to(5);
    add_results(tally);
    tally.run.finish();
  };
  finish("bare", [](Tally&) {});
  const auto keep = [](Tally& tally) { tally.run.keep(tally.field); };
  EXPECT_THAT([&] { finish("kept", keep); }, is_refused("Call end_here"));
  const auto open_series = [](Tally& tally) {
    const Series<double> frames(
        tally.run, {.name = "frames", .grid = tally.field.grid, .box = tally.field.box});
  };
  EXPECT_THAT([&] { finish("series", open_series); }, is_refused("Call end_here"));
}

TEST_F(Bodies, ALoopThatCountsItsStepsMustHeedAnEndForGood) {
  const auto start = [&](bool heeds_step) {
    Tally tally(folder, {.has_image = false});
    Series<double> frames(tally.run,
                          {.name = "frames", .grid = tally.field.grid, .box = tally.field.box});
    for (auto n = tally.begin() + 1; n <= kSteps; ++n) {
      if (!tally.run.step() && heeds_step) break;
      frames.append(n, tally.u);
      if (tally.u[0] >= 4) break;
    }
    frames.append(kSteps, tally.u);
    tally.run.end_here();
    tally.run.finish();
  };
  start(false);
  EXPECT_THAT([&] { start(false); }, is_refused("Leave the loop when step returns false"));
  EXPECT_NO_THROW(start(true));
}

TEST_F(Bodies, ASecondPassLeavesWorkThatFollowsBeginToTheNextStart) {
  const auto start = [&](Compress compress) {
    double image = 7;
    Oscillators shot(
        {.steps = kSteps,
         .compress = compress,
         .checkpoint = {.folder = folder.path, .fingerprint = "shot", .every_steps = 5},
         .progress = nullptr},
        {.gain = 0.9995, .last_step = kSteps},
        [&](sbx::Run& run, Solver&) { run.protect(bytes_of("image", image)); });
    if (shot.run.steps_done() == 0) image = 0;
    do {
      while (shot.run.step()) ++image;
    } while (!shot.run.audit());
    EXPECT_EQ(shot.run.statistics().budget_used > 0, compress == Compress::always);
    shot.run.finish();
    return image;
  };
  EXPECT_EQ(start(Compress::always), kSteps);
  EXPECT_THAT([&] { start(Compress::lossless); },
              Throws<Error>(Property(&Error::exit, Exit::run_again)));
  EXPECT_EQ(start(Compress::lossless), kSteps);
}

TEST_F(Bodies, AnEndForGoodHoldsUntilTheLastStepIsRaised) {
  const auto start = [&](std::int64_t steps, double threshold) {
    Tally tally(folder, {.steps = steps});
    tally.begin();
    while (tally.run.step()) {
      tally.add_term();
      if (tally.u[0] >= threshold) tally.run.end_here();
    }
    tally.run.finish();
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
    tally.begin();
    tally.step_to(10);
    tally.run.end_here(Ending::for_now);
    EXPECT_FALSE(tally.run.step());
    tally.run.finish();
  }
  expect_resume_at(10);
}

TEST_F(Bodies, AnEndForGoodIsSavedWithNoStepAndOutlastsOneForNow) {
  for (const Ending ending : {Ending::for_now, Ending::for_good, Ending::for_now}) {
    Tally tally(folder);
    tally.begin();
    tally.step_to(10);
    tally.run.end_here(ending);
    tally.run.finish();
  }
  Tally last(folder);
  EXPECT_EQ(last.begin(), 10);
  EXPECT_FALSE(last.run.step());
}

TEST_F(Bodies, EndHereSealsTheRun) {
  Tally tally(folder);
  tally.begin();
  tally.step_to(10);
  tally.run.end_here();
  tally.add_term();
  EXPECT_THAT([&] { tally.run.finish(); }, is_refused("move it before end_here"));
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
  EXPECT_THAT([&] { Tally(folder).run.end_here(); }, is_refused("after begin or restore"));
  {
    Tally tally(folder);
    tally.begin();
    const Ending ending = world_rank() == 0 ? Ending::for_now : Ending::for_good;
    EXPECT_THAT([&] { tally.run.end_here(ending); }, is_refused("the same ending"));
  }
  Tally tally(folder);
  tally.begin();
  tally.step_to(5);
  try {
    throw std::runtime_error("in the body");
  } catch (const std::runtime_error&) {
    EXPECT_THROW(tally.run.end_here(), Error);
  }
}

TEST_F(Bodies, ASecondPassForgetsTheEndAndTheSeal) {
  Oscillators lossy({.steps = 100,
                     .compress = Compress::always,
                     .checkpoint = {.folder = folder.path, .every_steps = 1000},
                     .progress = nullptr},
                    {}, [](sbx::Run& run, Solver&) { run.no_inputs(); });
  lossy.advance_to(60);
  lossy.run.end_here();
  ASSERT_FALSE(lossy.run.audit(0));
  lossy.solve();
  EXPECT_EQ(lossy.run.steps_done(), 100);
}

TEST_F(Bodies, ATermAfterEndStepIsRefusedInEveryStart) {
  // The last step has a checkpoint of its own here, which the refusal must not let count.
  for (int start = 0; start < 2; ++start) {
    Tally tally(folder, {.steps = kSaved});
    for (auto step = tally.run.restore(); step < kSaved; ++step) {
      tally.advance();
      tally.run.end_step();
      tally.add_term();
    }
    EXPECT_THAT([&] { tally.run.finish(); }, is_refused("start over with a new folder"));
  }
}

TEST_F(Bodies, AnOwnLoopMayPassItsLastStepAndBeExtended) {
  for (const std::int64_t last : {15, 25, 30}) {
    Tally tally(folder, {.steps = 10});
    tally.run.restore();
    tally.own_loop(last);
    tally.run.finish();
    EXPECT_EQ(2 * tally.image, last * (last + 1));
  }
}

TEST_F(Bodies, AFinishedOwnLoopIsSealed) {
  for (const bool scales : {false, true, false}) {
    Tally tally(folder);
    tally.run.restore();
    tally.own_loop(kSteps);
    EXPECT_EQ(tally.image, kImage);
    if (!scales) tally.run.finish();
    if (!scales) continue;
    tally.image /= kSteps;
    EXPECT_THAT([&] { tally.run.finish(); }, is_refused("after finish"));
  }
}

TEST_F(Bodies, AnOwnLoopThatHasEndedTakesNoStepUntilItsLastIsRaised) {
  {
    Tally tally(folder, {.steps = 25});
    tally.run.restore();
    tally.own_loop(10);
    tally.run.end_here();
    tally.run.finish();
  }
  {
    Tally tally(folder, {.steps = 25});
    tally.run.restore();
    EXPECT_THAT([&] { tally.own_loop(25); }, is_refused("raise the last step"));
  }
  Tally tally(folder);
  EXPECT_EQ(tally.run.restore(), 10);
  tally.own_loop(kSteps);
  tally.run.finish();
  EXPECT_EQ(tally.image, kImage);
}

/// Two runs in turn. The second has the image of both.
struct Pair {
  explicit Pair(const Folder& folder, std::int64_t second_steps = kSteps)
      : a(folder, {.name = "a", .has_image = false}),
        b(folder, {.name = "b", .steps = second_steps}) {}
  void finish() {
    a.run.finish();
    b.run.finish();
  }

  Tally a;
  Tally b;
  Turns turns{a.run, b.run};
};

TEST_F(Bodies, APartnersOpenBodyRefusesFinish) {
  const auto start = [&](bool ends_here) {
    Pair pair(folder);
    pair.a.begin();
    pair.b.begin();
    while (pair.a.run.steps_done() < kSteps && pair.turns.next() && pair.a.run.step() &&
           pair.b.run.step())
      pair.b.add_term();
    if (ends_here) pair.a.run.end_here();
    pair.finish();
    return pair.b.image;
  };
  EXPECT_THAT([&] { start(false); }, is_refused("Call end_here"));
  EXPECT_EQ(start(true), kImage);
  EXPECT_EQ(start(true), kImage);
}

TEST_F(Bodies, PartnersAtUnequalRatesResume) {
  for (const std::int64_t last : {kSaved + 2, kSteps}) {
    Pair pair(folder, 3 * kSteps);
    const auto first = pair.a.begin();
    EXPECT_EQ(pair.b.begin(), 3 * first);
    EXPECT_EQ(first > 0, last == kSteps);
    while (pair.a.run.steps_done() < last) {
      pair.turns.next();
      pair.a.run.step();
      for (int i = 0; i < 3; ++i) pair.b.run.step();
      pair.b.image += pair.a.u[0];
    }
    if (last < kSteps) continue;
    pair.b.run.end_here();
    pair.finish();
    EXPECT_EQ(pair.b.image, kImage);
  }
}

TEST_F(Bodies, APartnersChangedStateIsNotSaved) {
  for (const bool changes : {true, false}) {
    Pair pair(folder);
    EXPECT_EQ(pair.a.begin(), 0);
    EXPECT_EQ(pair.b.begin(), 0);
    for (int turn = 0; turn < kSaved; ++turn)
      EXPECT_TRUE(pair.turns.next() && pair.a.run.step() && pair.b.run.step());
    if (!changes) break;
    if (world_rank() == 1) pair.b.advance();
    EXPECT_THAT([&] { pair.turns.next(); }, is_refused("changed between two steps"));
  }
}

TEST_F(Bodies, TheSealOfAResumeCoversAPartnersRoundedImage) {
  const auto start = [&](std::int64_t last, bool adds_first) {
    Pair pair(folder);
    std::array<double, 2> image{};
    Field<double> field = pair.b.field;
    field.name = "bounded";
    field.values = image;
    field.norm = Norm::l2;
    field.bound = 1e-4;
    pair.b.run.protect(field);
    pair.a.begin();
    pair.b.run.restore();
    pair.b.run.calibrate({.step = [&](std::int64_t) { pair.b.advance(); },
                          .energy = pair.b.solver.energy,
                          .last_step = kSteps});
    const auto add_term = [&] { image = {image[0] + pair.a.u[0], image[1] + pair.a.u[0] / 7}; };
    while (pair.a.run.steps_done() < last) {
      if (adds_first) add_term();
      pair.turns.next();
      pair.a.run.step();
      if (!adds_first) add_term();
      pair.b.advance();
      pair.b.run.end_step(Energy{pair.b.solver.energy()});
    }
    if (last < kSteps) return image[0];
    pair.a.run.end_here();
    pair.finish();
    return image[0];
  };
  start(kSaved + 2, false);
  EXPECT_THAT([&] { start(kSteps, true); }, is_refused("bounded has changed between the restore"));
  EXPECT_NEAR(start(kSteps, false), kImage, 1e-3 * kImage);
}

TEST_F(Bodies, OwnLoopsInTurnResumeAndNeedAnEnd) {
  const auto start = [&](std::int64_t last, bool ends_here) {
    Pair pair(folder);
    pair.a.run.restore();
    for (auto step = pair.b.run.restore(); step < last; ++step) {
      pair.turns.next();
      pair.a.own_loop(step + 1);
      pair.b.own_loop(step + 1);
    }
    if (last < kSteps) return pair.b.image;
    if (ends_here) pair.b.run.end_here();
    pair.finish();
    return pair.b.image;
  };
  start(kSaved + 2, false);
  EXPECT_THAT([&] { start(kSteps, false); }, is_refused("Call end_here"));
  EXPECT_EQ(start(kSteps, true), kImage);
}

TEST_F(Bodies, ATermAfterTheLastEndStepBelongsToItsTurn) {
  for (const std::int64_t last : {kSaved + 2, kSteps}) {
    Pair pair(folder);
    pair.a.run.restore();
    EXPECT_EQ(pair.b.run.restore(), last == kSteps ? kSaved : 0);
    for (auto step = pair.b.run.steps_done(); step < last && pair.turns.next(); ++step) {
      pair.b.own_loop(step + 1);
      pair.a.own_loop(step + 1);
      pair.b.add_term();
    }
    EXPECT_EQ(pair.b.image, last * (last + 1));
  }
}

TEST_F(Bodies, APartnerOnFewerRanksEndsOnlyThose) {
  MPI_Comm part = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, world_rank() < 2 ? 0 : MPI_UNDEFINED, 0, &part);
  for (const bool ends_all : {false, true}) {
    const Folder own;
    Tally wide(own, {.name = "wide"});
    std::optional<Tally> narrow;
    wide.begin();
    if (part != MPI_COMM_NULL) narrow.emplace(own, Shape{.name = "narrow", .comm = part}).begin();
    Turns turns(wide.run);
    if (narrow) turns.add(narrow->run);
    for (std::int64_t step = 1; step <= 10; ++step) {
      turns.next();
      wide.step_to(step);
      if (narrow) narrow->step_to(step);
    }
    if (ends_all) {
      wide.run.end_here();
      if (narrow) narrow->run.finish();
      wide.run.finish();
    } else {
      if (narrow) narrow->run.end_here();
      EXPECT_THAT([&] { wide.run.finish(); }, is_refused("Call end_here"));
    }
  }
  if (part != MPI_COMM_NULL) MPI_Comm_free(&part);
}

}  // namespace
}  // namespace sbx::test
