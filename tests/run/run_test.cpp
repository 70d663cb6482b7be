#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <csignal>
#include "membrane.hpp"
#include "oscillators.hpp"

namespace sbx::test {
namespace {

using testing::DoubleNear;
using testing::HasSubstr;
using testing::Property;
using testing::Throws;
using testing::ThrowsMessage;

constexpr std::int64_t steps = 100;
const Options raw{.compress = Compress::off};
const Options lossy{.tolerance = 1e-3, .steps = steps, .compress = Compress::always};

/// Finishes `run`, and returns its error against the same physics uncompressed.
double final_error(Oscillators& run, const Physics& physics = {}) {
  Oscillators exact(raw, physics);
  run.solve();
  exact.solve();
  return run.error_against(exact);
}

auto throws(Exit exit) { return Throws<Error>(Property(&Error::exit, exit)); }

TEST(Run, SpendsMostOfItsBudgetAndKnowsItsError) {
  for (const Physics physics : {Physics{}, Physics{.round_trips = 3}, Physics{.amplitude = 1e-100},
                                Physics{.amplitude = 1e100}}) {
    Oscillators run(lossy, physics);
    const double error = final_error(run, physics);
    const auto statistics = run.run.statistics();
    EXPECT_LT(error, 1e-3);
    EXPECT_GT(error, 0.7e-3);
    EXPECT_NEAR(statistics.error_estimate, error, 0.05 * error);
    EXPECT_LT(statistics.bytes_sent, statistics.bytes_raw / 2);
    EXPECT_FALSE(statistics.guard_tripped);
  }
}

TEST(Run, KeepsThePromiseFarPastItsBudget) {
  const Physics long_run{.last_step = 10 * steps};
  Oscillators run(lossy, long_run);
  EXPECT_LT(final_error(run, long_run), 1e-3);
}

TEST(Run, IsLosslessBelowTheRoundOff) {
  Oscillators run({.tolerance = 1e-15, .steps = steps, .compress = Compress::always});
  EXPECT_EQ(final_error(run), 0);
}

TEST(Run, ThatOneRankLeavesByAnErrorEndsOnTheOthers) {
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  std::string said;
  try {
    Oscillators run(raw);
    run.solver.before_steps = [=](std::int64_t) {
      MPI_Barrier(MPI_COMM_WORLD);
      if (rank == 1) throw Error(Exit::bad_input, "its own");
    };
    run.solve();
  } catch (const Error& error) {
    said = error.what();
  }
  EXPECT_THAT(said, HasSubstr(rank == 1 ? "its own" : "another rank has left"));
  Oscillators(raw).solve();
}

TEST(Run, RefusesAChangeBetweenTwoSteps) {
  Oscillators run(lossy);
  run.after(3, 1, [&] { run.nudge(); });
  EXPECT_THAT([&] { run.solve(); }, ThrowsMessage<Error>(HasSubstr("between two steps")));
}

TEST(Run, TakesOneFormOfStep) {
  const Solver both{.advance = [](auto) {}, .step = [](auto) {}, .energy = [] { return 0; }};
  EXPECT_THAT([&] { sbx::Run(MPI_COMM_WORLD, lossy).solve(both); },
              ThrowsMessage<Error>(HasSubstr("not both")));
}

TEST(Run, RefusesOptionsThatMakeNoSense) {
  for (const Options& options :
       {Options{.tolerance = -1, .steps = 1}, Options{.tolerance = std::nan(""), .steps = 1},
        Options{.steps = 0}, Options{.steps = 1, .round_off = -1}}) {
    EXPECT_THAT([&] { sbx::Run(MPI_COMM_WORLD, options); }, throws(Exit::bad_input));
  }
}

TEST(Run, RefusesOptionsThatDifferBetweenRanks) {
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const auto start_with = [rank](const Options& odd_one) {
    return [rank, odd_one] { sbx::Run(MPI_COMM_WORLD, rank == 2 ? odd_one : Options{.steps = 1}); };
  };
  EXPECT_THAT(start_with({.tolerance = 0.5, .steps = 1}),
              ThrowsMessage<Error>(R"(tolerance is "0.001" on rank 0 but "0.5" on rank 2)"));
  for (const Options& options :
       {Options{.steps = 2}, Options{.steps = -1}, Options{.steps = 1, .compress = Compress::off},
        Options{.steps = 1, .block_bound = 0}, Options{.steps = 1, .time_budget_s = 0},
        Options{.steps = 1, .checkpoint = {.fingerprint = "another problem"}}}) {
    EXPECT_THAT(start_with(options), throws(Exit::bad_input));
  }
  EXPECT_NO_THROW(start_with({.steps = 1, .memory_bytes = 5})());
}

TEST(Run, RefusesAWavePairWithoutItsSpeedsEvenWithNoStore) {
  std::vector<float> u(8);
  std::vector<float> u_previous(8);
  const WavePair<float> pair{
      .u = u, .u_previous = u_previous, .grid = {2, 2, 2}, .box = {{}, {2, 2, 2}}, .c2_dt2 = {}};
  EXPECT_THAT([&] { sbx::Run(MPI_COMM_WORLD, lossy).protect(pair); }, throws(Exit::bad_input));
}

/// A uniform field, with two time levels on each rank.
struct Pendulums {
  explicit Pendulums(sbx::Run& run) {
    int rank = 0;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    run.protect(
        WavePair<double>{"wave", a, b, {3, 8, 8}, {{rank, 0, 0}, {1, 8, 8}}, {1, 1, 1}, 1, c2_dt2});
  }

