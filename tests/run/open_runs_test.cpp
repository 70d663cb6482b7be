// A checkpoint stands for a place that a resume comes back to, with the memory of every open run.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "oscillators.hpp"
#include "turn_ends.hpp"

namespace sbx::test {
namespace {

using testing::HasSubstr;

constexpr std::int64_t kNever = 1000;
constexpr std::int64_t kWindow = 4;

template <bool kSumsInLateRun>
double with_late_partner(Job& job) {
  Counter& early = job.make("early", 3, kShort).begin();
  Counter& late = job.make("late", 3, kShort / 2).begin();
  double& sum = kSumsInLateRun ? late.image : early.image;
  for (; job.next(early, late) && early.run.step(); job.pass()) {
    if (world_rank() == 1) sum += early.u[0];
    if (early.run.steps_done() > kShort / 2) late.run.step();
  }
  for (Counter* counter : {&early, &late}) counter->end();
  return sum;
}

TEST(ALatePartner, ProtectsNoSumThatBeginsBeforeIt) {
  const Folder folder;
  EXPECT_THAT(refusal_of(resumed(with_late_partner<true>, folder)),
              HasSubstr("Protect image in this run instead"));
  EXPECT_EQ(resumed(with_late_partner<false>, folder)(), world_rank() == 1 ? 210 : 0);
  expect_the_same_after_drops(with_late_partner<false>, {5, 15});
}

TEST(ALatePartner, MayBeSteppedFirst) {
  const Program program = [](Job& job) {
    Counter& early = job.make("early", kNever, 6).begin();
    Counter& late = job.make("late", 2, 4).begin();
    while (early.run.steps_done() < 2) early.run.step();
    for (; job.next(early, late) && late.run.step(); job.pass()) early.run.step();
    return early.u[0];
  };
  expect_the_same_after_drops(program, {3, 4});
}

TEST(PartnersThatEndForNow, GoOnFromACutThatEitherAsksFor) {
  const Folder folder;
  for (const std::int64_t last : {4, 8}) {
    Job job{folder.path};
    Counter& a = job.make("a", 4, kShort).begin();
    Counter& b = job.make("b", 4, kShort).begin();
    EXPECT_EQ(a.first, last - 4);
    while (a.run.steps_done() < last) ASSERT_TRUE(job.next(a, b) && step_both(job, a, b));
    for (Counter* counter : {&a, &b}) counter->run.end_here(Ending::for_now);
    b.run.save_next();
  }
}

enum class Sum : std::uint8_t { in_outer, in_both, after_loop };

template <Sum kSum>
double with_inner_sums(Job& job) {
  Counter& outer = job.make("outer", kNever, 2).begin();
  while (outer.run.step()) {
    Job inside{job.folder};
    // Only its end is saved, unless the sum is its own.
    Counter& inner = inside.make(std::to_string(outer.run.steps_done()).c_str(),
                                 kSum == Sum::in_outer ? kNever : 2, 5);
    if (kSum == Sum::in_both) inner.run.protect(bytes_of("total", outer.image));
    for (inner.begin(); inner.run.step(); job.pass())
      (kSum == Sum::after_loop ? inner : outer).image += inner.u[0];
    if (kSum == Sum::after_loop) outer.image += inner.image;
    inner.end();
  }
  outer.run.finish();
  return outer.image;
}

TEST(AnInnerRun, SumsOnlyIntoWhatItProtects) {
  EXPECT_THAT(refusal_of(resumed(with_inner_sums<Sum::in_outer>, Folder())),
              HasSubstr("add them to image after its finish"));
  expect_the_same_after_drops(with_inner_sums<Sum::in_both>, {4, 9});
  expect_the_same_after_drops(with_inner_sums<Sum::after_loop>, {4, 9});
}

TEST(AnInnerRun, IsTakenAgainInTheOuterRunsSecondPass) {
  const auto start = [](const Folder& folder, Compress compress) {
    Oscillators outer(lossy_in(folder.path / "outer", compress),
                      {.gain = 0.9995, .last_step = kLong});
    std::int64_t inner_steps = 0;
    do {
      while (outer.run.step()) {
        if (outer.run.steps_done() == kShort - 1) outer.run.save_next();
        if (outer.run.steps_done() != kShort) continue;
        Job job{folder.path};
        Counter& inner = job.make("inner", kNever, 3).begin();
        while (inner.run.step()) ++inner_steps;
        inner.run.finish();
      }
    } while (!outer.run.audit());
    EXPECT_EQ(outer.run.statistics().budget_used > 0, compress == Compress::always);
    outer.run.finish();
    return inner_steps;
  };
  const Folder folder;
  EXPECT_EQ(start(folder, Compress::always), 3);
  EXPECT_EQ(start(folder, Compress::lossless), 3);
}

/// The group is saved once a window's steps are over, and before its short run is finished.
template <bool kShortLeads>
double in_windows(Job& job) {
  Counter& a = job.make("long", kWindow, 3 * kWindow).begin();
  for (auto window = a.run.steps_done() / kWindow; window < 3; ++window) {
    Job inner{job.folder};
    Counter& b = inner.make(std::to_string(window).c_str(), kWindow, kWindow).begin();
    while (job.next(a, b) &&
           (kShortLeads ? b.run.step() && a.run.step()
                        : b.run.steps_done() < kWindow && a.run.step() && b.run.step()))
      a.image += a.u[0] * b.u[0];
    b.run.end_here();
    if (!kShortLeads) a.run.save_next();
    job.pass();
    b.run.finish();
  }
  a.run.finish();
  return a.image;
}

TEST(Windows, GoOnFromACutAtTheEndOfOneThatWasNotFinished) {
  expect_the_same_after_drops(in_windows<false>, {1, 2});
  expect_the_same_after_drops(in_windows<true>, {1, 2});
}

TEST(Windows, LeaveASecondPassToTheNextStartIfAResumeHasSkippedOne) {
  const Folder folder;
  const auto start = [&](Compress compress, std::int64_t moments) {
    Job job{folder.path, moments};
    Counter& a = job.make("long", 5, 2 * kLong).begin();
    for (auto window = a.run.steps_done() / kLong; window < 2; ++window) {
      Oscillators b(lossy_in(folder.path / std::to_string(window), compress),
                    {.gain = 0.9995, .last_step = kLong});
      do {
        for (; b.run.steps_done() < kLong; job.pass()) {
          job.next(a, b);
          EXPECT_TRUE(a.run.step() && b.run.step());
          a.image += a.u[0] * static_cast<double>(window + 1);
        }
        b.run.end_here();
      } while (!b.run.audit());
      b.run.finish();
    }
    a.run.finish();
    return a.image;
  };
  EXPECT_THROW(start(Compress::always, 2 * kLong - 2), Crash);
  EXPECT_EQ(exit_of([&] { start(Compress::lossless, -1); }), Exit::run_again);
  EXPECT_EQ(start(Compress::lossless, -1), 465 + 2 * 1365);
}

TEST(Windows, MayBeLedByTheirShortRuns) {
  const Program program = [](Job& job) {
    Counter& a = job.make("long", kNever, 2 * kWindow).begin();
    for (auto window = a.run.steps_done() / kWindow; window < 2; ++window) {
      Job inner{job.folder};
      Counter& b = inner.make(std::to_string(window).c_str(), 2, kWindow).begin();
      for (; job.next(a, b) && b.run.step(); job.pass()) {
        a.run.step();
        a.image += a.u[0] * b.u[0];
      }
      b.end();
    }
    a.run.finish();
    return a.image;
  };
  expect_the_same_after_drops(program, {kWindow + 3, 2 * kWindow});
}

}  // namespace
}  // namespace sbx::test
