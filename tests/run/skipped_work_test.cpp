// Work that a resume would skip is refused, however often the command is given.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "turn_ends.hpp"

namespace sbx::test {
namespace {

using testing::HasSubstr;

constexpr std::int64_t kWindow = 4;
constexpr std::int64_t kLast = 3 * kWindow;

void expect_refusals(Program program, const Folder& folder, const char* hint) {
  for (int start = 0; start < 4; ++start)
    EXPECT_THAT(refusal_of(resumed(program, folder)), HasSubstr(hint)) << "start " << start;
}

enum class Slip : std::uint8_t {
  none,
  scales_bytes,
  scales_array,
  saves_and_scales,
  saves_and_steps
};

template <Slip kSlip>
double after_a_finish(Job& job) {
  Counter& receiver = job.make("receiver", 2, kLast).begin();
  Counter& source = job.make("source", 2, kWindow).begin();
  while (job.next(receiver, source)) {
    receiver.run.step();
    if (source.run.steps_done() == kWindow) continue;
    source.run.step();
    source.image += source.u[0] * receiver.u[0];
    if (source.run.steps_done() < kWindow) continue;
    source.end();
    job.pass();
    if (kSlip >= Slip::saves_and_scales) receiver.run.save_next();
    if (kSlip == Slip::saves_and_steps) receiver.run.step();
    if (kSlip != Slip::none && world_rank() == 1)
      (kSlip == Slip::scales_array ? source.u[0] : source.image) /= 2;
  }
  receiver.run.finish();
  return source.image;
}

TEST(AFinishedMember, MayNotBeChangedInTheLoopInAnyStart) {
  for (const Program program :
       {after_a_finish<Slip::scales_bytes>, after_a_finish<Slip::scales_array>}) {
    const Folder folder;
    crash(program, folder, 1);
    expect_refusals(program, folder, "Move that work after the loop");
    EXPECT_EQ(resumed(after_a_finish<Slip::none>, folder)(), 30);
  }
}

TEST(ARefusal, ThatFollowsASaveOfTheGroupHoldsUntilItsFileIsRemoved) {
  for (const Program program :
       {after_a_finish<Slip::saves_and_scales>, after_a_finish<Slip::saves_and_steps>}) {
    const Folder folder;
    expect_refusals(program, folder, "receiver/.sbx-refused");
    MPI_Barrier(MPI_COMM_WORLD);
    if (world_rank() == 0) std::filesystem::remove(folder.path / "receiver/.sbx-refused");
    MPI_Barrier(MPI_COMM_WORLD);
    EXPECT_EQ(resumed(after_a_finish<Slip::none>, folder)(), 30);
  }
}

// A save is due at the end of each window.
TEST(AWindow, MayNotAddToTheLongRunAfterItsLoopInAnyStart) {
  const Program program = [](Job& job) {
    Counter& a = job.make("long", kWindow, kLast).begin();
    for (auto window = a.first / kWindow; window < 3; ++window) {
      Job inner{job.folder};
      Counter& b = inner.make(std::to_string(window).c_str(), kWindow, kWindow).begin();
      while (job.next(a, b) && b.run.step()) a.run.step();
      b.end();
      a.image += b.u[0];
    }
    a.run.finish();
    return a.image;
  };
  expect_refusals(program, Folder(), "image has changed since the loop ended");
}

/// Only the short runs protect the sum, and it is multiplied by `kFactor` between two.
template <int kFactor, bool kSkipsFinished = true>
double hands_on_a_sum(Job& job) {
  double sum = 0;
  Counter& a = job.make("long", 2, kLast).begin();
  for (auto window = kSkipsFinished ? a.first / kWindow : 0; window < 3; ++window) {
    Job inner{job.folder};
    Counter& b = inner.make(std::to_string(window).c_str(), 2, kWindow);
    sum *= kFactor;
    b.run.protect(bytes_of("sum", sum));
    b.begin();
    for (job.pass(); job.next(a, b) && b.run.step(); job.pass()) {
      a.run.step();
      sum += a.u[0];
    }
    b.end();
  }
  a.run.finish();
  return sum;
}

template <int kFactor>
void expect_no_lost_window(double right) {
  // As the second window has begun, after its first turn, and in the third.
  for (const std::int64_t moment : {kWindow + 2, kWindow + 3, 3 * kWindow + 2}) {
    const Folder folder;
    drop(hands_on_a_sum<kFactor>, folder, moment);
    for (int start = 0; start < 2; ++start)
      EXPECT_THAT(refusal_of(resumed(hands_on_a_sum<kFactor>, folder)), HasSubstr("finished"))
          << moment;
    EXPECT_EQ(resumed(hands_on_a_sum<kFactor, false>, folder)(), right) << moment;
    EXPECT_THAT(refusal_of(resumed(hands_on_a_sum<kFactor>, folder)),
                HasSubstr("skipped them all"));
  }
}

TEST(ASumThatWindowsHandOn, IsRefusedInAStartThatSkipsOne) { expect_no_lost_window<1>(78); }

TEST(ASumThatWindowsHandOn, IsKnownThoughItChangesBetweenThem) {
  expect_no_lost_window<2>(4 * 10 + 2 * 26 + 42);
}

}  // namespace
}  // namespace sbx::test