  std::vector<double> a = std::vector(64, 1.0), b = a, c2_dt2 = a;
};

TEST(Run, LeavesTheStateAsItWasByItsChecks) {
  Oscillators run(lossy);
  run.restore_only();
  EXPECT_EQ(run.error_against(Oscillators(raw)), 0);
}

TEST(Run, GoesLosslessWhenErrorsGrowByThemselves) {
  const Physics unstable{.gain = 1.02};
  Oscillators run(lossy, unstable);
  run.solver.before_steps = [&](std::int64_t) {
    EXPECT_THAT(run.run.statistics().why_exact, HasSubstr("errors gain energy"));
  };
  EXPECT_EQ(final_error(run, unstable), 0);
  EXPECT_EQ(run.run.statistics().steps_given_up, 0);
}

TEST(Run, EndsLosslessWhenErrorsGrowSlowly) {
  const Physics unstable{.gain = 1.005};
  Oscillators run(lossy, unstable);
  EXPECT_EQ(final_error(run, unstable), 0);
}

class Checkpoints : public testing::Test {
 public:
  Checkpoints() { options.checkpoint = {.folder = folder.path, .every_steps = 7}; }

  Folder folder;
  Options options = lossy;
};

TEST_F(Checkpoints, AreRefusedToALoopWhoseStepChangesTheProtectedBytes) {
  sbx::Run run(MPI_COMM_WORLD, options);
  std::size_t clock = 0;
  run.protect(Bytes{"clock", [&] { return std::vector<std::byte>(clock); }, [](auto) {}});
  const Pendulums solver(run);
  const Solver given{
      .step = [&](std::int64_t) { ++clock; }, .energy = [] { return 1; }, .last_step = 20};
  EXPECT_THAT([&] { run.solve(given); }, ThrowsMessage<Error>(HasSubstr("changed clock")));
}

TEST_F(Checkpoints, AreRefusedToALoopWhoseStateIsNotAllProtected) {
  sbx::Run run(MPI_COMM_WORLD, options);
  Pendulums solver(run);
  double forgotten = 0;
  const Solver given{.step = [&](std::int64_t) { solver.a[0] += ++forgotten; },
                     .energy = [&] { return solver.a[0] * solver.a[0]; },
                     .last_step = 20};
  EXPECT_THAT([&] { run.solve(given); }, ThrowsMessage<Error>(HasSubstr("two results")));
}

TEST_F(Checkpoints, ChangeNoBit) {
  Oscillators plain(lossy);
  Oscillators saving(options);
  plain.solve();
  saving.solve();
  EXPECT_EQ(saving.error_against(plain), 0);
}

TEST_F(Checkpoints, ResumeASecondPassAtItsOwnStepAndTolerance) {
  // What an error that grows evenly to 1e-4 adds up to, at an energy of `points / 2`.
  constexpr double bearable = 1e-8 * Oscillators::points / 2 * steps / 2;
  options.checkpoint.every_steps = steps + 30;
  Oscillators content(lossy);
  content.solver.bearable = [] { return 200 * bearable; };
  content.solve();
  EXPECT_EQ(content.run.statistics().steps_given_up, 0);
  {
    Oscillators run(options);
    run.solver.bearable = [] { return bearable; };
    run.after(31, 2, [&] { crash(run.run); });  // To finish would save it losslessly.
    ASSERT_THROW(run.solve(), Crash);
  }
  Oscillators run(options);
  run.solver.bearable = [] { return bearable; };
  EXPECT_THAT(final_error(run), DoubleNear(0.84e-4, 0.15e-4));
  EXPECT_EQ(run.begun_at, 30);
  EXPECT_EQ(run.run.statistics().steps_given_up, steps);
}

TEST_F(Checkpoints, AStopInASecondPassNamesThatPassesStep) {
  std::string said;
  try {
    Oscillators run(options);
    run.solver.bearable = [] { return 1e-9; };
    run.after(5, 2, [] { std::raise(SIGUSR1); });
    run.solve();
  } catch (const Error& error) {
    said = error.what();
  }
  const auto step = Oscillators(options).restore_only();
  EXPECT_THAT(said, HasSubstr("with step " + std::to_string(step) + " saved"));
}

TEST_F(Checkpoints, WorkAfterTheEndCanHeedAStop) {
  std::optional<Exit> exit;
  try {
    Oscillators run(options);
    run.solve();
    EXPECT_NO_THROW(run.run.heed_stop());
    std::raise(SIGUSR1);
    run.run.heed_stop();
  } catch (const Error& error) {
    exit = error.exit();
  }
  EXPECT_EQ(exit, Exit::run_again);
  EXPECT_EQ(Oscillators(options).restore_only(), steps);
}

TEST_F(Checkpoints, CarryTheLedgerThroughThirtyRestarts) {
  options.checkpoint.every_steps = 3;
  for (std::int64_t last = 3; last <= 90; last += 3) {
    Oscillators run(options);
    // It does not finish, which would save it losslessly.
    run.crash_after(last + 1);
    ASSERT_EQ(run.begun_at, last - 3);
  }
  Oscillators run(options);
  const double error = final_error(run);
  EXPECT_LT(error, 1e-3);
  EXPECT_NEAR(run.run.statistics().error_estimate, error, 0.1 * error);
}

}  // namespace
}  // namespace sbx::test
