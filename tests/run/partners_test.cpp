// What a program with runs in turn must say before it finishes one, or steps beside a finished one.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "oscillators.hpp"
#include "sbx/series.hpp"
#include "turn_ends.hpp"

namespace sbx::test {
namespace {

using testing::HasSubstr;

constexpr double kShortImage = kShort * (kShort + 1) * (2 * kShort + 1) / 6.0;

enum class Finish : std::uint8_t { before_term, with_end_here_before_term, after_term };

/// `a` is finished short of its last step.
template <Finish kFinish, bool kIsEldest>
double ends_early(Job& job) {
  Counter& a = job.make("a", 7, kLong);
  Counter& b = job.make("b", 7, kLong);
  (kIsEldest ? a : b).begin();
  (kIsEldest ? b : a).begin();
  for (; job.next(a, b) && b.run.step(); job.pass()) {
    const auto n = b.run.steps_done();
    if (n <= kShort) a.run.step();
    if (n == kShort && kFinish == Finish::before_term) a.run.finish();
    if (n == kShort && kFinish == Finish::with_end_here_before_term) a.run.end_here();
    if (n <= kShort) b.image += a.u[0] * b.u[0];
    if (n == kShort && kFinish == Finish::after_term) kIsEldest ? a.run.end_here() : a.end();
  }
  b.run.finish();
  a.run.finish();
  return b.image;
}

template <bool kIsEldest>
void expect_a_way_on_after_a_finish_before_the_term() {
  const Folder folder;
  EXPECT_THAT(refusal_of(resumed(ends_early<Finish::before_term, kIsEldest>, folder)),
              HasSubstr("Call end_here"));
  const Program mended = ends_early<Finish::after_term, kIsEldest>;
  EXPECT_EQ(resumed(mended, folder)(), kShortImage);
  expect_the_same_after_drops(mended, {kShort - 1, kShort, kShort + 1, kShort + 2});
}

TEST(Partners, AreNotFinishedBeforeTheTurnsTerm) {
  expect_a_way_on_after_a_finish_before_the_term<true>();
  expect_a_way_on_after_a_finish_before_the_term<false>();
}

TEST(Partners, GetNoTermAfterEndHere) {
  for (const Program program : {ends_early<Finish::with_end_here_before_term, true>,
                                ends_early<Finish::with_end_here_before_term, false>})
    EXPECT_THAT(refusal_of(resumed(program, Folder())), HasSubstr("start over with new folders"));
}

// The finish of `b` gives the lossy run's verdict, which saves it. The turn before has no term.
TEST(Partners, AreNotJudgedBeforeTheLastTerm) {
  const Folder folder;
  const auto start = [&](bool is_mended, bool is_dropped) {
    Job job{folder.path};
    std::vector<std::byte> terms;
    Oscillators a(lossy_in(folder.path / "a"), {.gain = 0.9995, .last_step = kLong},
                  [&](sbx::Run& run, Solver&) {
                    run.protect(Bytes{"terms", [&] { return terms; },
                                      [&](auto saved) { terms.resize(saved.size()); }});
                  });
    Counter& b = job.make("b", 1000, kLong).begin();
    while (a.run.steps_done() < kLong) {
      job.next(a, b);
      a.run.step();
      b.run.step();
      if (!is_mended && b.run.steps_done() == kLong) b.run.finish();
      if (a.run.steps_done() % 2 == 0) terms.emplace_back();
      if (b.run.steps_done() == kLong) b.end();
    }
    EXPECT_GT(a.run.statistics().budget_used, 0);
    if (!is_dropped) a.run.finish();
    return std::ssize(terms);
  };
  EXPECT_THAT(refusal_of([&] { start(false, true); }), HasSubstr("Call end_here"));
  start(true, true);
  EXPECT_EQ(start(true, false), kLong / 2);
}

TEST(Partners, EndWithTheOneThatEndsTheirLoop) {
  const Program program = [](Job& job) {
    Counter& a = job.make("a", 7, kLong).begin();
    Counter& b = job.make("b", 7, kLong).begin();
    while (job.next(a, b) && b.run.step()) {
      a.run.step();
      b.image += a.u[0] * b.u[0];
      if (b.image >= kShortImage) break;
    }
    a.run.end_here();
    b.run.finish();
    a.run.finish();
    return b.image;
  };
  const Folder folder;
  for (int again = 0; again < 3; ++again) EXPECT_EQ(resumed(program, folder)(), kShortImage);
}

TEST(Partners, ThatEndForNowGoOnInTheNextStart) {
  const Folder folder;
  for (const std::int64_t window : {0, 1}) {
    Job job{folder.path};
    Counter& a = job.make("long", 7, kLong).begin();
    Counter& b = job.make(std::to_string(window).c_str(), 7, kLong).begin();
    while (b.run.steps_done() < 10) ASSERT_TRUE(job.next(a, b) && step_both(job, a, b));
    b.end();
    a.run.end_here(Ending::for_now);
    a.run.finish();
    EXPECT_EQ(a.run.steps_done(), 10 * (window + 1));
  }
}

/// The loop goes by `steps_done`, so it never calls a finished run.
double migrate(const Folder& folder, const char* source, const char* receiver) {
  Job job{folder.path};
  Counter& a = job.make(source, 7, kShort).begin();
  Counter& b = job.make(receiver, 7, kShort).begin();
  while (a.run.steps_done() < kShort) {
    job.next(a, b);
    a.run.step();
    if (b.run.steps_done() == kShort) continue;
    b.run.step();
    b.image += a.u[0] * b.u[0];
  }
  for (Counter* counter : {&a, &b}) counter->end();
  return b.image;
}

TEST(AFinishedPartner, LetsNoStrangerStep) {
  const Folder folder;
  migrate(folder, "source", "receiver");
  EXPECT_THAT(refusal_of([&] { migrate(folder, "new source", "receiver"); }),
              HasSubstr("start all of them over with new folders"));
  EXPECT_EQ(migrate(folder, "source", "receiver"), kShortImage);
  EXPECT_EQ(migrate(folder, "third source", "new receiver"), kShortImage);
}

TEST(AFinishedPartner, MayBeReadAloneButGetsNoTermFromAnothersLoop) {
  const Folder folder;
  migrate(folder, "source", "receiver");
  for (const bool adds : {true, false}) {
    Job job{folder.path};
    Counter& receiver = job.make("receiver", 7, kShort).begin();
    EXPECT_EQ(receiver.image, kShortImage);
    const auto loop = [&] {
      for (Counter& other = job.make("other", 7, 3).begin(); other.run.step();)
        receiver.image += adds ? 1 : 0;
    };
    EXPECT_THAT(refusal_of(loop), HasSubstr(adds ? "image has changed" : "no refusal"));
  }
}

// Its field is that of its last step, so each frame would replace a right one.
TEST(AFinishedPartner, GetsNoFrameOrKeptArrayFromAnothersLoop) {
  for (const std::string_view use : {"append", "keep", "erase"}) {
    const Folder folder;
    migrate(folder, "source", "receiver");
    Job job{folder.path};
    Counter& receiver = job.make("receiver", 7, kShort).begin();
    const Field<double> field{"last", receiver.u, {3, 1, 2}, {{world_rank(), 0, 0}, {1, 1, 2}}};
    Series<double> frames(receiver.run, {.name = "frames", .grid = field.grid, .box = field.box});
    frames.append(0, receiver.u);
    const auto loop = [&] {
      for (Counter& other = job.make("other", 7, 3).begin(); other.run.step();) {
        if (use == "append") frames.append(other.run.steps_done(), receiver.u);
        if (use == "keep") receiver.run.keep(field);
        if (use == "erase") frames.erase();
      }
    };
    EXPECT_THAT(refusal_of(loop), HasSubstr(use == "erase" ? "no refusal" : "frames or kept"));
  }
}

TEST(AFinishedPartner, ThatHasMetItsPartnersLetsOthersStep) {
  const Folder folder;
  migrate(folder, "source", "receiver");
  Job job{folder.path};
  job.make("receiver", 7, kShort).begin();
  Job{folder.path}.make("source", 7, kShort).begin().drain();
  EXPECT_NO_THROW(job.make("other", 7, 3).begin().drain());
}

}  // namespace
}  // namespace sbx::test
