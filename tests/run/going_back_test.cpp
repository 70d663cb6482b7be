// An exception or a second pass leaves every protected item as it was, or the run unusable.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <stdexcept>

#include "membrane.hpp"
#include "oscillators.hpp"
#include "sbx/reader.hpp"

namespace sbx::test {
namespace {

using testing::Each;
using testing::HasSubstr;
using testing::Property;
using testing::Throws;
using testing::ThrowsMessage;

constexpr std::int64_t kSteps = 100;

auto throws(Exit exit) { return Throws<Error>(Property(&Error::exit, exit)); }

class GoingBack : public testing::Test {
 public:
  Folder folder;
  Options options{.steps = kSteps,
                  .compress = Compress::always,
                  .checkpoint = {.folder = folder.path, .every_steps = 30},
                  .progress = nullptr};
};

// The calls are real steps, those of a save's check and of the verdict.
TEST_F(GoingBack, NoCallThatThrowsBecomesAResult) {
  Oscillators exact({.steps = kSteps, .compress = Compress::off});
  exact.solve();
  int thrown = 0;
  for (const int failing_call : {1, 17, 31, 32, 64, 107, 108, 110, 112}) {
    const Folder own;
    options.checkpoint.folder = own.path;
    {
      Oscillators run(options);
      int calls = 0;
      run.in_each_step = [&] {
        if (++calls != failing_call) return;
        run.nudge();
        throw std::runtime_error("halfway");
      };
      try {
        run.solve();
      } catch (const std::runtime_error& error) {
        EXPECT_STREQ(error.what(), "halfway");
        ++thrown;
        EXPECT_THAT([&] { run.run.finish(); }, throws(Exit::halted));
        EXPECT_THAT([&] { run.run.step(); }, throws(Exit::bad_input));
        EXPECT_THAT([&] { std::ignore = run.run.audit(); }, throws(Exit::bad_input));
      }
    }
    Oscillators again(options);
    again.solve();
    EXPECT_LT(again.error_against(exact), options.tolerance) << failing_call;
  }
  EXPECT_GE(thrown, 7);
}

/// One value on each rank, which a step halves.
struct Decay {
  explicit Decay(const Options& options) : run(MPI_COMM_WORLD, options) {
    run.protect(Field<double>{
        .name = "u", .values = u, .grid = {3, 1, 4}, .box = {{world_rank(), 0, 0}, {1, 1, 4}}});
  }
  void step() {
    for (double& value : u) value /= 2;
  }
  std::vector<double> u = std::vector(4, 1.0);
  sbx::Run run;
};

TEST_F(GoingBack, ADroppedTrialGivesTheArraysBack) {
  Decay solver(options);
  int calls = 0;
  const auto step = [&](std::int64_t) {
    solver.step();
    if (++calls == 3) throw Error(Exit::bad_input, "as a callback in C fails");
  };
  solver.run.restore();
  EXPECT_THAT(
      [&] {
        solver.run.calibrate({.step = step, .energy = [] { return 0; }, .last_step = kSteps});
      },
      throws(Exit::bad_input));
  EXPECT_THAT(solver.u, Each(1));
  EXPECT_THAT([&] { solver.run.end_step(); }, ThrowsMessage<Error>(HasSubstr("in C fails")));
  EXPECT_THAT([&] { solver.run.finish(); }, throws(Exit::bad_input));
}

TEST_F(GoingBack, AClientsLoopSavesNoPartOfAStep) {
  options.checkpoint.fingerprint = "decay";
  const auto stop_at = [&](std::int64_t last, bool halfway) {
    Decay solver(options);
    const auto first = solver.run.restore();
    EXPECT_THAT(solver.u, Each(std::ldexp(1, -static_cast<int>(first))));
    for (auto step = first; step < last; ++step) {
      solver.step();
      solver.run.end_step();
    }
    if (halfway && world_rank() == 1) solver.u[0] /= 2;
    solver.run.finish();
    return first;
  };
  stop_at(5, false);
  EXPECT_THAT([&] { stop_at(9, true); }, ThrowsMessage<Error>(HasSubstr("a part of a step")));
  EXPECT_EQ(stop_at(12, false), 5);
}

/// Counts the steps of a run, from 7.
struct Count {
  enum class Load : std::uint8_t { replaces, adds };

