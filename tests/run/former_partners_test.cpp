// A run that goes on without a partner loses nothing of the turns that they took together.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "turn_ends.hpp"

namespace sbx::test {
namespace {

using testing::HasSubstr;

constexpr std::int64_t kNever = 1000;
constexpr std::int64_t kWindow = 3;
constexpr std::int64_t kLast = 8;

enum class Owner : std::uint8_t { first_to_end, both };

/// It scales the image in the body of step `kScaledAt`, or after the loop if there is none.
template <std::int64_t kScaledAt, std::int64_t kEverySteps, Owner kOwner = Owner::first_to_end>
double with_early_finish(Job& job) {
  Counter& source = job.make("source", kEverySteps, kWindow);
  Counter& receiver = job.make("receiver", kEverySteps, kLast);
  if (kOwner == Owner::both) receiver.run.protect(bytes_of("scaled", source.image));
  receiver.begin();
  for (source.begin(); job.next(source, receiver) && receiver.run.step(); job.pass()) {
    const auto n = receiver.run.steps_done();
    if (n <= kWindow && source.run.step()) source.image += source.u[0] * receiver.u[0];
    if (n == kWindow) source.end();
    if (n == kScaledAt && world_rank() == 1) source.image /= 2;
  }
  if (kScaledAt == kNever && world_rank() == 1) source.image /= 2;
  receiver.end();
  return source.image;
}

TEST(AFinishedPartner, KeepsItsBytesUntilTheLoopIsOver) {
  const auto expect_refusal_by = [](Program program, std::int64_t bodies) {
    const Folder folder;
    Job job{folder.path, bodies + 1};
    EXPECT_THAT(refusal_of([&] { program(job); }), HasSubstr("Move that work after the loop"));
  };
  expect_refusal_by(with_early_finish<kWindow, kNever>, kWindow);
  expect_refusal_by(with_early_finish<5, 2>, 6);
  expect_refusal_by(with_early_finish<kLast, kNever>, kLast);
  const double right = world_rank() == 1 ? 7 : 14;
  EXPECT_EQ((resumed(with_early_finish<kNever, 2>, Folder())()), right);
  EXPECT_EQ((resumed(with_early_finish<5, 2, Owner::both>, Folder())()), right);
  expect_the_same_after_drops(with_early_finish<kNever, 2>, {7});
}

TEST(AFinishedPartner, SharesItsImageWithAnEarlierShotThatAResumeLeavesOpen) {
  const Program program = [](Job& job) {
    static double image = 0;
    double stack = 0;
    for (const std::string shot : {"1", "2"}) {
      Counter& source = job.make(("source" + shot).c_str(), 2, kWindow);
      Counter& receiver = job.make(("receiver" + shot).c_str(), 2, kLast);
      image = 0;
      source.run.protect(bytes_of("reused", image));
      receiver.begin();
      for (source.begin(); job.next(source, receiver) && receiver.run.step(); job.pass()) {
        const auto n = receiver.run.steps_done();
        if (n <= kWindow && source.run.step()) image += source.u[0] * receiver.u[0];
        if (n == kWindow) source.end();
      }
      receiver.end();
      stack += image;
    }
    return stack;
  };
  expect_the_same_after_drops(program, {7, kLast + 7});
}

TEST(APair, MayBothProtectTheImage) {
  static double first_image = 0;
  const Program program = [](Job& job) {
    Counter& a = job.make("a", 2, kLast);
    Counter& b = job.make("b", 2, kLast);
    a.run.protect(bytes_of("shared", a.image));
    b.run.protect(bytes_of("shared", a.image));
    a.begin();
    a.image += first_image;
    b.begin();
    while (job.next(a, b) && step_both(job, a, b)) a.image += a.u[0] * b.u[0];
    job.drain({&a, &b});
    return a.image;
  };
  const Folder folder;
  drop(program, folder, 11);
  first_image = 1;
  EXPECT_THAT(refusal_of(resumed(program, folder)), HasSubstr("other bytes in shared"));
  first_image = 0;
  EXPECT_EQ(resumed(program, folder)(), 204);
  EXPECT_EQ(resumed(program, folder)(), 204);
}

enum class Image : std::uint8_t { of_long_run, of_each_window };

/// The short runs stay open, and all protect one constant.
template <Image kImage>
double in_windows(Job& job) {
  double constant = 5;
  double image = 0;
  Job inner{job.folder};
  Counter& a = job.make("long", 2, 3 * kWindow).begin();
  for (auto window = a.run.steps_done() / kWindow; window < 3; ++window) {
    Counter& b = inner.make(std::to_string(window).c_str(), 2, kWindow);
    b.run.protect(bytes_of("constant", constant));
    b.run.protect(bytes_of("sum", image));
    if (kImage == Image::of_each_window) image = 0;
    for (b.begin(); b.run.steps_done() < kWindow; job.pass()) {
      EXPECT_TRUE(job.next(a, b) && a.run.step() && b.run.step());
      (kImage == Image::of_long_run ? a.image : image) += a.u[0] * b.u[0];
      if (kImage == Image::of_each_window && b.run.steps_done() == kWindow) a.image += image;
    }
    b.end();
  }
  a.run.finish();
  return a.image;
}

TEST(Windows, SumIntoTheLongRunOrEachIntoItsOwn) {
  for (const Program program :
       {in_windows<Image::of_long_run>, in_windows<Image::of_each_window>}) {
    const Folder folder;
    drop(program, folder, 2 * kWindow + 2);
    EXPECT_EQ(resumed(program, folder)(), 96);
  }
}

double correlate(const Folder& folder, std::int64_t first_steps, std::int64_t second_steps) {
  Job job{folder.path};
  Counter& a = job.make("a", kNever, first_steps).begin();
  Counter& b = job.make("b", kNever, second_steps).begin();
  while (job.next(a, b) && step_both(job, a, b)) a.image += a.u[0] * b.u[0];
  for (Counter* counter : {&a, &b}) counter->run.end_here();
  for (Counter* counter : {&a, &b}) counter->run.finish();
  return a.image;
}

TEST(APair, IsGivenMoreStepsOnlyIfBothEndedInOneTurn) {
  for (const auto steps : {std::array{3, 5}, std::array{5, 3}}) {
    const Folder folder;
    EXPECT_EQ(correlate(folder, steps[0], steps[1]), 14);
    EXPECT_THAT(refusal_of([&] { correlate(folder, steps[0] + 3, steps[1] + 3); }),
                HasSubstr("start all of them over with new folders"));
    EXPECT_EQ(correlate(folder, steps[0], steps[1]), 14);
  }
  const Folder folder;
  EXPECT_EQ(correlate(folder, 3, 3), 14);
  EXPECT_EQ(correlate(folder, 6, 6), 91);
}

TEST(APair, GoesOnFromAnEndForNowOnlyIfBothEndedInOneTurn) {
  const auto start = [](const Folder& folder, bool ends_both) {
    Job job{folder.path};
    Counter& a = job.make("a", kNever, 6).begin();
    Counter& b = job.make("b", kNever, 6).begin();
    while (job.next(a, b) && step_both(job, a, b)) {
      a.image += a.u[0] * b.u[0];
      if (a.run.steps_done() != 3) continue;
      a.run.end_here(Ending::for_now);
      if (ends_both) b.run.end_here(Ending::for_now);
    }
    for (Counter* counter : {&a, &b}) counter->run.end_here(Ending::for_now);
    for (Counter* counter : {&a, &b}) counter->run.finish();
    return a.image;
  };
  const Folder apart;
  EXPECT_EQ(start(apart, false), 14);
  EXPECT_THAT(refusal_of([&] { start(apart, false); }), HasSubstr("end all of them in one turn"));
  const Folder together;
  EXPECT_EQ(start(together, true), 14);
  EXPECT_EQ(start(together, true), 91);
}

TEST(AFinishedPartner, OnSomeRanksIsRefusedOnAll) {
  MPI_Comm part = part_of_world();
  const Folder folder;
  Job job{folder.path};
  Counter& wide = job.make("wide", 2, kLast).begin();
  Counter* narrow = world_rank() == 2 ? &job.make("narrow", 2, kWindow, part).begin() : nullptr;
  const auto loop = [&] {
    if (narrow != nullptr) job.turns.add(narrow->run);
    while (job.next(wide) && wide.run.step()) {
      if (narrow == nullptr || wide.run.steps_done() > kWindow) continue;
      narrow->run.step();
      if (wide.run.steps_done() < kWindow) continue;
      narrow->end();
      narrow->image = 1;
    }
  };
  EXPECT_THAT(refusal_of(loop), HasSubstr("Move that work after the loop"));
}

}  // namespace
}  // namespace sbx::test
