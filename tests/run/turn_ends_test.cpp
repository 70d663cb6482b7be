// Runs in turn whose turns are uneven, or of which one ends, fails or goes back before the others.
#include <gtest/gtest.h>

#include <cmath>
#include <cstdlib>
#include <stdexcept>

#include "oscillators.hpp"
#include "turn_ends.hpp"

namespace sbx::test {
namespace {

/// The shorter finds its end after the longer's step, and is finished after that turn's output.
template <bool kShorterIsEldest>
double finished_mid_turn(Job& job) {
  Counter& shorter = job.make("a", 1000, kShort);
  Counter& longer = job.make("b", 1000, kLong);
  (kShorterIsEldest ? shorter : longer).begin();
  (kShorterIsEldest ? longer : shorter).begin();
  for (bool is_open = true; job.next(shorter, longer) && longer.run.step(); job.pass()) {
    const bool ends = is_open && !(is_open = shorter.run.step());
    longer.image += shorter.u[0] * longer.u[0];
    if (ends) kShorterIsEldest ? shorter.run.end_here() : shorter.end();
  }
  longer.run.finish();
  shorter.run.finish();
  return longer.image;
}

TEST(TurnEnds, ARunThatEndsMidTurnLosesNoTerm) {
  expect_the_same_after_drops(finished_mid_turn<true>, {kShort, kShort + 1, kShort + 3});
  expect_the_same_after_drops(finished_mid_turn<false>, {kShort + 1});
}

TEST(TurnEnds, AnEldestThatEndsAtItsLastStepLosesNoTerm) {
  const Program program = [](Job& job) {
    Counter& a = job.make("a", 7, kShort).begin();
    Counter& b = job.make("b", 1000, kLong).begin();
    while (job.next(a, b) && b.run.step()) {
      if (a.run.steps_done() < kShort) a.run.step();
      b.image += a.u[0] * b.u[0];
      if (a.run.steps_done() == kShort) a.run.end_here();
      job.pass();
    }
    a.run.finish();
    b.run.finish();
    return b.image;
  };
  expect_the_same_after_drops(program, {kShort, kShort + 1});
}

TEST(TurnEnds, RunsThatWereSavedAfterTheirLoopTakeMoreSteps) {
  const Folder folder;
  for (const std::int64_t steps : {kShort, kShort, kLong}) {
    Job job{folder.path};
    Counter& a = job.make("a", 1000, steps).begin();
    Counter& b = job.make("b", kShort, steps).begin();
    while (job.next(a, b) && step_both(job, a, b)) b.image += a.u[0] * b.u[0];
    b.run.save_next();
    EXPECT_EQ(b.image, steps * (steps + 1) * (2 * steps + 1) / 6);
    if (steps == kLong) {
      EXPECT_EQ(a.first, kShort);
    }
  }
}

TEST(TurnEnds, AYoungerRunsFinishCountsFromTheEldestsNextStep) {
  const Program program = [](Job& job) {
    Counter& a = job.make("a", 1000, kLong).begin();
    Counter& b = job.make("b", 1000, kShort).begin();
    while (b.run.steps_done() < kShort && job.next(a, b) && a.run.step()) b.run.step();
    b.end();
    while (job.next(a) && job.step(a)) {
    }
    return static_cast<double>(b.first);
  };
  const Folder folder;
  drop(program, folder, 2);
  EXPECT_EQ(resumed(program, folder)(), kShort);
}

/// In turn `n` the second run is stepped `steps_in(n)` times, and the third once.
template <auto steps_in>
double on_end_step(Job& job, bool with_third) {
  std::int64_t steps = 0;
  for (std::int64_t n = 1; n <= kLong; ++n) steps += steps_in(n);
  Counter& a = job.make("a", 3, kLong);
  Counter& b = job.make("b", 1000, steps);
  Counter& last = with_third ? job.make("c", 1000, kLong) : b;
  const auto step = [&](Counter& counter) {
    counter.add(1);
    if (&counter == &last) last.image += a.u[0] * a.u[0] * b.u[0] * last.u[0];
    counter.run.end_step();
  };
  const auto first = a.run.restore();
  b.run.restore();
  if (with_third) last.run.restore();
  std::int64_t due = 0;
  for (std::int64_t n = 1; n <= first; ++n) due += steps_in(n);
  for (auto n = first + 1; n <= kLong; ++n, job.pass()) {
    job.next(a, b, last);
    step(a);
    for (due += steps_in(n); b.run.steps_done() < due;) step(b);
    if (with_third) step(last);
  }
  return last.image;
}

TEST(TurnEnds, UnevenTurnsAreCutAtTheirEnd) {
  static constexpr auto one_or_two = [](std::int64_t n) { return 1 + n % 2; };
  expect_the_same_after_drops([](Job& job) { return on_end_step<one_or_two>(job, false); },
                              {7, 10, 13, 16});
  // The save of turn 9 falls where two steps come for the first time.
  static constexpr auto two_at_last = [](std::int64_t n) { return n == 9 ? 2 : 1; };
  expect_the_same_after_drops([](Job& job) { return on_end_step<two_at_last>(job, false); },
                              {10, 11});
}

TEST(TurnEnds, ARunThatSkipsTurnsKeepsItsPlaceAfterARestart) {
  static constexpr auto every_fourth = [](std::int64_t n) { return n % 4 == 1 ? 1 : 0; };
  const Program program = [](Job& job) { return on_end_step<every_fourth>(job, true); };
  const Folder folder;
  drop(program, folder, 7);
  drop(program, folder, 13);
  EXPECT_EQ(resumed(program, folder)(), resumed(program, Folder())());
}

void fail_in_the_next_step(Oscillators& run) {
  run.in_each_step = [] { throw std::runtime_error("an input cannot be read"); };
  EXPECT_THROW(run.run.step(), std::runtime_error);
}

TEST(TurnEnds, AnExceptionEndsThePartnersToo) {
  const Folder folder;
  Job job{folder.path};
  Counter& a = job.make("a", 5, 7).begin();
  Oscillators b(lossy_in(folder.path / "b"), {.last_step = kLong});
  while (job.next(a, b) && a.run.step()) b.run.step();
  fail_in_the_next_step(b);
  EXPECT_EQ(exit_of([&] { a.run.finish(); }), Exit::halted);
  EXPECT_EQ(exit_of([&] { b.run.finish(); }), Exit::halted);
  EXPECT_EQ(exit_of([&] { b.run.step(); }), Exit::bad_input);
}

TEST(TurnEnds, AStepWhoseLoopHasThrownIsNotSaved) {
  const Program program = [](Job& job) {
    Counter& a = job.make("a", 5, kShort).begin();
    try {
      while (job.step(a)) a.image += a.u[0];
    } catch (const Crash&) {
      EXPECT_EQ(exit_of([&] { a.run.finish(); }), Exit::halted);
      throw;
    }
    a.run.finish();
    return a.image;
  };
  expect_the_same_after_drops(program, {7, kShort});
}

TEST(TurnEnds, AWholeLoopMayRunInAHandler) {
  const Folder folder;
  Job job{folder.path};
  try {
    throw Crash();
  } catch (const Crash&) {
    Counter& a = job.make("a", 5).begin();
    a.run.step();
    EXPECT_NO_THROW(a.end());
  }
}

TEST(TurnEnds, APartnersLastSaveMayNotFail) {
  const Folder folder;
  Job job{folder.path};
  Counter& a = job.make("a", 1000, kLong);
  Counter& b = job.make("b", 1000, 3);
  for (Counter* counter : {&a, &b}) counter->run.restore();
  for (int n = 1; n <= 3; ++n) {
    job.next(a, b);
    a.run.end_step();
    b.add(n < 3 ? 1 : NAN);  // No checkpoint holds that.
    b.run.end_step();
  }
  EXPECT_EQ(exit_of([&] { b.end(); }), Exit::halted);
}

TEST(TurnEnds, AnOuterStepIsNotSavedAfterAnInnerRunFailed) {
  const Folder folder;
  Job job{folder.path};
  Counter& outer = job.make("a", 5).begin();
  outer.run.step();
  Oscillators inner(lossy_in(folder.path / "b"), {.last_step = kLong});
  fail_in_the_next_step(inner);
  EXPECT_EQ(exit_of([&] { outer.run.finish(); }), Exit::halted);
}

TEST(TurnEnds, AnAuditedRunFinishesAfterAnotherFailed) {
  const Folder folder;
  Job job{folder.path};
  Counter& audited = job.make("a", 5, 1).begin();
  audited.run.step();
  audited.run.end_here();
  ASSERT_TRUE(audited.run.audit());
  Oscillators other(lossy_in(folder.path / "b"), {.last_step = kLong});
  fail_in_the_next_step(other);
  EXPECT_NO_THROW(audited.run.finish());
}

TEST(TurnEnds, FinishedPartnersAllGoBackForAnExactRun) {
  const Folder folder;
  const auto start = [&](Compress compress) {
    Job job{folder.path};
    Counter& a = job.make("a", 5, kLong).begin();
    Counter& b = job.make("b", 5, kLong).begin();
    Oscillators c(lossy_in(folder.path / "c", compress), {.last_step = kLong});
    do {
      while (c.run.steps_done() < kLong) {
        job.next(a, b, c);
        for (sbx::Run* run : {&a.run, &b.run, &c.run}) run->step();
      }
      c.run.end_here();
    } while (!c.run.audit());
    for (sbx::Run* run : {&a.run, &b.run, &c.run}) run->finish();
    return a.run.statistics().steps_given_up + b.run.statistics().steps_given_up;
  };
  EXPECT_EQ(start(Compress::always), 0);
  EXPECT_EQ(start(Compress::off), 2 * kLong);
}

TEST(TurnEnds, ASecondPassWaitsForAPartnerThatHasFinished) {
  const Folder folder;
  const auto start = [&] {
    Job job{folder.path};
    Counter& a = job.make("a", 5, kShort);
    Oscillators b(lossy_in(folder.path / "b"), {.last_step = kLong});
    EXPECT_EQ(a.begin().first, 0);
    while (job.next(a, b) && a.run.step()) b.run.step();
    a.end();
    while (job.next()) b.run.step();
    b.run.end_here();
    EXPECT_TRUE(b.run.audit(0));
  };
  EXPECT_EQ(exit_of(start), Exit::run_again);
  start();
}

TEST(TurnEnds, ASecondPassIsLeftToTheNextStartWithCheckpointsOff) {
  const Folder folder;
  const auto start = [&](bool has_stores) {
    std::vector<std::byte> log;
    const auto options = [&](const char* name) {
      Options own = lossy_in(has_stores ? folder.path / name : "");
      own.checkpoint.every_s = own.checkpoint.every_steps = 0;
      return own;
    };
    Oscillators a(options("a"), {.last_step = kLong + 1});
    Oscillators b(options("b"), {.last_step = kLong}, [&](sbx::Run& run, Solver&) {
      run.protect(Bytes{"log", [&] { return log; }, [](auto) {}});
    });
    Turns turns(a.run, b.run);
    do {
      for (; turns.next() && a.run.step(); log.emplace_back()) b.run.step();
    } while (!b.run.audit(0));
  };
  EXPECT_EQ(exit_of([&] { start(true); }), Exit::run_again);
  EXPECT_EQ(exit_of([&] { start(true); }), Exit{});
  EXPECT_EQ(exit_of([&] { start(false); }), Exit::promise_lost);
}

TEST(TurnEnds, ALoopOnEndStepFollowsASecondPassAtItsRestore) {
  const Folder folder;
  const auto start = [&](Compress compress, std::int64_t last) {
    Job job{folder.path};
    Oscillators a(lossy_in(folder.path / "a", compress), {.last_step = kLong});
    Counter& b = job.make("b", 5, kLong);
    b.run.restore();
    while (a.run.steps_done() < last && job.next(a, b) && a.run.step()) {
      b.add(1);
      b.image += b.u[0] * static_cast<double>(a.run.steps_done());
      b.run.end_step();
    }
    if (last < kLong) return;
    a.run.end_here();
    for (sbx::Run* run : {&a.run, &b.run}) run->finish();
    EXPECT_EQ(b.image, kLong * (kLong + 1) * (2 * kLong + 1) / 6);
  };
  start(Compress::always, kShort);
  for (const Exit exit : {Exit::run_again, Exit::halted, Exit{}})
    EXPECT_EQ(exit_of([&] { start(Compress::off, kLong); }), exit);
}

TEST(TurnEnds, FinishedPartnersAreAllSavedForANewStart) {
  const Folder folder;
  const auto start = [&](Compress compress) {
    std::vector<std::byte> log;
    Oscillators a(lossy_in(folder.path / "a", compress), {.last_step = kLong});
    Oscillators b(
        lossy_in(folder.path / "b", compress), {.last_step = kLong}, [&](sbx::Run& run, Solver&) {
          run.protect(
              Bytes{"log", [&] { return log; }, [&](auto saved) { log.resize(saved.size()); }});
        });
    Turns turns(a.run, b.run);
    do {
      for (; turns.next() && a.run.step(); log.emplace_back()) b.run.step();
      a.run.end_here();
    } while (!a.run.audit());
    for (sbx::Run* run : {&a.run, &b.run}) run->finish();
    EXPECT_EQ(std::ssize(log), kLong);
  };
  start(Compress::always);
  EXPECT_EQ(exit_of([&] { start(Compress::off); }), Exit::run_again);
  EXPECT_EQ(exit_of([&] { start(Compress::off); }), Exit{});
}

void remove_on_all(const std::filesystem::path& folder) {
  MPI_Barrier(MPI_COMM_WORLD);
  if (world_rank() == 0) std::filesystem::remove_all(folder);
  MPI_Barrier(MPI_COMM_WORLD);
}

TEST(TurnEnds, EachWindowsRunFollowsALongRunIntoItsSecondPass) {
  constexpr std::int64_t kWindow = 10;
  const Folder folder;
  std::vector<double> images(kLong / kWindow);
  const auto start = [&](std::int64_t windows) {
    Oscillators a(lossy_in(folder.path / "a"), {.last_step = kLong});
    for (auto window = a.run.steps_done() / kWindow; window < windows; ++window) {
      Job job{folder.path};
      Counter& b = job.make(std::to_string(window).c_str(), 5, kWindow).begin();
      while (job.next(a, b) && b.run.step() && a.run.step()) {
        b.image += static_cast<double>(a.run.steps_done() + a.run.statistics().steps_given_up);
      }
      b.end();
      images[window] = b.image;
    }
    if (windows == std::ssize(images)) {
      EXPECT_TRUE(a.run.audit(0));
    }
  };
  EXPECT_EQ(exit_of([&] { start(3); }), Exit::run_again);
  start(1);
  start(3);
  EXPECT_EQ(images, std::vector({355.0, 455.0, 555.0}));
}

TEST(TurnEnds, AFinishedRunIsRefusedBesideANewPartner) {
  for (const bool goes_on : {true, false}) {
    for (const char* removed : {"a", "b"}) {
      const Folder folder;
      const auto start = [&] {
        Job job{folder.path};
        Counter& a = job.make("a", 5, 3).begin();
        Counter& b = job.make("b", 5, 3).begin();
        while (job.next(a, b) && a.run.step() && (b.run.step() || goes_on)) {
        }
        a.run.end_here();
        for (Counter* counter : {&a, &b}) counter->run.finish();
      };
      start();
      remove_on_all(folder.path / removed);
      for (int again = 0; again < 2; ++again) EXPECT_EQ(exit_of(start), Exit::bad_input) << removed;
    }
  }
}

TEST(TurnEnds, AFinishedRunThatTheLoopNeverCallsIsRefusedBesideANewPartner) {
  const Folder folder;
  const auto start = [&](const char* partner, bool steps_alone) {
    return exit_of([&] {
      Job job{folder.path};
      Counter& a = job.make(partner, 5, 3).begin();
      Counter& b = job.make("b", 5, 3).begin();
      while (job.next(a, b) && a.run.steps_done() < 3 && (steps_alone || b.run.steps_done() < 3)) {
        a.run.step();
        if (b.run.steps_done() < 3) b.run.step();
      }
      a.run.end_here();
      for (Counter* counter : {&a, &b}) counter->run.finish();
    });
  };
  for (int again = 0; again < 2; ++again) EXPECT_EQ(start("a", true), Exit{});
  EXPECT_EQ(start("another", false), Exit::bad_input);
  EXPECT_EQ(start("unrelated", true), Exit::bad_input);
  remove_on_all(folder.path / "a");
  for (int again = 0; again < 2; ++again) EXPECT_EQ(start("a", true), Exit::bad_input);
}

/// Takes a run on a part of the ranks, and reads what it kept.
void read_a_new_input(const Folder& folder, bool removes = true) {
  const bool is_low = world_rank() < 2;
  {
    Job job{folder.path / "inputs"};
    Counter& input = job.make(is_low ? "b" : "c", 5, 1, part_of_world()).begin();
    input.drain();
    const Field<double> frame{
        "frame", input.u, {is_low ? 2 : 1, 1, 2}, {{world_rank() % 2, 0, 0}, {1, 1, 2}}};
    input.run.keep(frame);
    input.run.recall(frame);
  }
  if (removes) remove_on_all(folder.path / "inputs");
}

// The narrow run objects in the second start, since its input has a new store.
TEST(TurnEnds, ARunOnFewerRanksGoesBackWithTheWiderOne) {
  const Folder folder;
  for (const bool is_first : {true, false}) {
    Job job{folder.path};
    Counter& wide = job.make("a", 5, kShort).begin();
    Counter& narrow = job.make(world_rank() < 2 ? "b" : "c", 5, kShort, part_of_world()).begin();
    read_a_new_input(folder, false);
    while (job.next(wide, narrow) && step_both(job, wide, narrow)) {
    }
    EXPECT_EQ(narrow.run.audit(), is_first);
    EXPECT_EQ(wide.run.audit(), is_first);
    EXPECT_EQ(wide.run.steps_done() + narrow.run.steps_done(), is_first ? 2 * kShort : 0);
    if (is_first) job.drain({&wide, &narrow});
    remove_on_all(folder.path / "inputs");
  }
}

TEST(TurnEnds, ARunOnFewerRanksThatEndsEarlyIsHeardInTheWiderOnesAudit) {
  const Folder folder;
  for (const bool is_first : {true, false}) {
    Job job{folder.path};
    Counter& wide = job.make("a", 5, kShort).begin();
    Counter& narrow = job.make(world_rank() < 2 ? "b" : "c", 5, kShort, part_of_world()).begin();
    read_a_new_input(folder, false);
    while (wide.run.steps_done() < 7 && job.next(wide, narrow)) step_both(job, wide, narrow);
    for (Counter* counter : {&wide, &narrow}) counter->run.end_here();
    EXPECT_EQ(wide.run.audit(), is_first);
    if (is_first) job.drain({&wide, &narrow});
    remove_on_all(folder.path / "inputs");
  }
}

// Rank 2's run shares no rank with the wide run's coordinator.
TEST(TurnEnds, ARunOnFewerRanksTakesAllBackToTheCutBefore) {
  const Folder folder;
  {
    Job job{folder.path};
    Counter& wide = job.make("a", 5, kShort).begin();
    Counter& narrow = job.make(world_rank() < 2 ? "b" : "c", 5, kShort, part_of_world()).begin();
    while (job.next(wide, narrow) && step_both(job, wide, narrow) && wide.run.steps_done() < 12) {
    }
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (world_rank() == 2) {
    for (const auto& file : std::filesystem::recursive_directory_iterator(folder.path / "c")) {
      if (file.path().string().ends_with("-step10-rank0.piece")) std::filesystem::remove(file);
    }
  }
  for (const std::int64_t first : {10, 5}) {
    MPI_Barrier(MPI_COMM_WORLD);
    Job job{folder.path};
    EXPECT_EQ(job.make("a", 5, kShort).begin().first, first);
    Counter& narrow = job.make(world_rank() < 2 ? "b" : "c", 5, kShort, part_of_world());
    const bool is_lost = first == 10 && world_rank() == 2;
    EXPECT_EQ(exit_of([&] { narrow.begin(); }), is_lost ? Exit::halted : Exit{});
    EXPECT_EQ(narrow.first, is_lost ? 0 : first);
  }
}

TEST(Readers, ResumeIfTheProgramRemovesItsInputs) {
  const Folder folder;
  for (int start = 0; start < 2; ++start) {
    Job job{folder.path};
    Counter& reader = job.make(world_rank() < 2 ? "b" : "c", 5, 3, part_of_world()).begin();
    read_a_new_input(folder);
    EXPECT_NO_THROW(reader.drain());
  }
}

TEST(Readers, MayReadOneRunAfterAnotherInAFolder) {
  const Folder folder;
  for (int start = 0; start < 2; ++start) {
    Job job{folder.path};
    Counter& reader = job.make(world_rank() < 2 ? "b" : "c", 5, 3, part_of_world()).begin();
    do {
      read_a_new_input(folder);
    } while (reader.run.step());
    EXPECT_TRUE(reader.run.audit());
    reader.run.finish();
  }
}

TEST(TurnEnds, NoRunStepsIfAPartnersBytesNeedANewStart) {
  const Folder folder;
  Job job{folder.path};
  Counter& a = job.make("a", 5, kLong).begin();
  std::vector<std::byte> log;
  Oscillators b(lossy_in(folder.path / "b"), {.last_step = kLong}, [&](sbx::Run& run, Solver&) {
    run.protect(Bytes{"log", [&] { return log; }, [](auto) {}});
  });
  while (job.next(a, b) && a.run.step() && b.run.step()) log.emplace_back();
  b.run.end_here();
  ASSERT_FALSE(b.run.audit(0));
  EXPECT_EQ(exit_of([&] { job.next() && a.run.step(); }), Exit::run_again);
  EXPECT_EQ(a.run.steps_done(), 0);
}

/// Returns the steps that the reader has given up.
std::int64_t read_from(Oscillators& forward, const std::filesystem::path& folder) {
  double value = 1;
  const Field<double> frame{.name = "frame",
                            .values = std::span(&value, 1),
                            .grid = {3, 1, 1},
                            .box = {{world_rank(), 0, 0}, {1, 1, 1}}};
  forward.advance_to(kLong);
  forward.run.keep(frame);
  forward.run.end_here();
  Job job{folder};
  Counter& backward = job.make("backward", 5, kShort).begin();
  while (backward.run.step()) forward.run.recall(frame);
  backward.run.finish();
  return backward.run.statistics().steps_given_up;
}

TEST(Readers, StartOverIfTheRunThatTheyReadHasANewStore) {
  const Folder folder;
  for (const std::int64_t given_up : {std::int64_t{0}, kShort}) {
    {
      Oscillators forward(lossy_in(folder.path / "forward"), {.last_step = kLong});
      forward.solve();
      EXPECT_EQ(read_from(forward, folder.path), given_up);
    }
    remove_on_all(folder.path / "forward");
  }
}

TEST(Readers, StartOverIfTheyReadAPassThatFailsItsAudit) {
  const Folder folder;
  Oscillators forward(lossy_in(folder.path / "forward"), {.last_step = kLong});
  EXPECT_EQ(read_from(forward, folder.path), 0);
  ASSERT_FALSE(forward.run.audit(0));
  EXPECT_EQ(read_from(forward, folder.path), kShort);
}

TEST(Readers, GetTheSameBitsOfAnAuditedRunAfterARestart) {
  const Folder folder;
  Options options = lossy_in(folder.path / "forward");
  options.checkpoint.every_steps = kShort;
  Oscillators forward(options, {.last_step = kLong});
  forward.advance_to(kLong);
  ASSERT_TRUE(forward.run.audit());
  Job job{folder.path};
  job.make("backward", 5).begin();
  const Folder copy;
  if (world_rank() == 0) {
    std::filesystem::copy(folder.path / "forward", copy.path,
                          std::filesystem::copy_options::recursive);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  options.checkpoint.folder = copy.path;
  const Oscillators resumed(options, {.last_step = kLong});
  EXPECT_EQ(resumed.run.steps_done(), kLong);
  EXPECT_EQ(resumed.error_against(forward), 0);
}

// With no solver to compare, only its turn in the folder speaks for the store.
TEST(Reopening, AfterAFailureWithNothingSavedKeepsTheTurn) {
  const Folder folder;
  const auto open = [&](std::int64_t steps) {
    Job job{folder.path};
    Counter& counter = job.make("a", 5);
    const auto first = counter.run.restore();
    for (auto n = first; n < steps; ++n) {
      counter.add(1);
      counter.run.end_step();
    }
    return first;
  };
  setenv("SBX_JOB", "reopening", 1);
  setenv("SBX_JOB_START", "201", 1);
  open(2);
  open(7);
  setenv("SBX_JOB_START", "202", 1);
  EXPECT_EQ(open(9), 5);
  for (const char* name : {"SBX_JOB", "SBX_JOB_START"}) unsetenv(name);
}

}  // namespace
}  // namespace sbx::test