  auto protect(Load load, bool resets) {
    return [=, this](sbx::Run& run, Solver& solver) {
      const auto save = [this] { return std::vector{static_cast<std::byte>(steps)}; };
      run.protect(Bytes{"count", save, [=, this](std::span<const std::byte> saved) {
                          steps = static_cast<int>(saved[0]) + (load == Load::adds ? steps - 7 : 0);
                        }});
      solver.after_step = [this](std::int64_t) { ++steps; };
      if (resets)
        solver.before_steps = [this](std::int64_t done) { steps = done == 0 ? 7 : steps; };
    };
  }
  int steps = 7;
};

void fail_a_pass(Oscillators& run) {
  run.advance_to(kSteps);
  run.run.end_here();
  ASSERT_FALSE(run.run.audit(0));
}

TEST_F(GoingBack, BytesGoBackByTheirLoadOrByTheClient) {
  for (const bool resets : {false, true}) {
    const Folder own;
    options.checkpoint.folder = own.path;
    Count count;
    Oscillators run(options, {},
                    count.protect(resets ? Count::Load::adds : Count::Load::replaces, resets));
    fail_a_pass(run);
    run.solve();
    EXPECT_EQ(count.steps, 7 + kSteps);
  }
}

TEST_F(GoingBack, BytesThatCannotGoBackLeaveThePassToTheNextStart) {
  {
    Count count;
    Oscillators run(options, {}, count.protect(Count::Load::adds, false));
    fail_a_pass(run);
    EXPECT_THAT([&] { run.run.step(); }, throws(Exit::run_again));
  }
  Count count;
  Oscillators run(options, {}, count.protect(Count::Load::adds, false));
  run.solve();
  EXPECT_EQ(count.steps, 7 + kSteps);
  EXPECT_EQ(run.run.statistics().steps_given_up, kSteps);
}

TEST_F(GoingBack, ReadersCallAStateByTheStepThatItHolds) {
  Oscillators run(options);
  fail_a_pass(run);
  run.advance_to(45);
  run.run.finish();
  MPI_Barrier(MPI_COMM_WORLD);
  EXPECT_EQ(Reader({folder.path}).step(), 45);
  EXPECT_EQ(Reader({folder.path}, {.step = 45}).step(), 45);
  EXPECT_THAT([&] { Reader({folder.path}, {.step = kSteps + 45}); }, throws(Exit::bad_input));
}

TEST_F(GoingBack, ReadersServeNoStateThatWasGivenUp) {
  options.checkpoint.every_steps = kSteps;
  {
    Oscillators unfinished(options);
    while (unfinished.run.step()) {
    }
  }
  options.compress = Compress::off;
  Oscillators run(options);
  EXPECT_THAT([&] { run.run.finish(); }, throws(Exit::run_again));
  MPI_Barrier(MPI_COMM_WORLD);
  EXPECT_EQ(Reader({folder.path}).step(), 0);
  EXPECT_THAT([&] { Reader({folder.path}, {.step = kSteps}); },
              ThrowsMessage<Error>(HasSubstr("given up")));
}

TEST_F(GoingBack, ReadersServeAFinishedResultUntilTheNextPassHasOne) {
  Oscillators(options).solve();
  options.compress = Compress::off;
  Oscillators run(options);
  EXPECT_THAT([&] { run.run.finish(); }, throws(Exit::run_again));
  MPI_Barrier(MPI_COMM_WORLD);
  EXPECT_EQ(Reader({folder.path}).step(), kSteps);
  EXPECT_EQ(Reader({folder.path}, {.step = 0}).step(), 0);
  EXPECT_THAT([&] { Reader({folder.path}, {.step = 90}); }, throws(Exit::bad_input));
}

}  // namespace
}  // namespace sbx::test
