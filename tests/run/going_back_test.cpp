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
        EXPECT_THAT([&] { run.solve(); }, throws(Exit::bad_input));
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
  const auto solve = [&] { solver.run.solve({.step = step, .energy = [] { return 0; }}); };
  EXPECT_THAT(solve, throws(Exit::bad_input));
  EXPECT_THAT(solver.u, Each(1));
  EXPECT_THAT(solve, ThrowsMessage<Error>(HasSubstr("in C fails")));
}

TEST_F(GoingBack, AnUntestedRunSavesNoPartOfAStep) {
  options.checkpoint.fingerprint = "decay";
  const auto stop_at = [&](std::int64_t last, bool halfway) {
    Decay decay(options);
    Solver solver = untested(decay.run, [&](std::int64_t n) {
      if (halfway && n + 1 == last) {
        if (world_rank() == 1) decay.u[0] /= 2;
        crash(decay.run);
      }
      decay.step();
    });
    solver.before_steps = [&](std::int64_t first) {
      EXPECT_THAT(decay.u, Each(std::ldexp(1, -static_cast<int>(first))));
    };
    return solve_to(last, decay.run, solver);
  };
  stop_at(5, false);
  EXPECT_THROW(stop_at(9, true), Crash);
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

/// No noise is bearable, so the second pass is exact.
void fail_a_pass(Oscillators& run) {
  run.solver.bearable = [] { return 0.0; };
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
    EXPECT_EQ(run.passes, 2);
    EXPECT_EQ(count.steps, 7 + kSteps);
  }
}

TEST_F(GoingBack, BytesThatCannotGoBackLeaveThePassToTheNextStart) {
  {
    Count count;
    Oscillators run(options, {}, count.protect(Count::Load::adds, false));
    fail_a_pass(run);
    EXPECT_THAT([&] { run.solve(); }, throws(Exit::run_again));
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
  run.after(45, 2, [&] { run.run.end_here(Ending::for_now); });
  run.solve();
  MPI_Barrier(MPI_COMM_WORLD);
  EXPECT_EQ(Reader({folder.path}).step(), 45);
  EXPECT_EQ(Reader({folder.path}, {.step = 45}).step(), 45);
  EXPECT_THAT([&] { Reader({folder.path}, {.step = kSteps + 45}); }, throws(Exit::bad_input));
}

/// Its count cannot go back, so the start that gives up a pass saves step 0 and ends.
struct Forgetful {
  explicit Forgetful(const Options& options)
      : run(options, {}, count.protect(Count::Load::adds, false)) {}
  Count count;
  Oscillators run;
};

TEST_F(GoingBack, ReadersServeNoStateThatWasGivenUp) {
  options.checkpoint.every_steps = kSteps;
  {
    Forgetful unfinished(options);
    unfinished.run.solver.bearable = [&]() -> double { crash(unfinished.run.run); };
    EXPECT_THROW(unfinished.run.solve(), Crash);
  }
  options.compress = Compress::off;
  EXPECT_THAT([&] { Forgetful(options).run.solve(); }, throws(Exit::run_again));
  MPI_Barrier(MPI_COMM_WORLD);
  EXPECT_EQ(Reader({folder.path}).step(), 0);
  EXPECT_THAT([&] { Reader({folder.path}, {.step = kSteps}); },
              ThrowsMessage<Error>(HasSubstr("given up")));
}

TEST_F(GoingBack, ReadersServeAFinishedResultUntilTheNextPassHasOne) {
  Forgetful(options).run.solve();
  options.compress = Compress::off;
  EXPECT_THAT([&] { Forgetful(options).run.solve(); }, throws(Exit::run_again));
  MPI_Barrier(MPI_COMM_WORLD);
  EXPECT_EQ(Reader({folder.path}).step(), kSteps);
  EXPECT_EQ(Reader({folder.path}, {.step = 0}).step(), 0);
  EXPECT_THAT([&] { Reader({folder.path}, {.step = 90}); }, throws(Exit::bad_input));
}

}  // namespace
}  // namespace sbx::test
