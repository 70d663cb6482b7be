// A store serves only a start that asks for no more than it has.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "membrane.hpp"
#include "oscillators.hpp"

namespace sbx::test {
namespace {

using Tier = Verdict::Tier;

constexpr std::int64_t kSteps = 100;

/// The parameter is the step at which the first start ends.
class Stored : public testing::TestWithParam<std::int64_t> {
 public:
  Stored() {
    // Only a checkpoint on the way is rounded.
    Options saving = options;
    saving.checkpoint.every_steps = 20;
    Oscillators(saving).crash_after(21);
    Oscillators(options).solve_to(GetParam());
  }

  /// Returns the steps that it gave up. It adds none to a result that will not count.
  std::int64_t resume() {
    Oscillators exact({.steps = kSteps, .compress = Compress::off});
    exact.solve();
    Oscillators run(options);
    run.solve();
    error = run.error_against(exact);
    return run.run.statistics().steps_given_up;
  }

  /// As the next start has them before its first step.
  [[nodiscard]] Statistics restored_statistics() const {
    Oscillators run(options);
    run.restore_only();
    return run.run.statistics();
  }

  Folder folder;
  Options options{.steps = kSteps,
                  .compress = Compress::always,
                  .block_bound = 1e-2,
                  .checkpoint = {.folder = folder.path},
                  .progress = nullptr};
  double error = 0;
};

TEST_P(Stored, StepsServeTheSameRequestAndALooserOne) {
  EXPECT_EQ(resume(), 0);
  options.tolerance = 1e-2;
  options.block_bound.reset();
  options.checkpoint.tolerance = 1e-3;
  EXPECT_EQ(resume(), 0);
}

TEST_P(Stored, LossyStepsAreTakenAgainForAnExactRun) {
  options.compress = GetParam() == kSteps ? Compress::off : Compress::lossless;
  EXPECT_EQ(resume(), GetParam());
  EXPECT_EQ(error, 0);
  EXPECT_EQ(resume(), GetParam());
  EXPECT_EQ(restored_statistics().why_exact, "that was asked for");
}

TEST_P(Stored, LossyStepsAreTakenAgainForALowerTolerance) {
  options.tolerance = 1e-5;
  EXPECT_EQ(resume(), GetParam());
  EXPECT_LT(error, 1e-5);
}

TEST_P(Stored, LossyStepsAreTakenAgainForALowerBlockBound) {
  options.block_bound = 1e-9;
  EXPECT_EQ(resume(), GetParam());
  EXPECT_LT(error, 1e-4);
  EXPECT_EQ(resume(), GetParam());
}

TEST_P(Stored, ARestartIsHeldToTheCheckpointTolerance) {
  options.checkpoint.tolerance = 1e-8;
  EXPECT_EQ(resume(), GetParam());
  EXPECT_EQ(resume(), GetParam());
}

TEST_P(Stored, AVerdictServesOnlyItsToleranceOrAHigherOne) {
  const auto tier_at = [&](double tolerance) {
    options.tolerance = tolerance;
    return restored_statistics().verdict.tier;
  };
  EXPECT_EQ(tier_at(1e-3), Tier::balanced);
  EXPECT_EQ(tier_at(2e-3), Tier::balanced);
  EXPECT_EQ(tier_at(0.99e-3), Tier::pending);
}

INSTANTIATE_TEST_SUITE_P(HalfDoneOrFinished, Stored, testing::Values(kSteps / 2, kSteps));

TEST(Results, WhoseLastStepsKeptMoreAreGoneBackTo) {
  const Folder folder;
  Options options{.steps = kSteps,
                  .compress = Compress::always,
                  .checkpoint = {.folder = folder.path, .every_steps = 20},
                  .progress = nullptr};
  Oscillators(options).crash_after(21);
  options.checkpoint.results = "snapshots";
  Oscillators(options).solve();
  Options mistyped = options;
  mistyped.tolerance = 1e-9;
  {
    Oscillators run(mistyped);
    run.after(21, 2, [&] { crash(run.run); });
    ASSERT_THROW(run.solve(), Crash);
  }
  Oscillators run(options);
  EXPECT_EQ(run.restore_only(), kSteps);
  EXPECT_EQ(run.run.statistics().steps_given_up, 0);
}

TEST(Verdicts, ThatWereTakenOnTrustServeOnlyAValidatedRun) {
  const Folder folder;
  for (const bool validated : {true, false}) {
    Oscillators run({.steps = kSteps,
                     .compress = Compress::always,
                     .checkpoint = {.folder = folder.path},
                     .validated = validated});
    run.solve();
    EXPECT_EQ(run.run.statistics().verdict.tier, validated ? Tier::trusted : Tier::balanced);
  }
}

// The backward run is exact, and its only tie to the forward one is a read between its steps.
TEST(Readers, StartOverWithTheRunThatTheyRead) {
  const std::array<Folder, 3> folders;
  const auto in = [&](int folder, Compress compress) {
    return Options{
        .steps = kSteps, .compress = compress, .checkpoint = {.folder = folders.at(folder).path}};
  };
  const auto migrate = [&](Compress compress) {
    double value = 1;
    const Field<double> frame{.name = "frame",
                              .values = std::span(&value, 1),
                              .grid = {3, 1, 1},
                              .box = {{world_rank(), 0, 0}, {1, 1, 1}}};
    Oscillators forward(in(0, compress));
    forward.solve();
    forward.run.keep(frame);
    Oscillators unrelated(in(1, Compress::off));
    unrelated.solve();
    EXPECT_EQ(unrelated.run.statistics().steps_given_up, 0);
    int reads = 0;
    Oscillators backward(in(2, Compress::off), {}, [&](sbx::Run& /*run*/, Solver& solver) {
      solver.after_step = [&](std::int64_t steps_done) {
        if (steps_done != kSteps / 2) return;
        forward.run.recall(frame);
        ++reads;
      };
    });
    backward.solve();
    return reads;
  };
  EXPECT_EQ(migrate(Compress::always), 1);
  EXPECT_EQ(migrate(Compress::always), 0);
  EXPECT_EQ(migrate(Compress::off), 1);
  EXPECT_EQ(migrate(Compress::off), 0);
}

TEST(Readers, StartOverIfTheRunThatTheyReadHasANewStore) {
  const Folder folder;
  const auto in = [&](const char* name, Compress compress) {
    return Options{
        .steps = kSteps, .compress = compress, .checkpoint = {.folder = folder.path / name}};
  };
  double value = 1;
  const Field<double> frame{
      "frame", std::span(&value, 1), {3, 1, 1}, {{world_rank(), 0, 0}, {1, 1, 1}}};
  setenv("SBX_UPSTREAM", "redo", 1);  // NOLINT(concurrency-mt-unsafe)
  for (const std::int64_t given_up : {std::int64_t{0}, kSteps}) {
    {
      Oscillators forward(in("forward", Compress::always));
      forward.solve();
      forward.run.keep(frame);
      Oscillators backward(in("backward", Compress::off));
      backward.solver.after_step = [&](std::int64_t) { forward.run.recall(frame); };
      backward.solve();
      EXPECT_EQ(backward.run.statistics().steps_given_up, given_up);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    if (world_rank() == 0) std::filesystem::remove_all(folder.path / "forward");
    MPI_Barrier(MPI_COMM_WORLD);
  }
  unsetenv("SBX_UPSTREAM");  // NOLINT(concurrency-mt-unsafe)
}

TEST(Fields, ThatWereRoundedServeNoTighterBound) {
  const auto start = [](const Folder& folder, bool crashes, Norm norm, double bound,
                        Compress compress) {
    std::vector<double> image(1024);
    for (std::size_t i = 0; i < image.size(); ++i) image[i] = std::sin(static_cast<double>(i * i));
    sbx::Run run(MPI_COMM_WORLD,
                 {.steps = 40,
                  .compress = compress,
                  .checkpoint = {.folder = folder.path, .fingerprint = "image", .every_steps = 1}});
    std::vector<double> u = image;
    run.protect(Field<double>{"u", u, {3, 32, 32}, {{world_rank(), 0, 0}, {1, 32, 32}}});
    run.protect(Field<double>{.name = "image",
                              .values = image,
                              .grid = {3, 32, 32},
                              .box = {{world_rank(), 0, 0}, {1, 32, 32}},
                              .norm = norm,
                              .bound = bound});
    const auto step = [&](std::int64_t) {
      for (std::size_t i = 0; i < u.size(); ++i) image[i] += (u[i] = -u[i]) / 2;
    };
    const auto energy = [&] { return std::inner_product(u.begin(), u.end(), u.begin(), 0.0); };
    const Solver solver{.step = step, .energy = energy};
    run.no_inputs();
    // To finish would save the image losslessly.
    EXPECT_EQ(crashes ? crash_after(2, run, solver) : solve_all(run, solver), crashes ? 0 : 1);
    return run.statistics().steps_given_up;
  };
  const auto given_up_at = [&](Norm norm, double bound, Compress compress = Compress::automatic) {
    const Folder folder;
    start(folder, true, Norm::l2, 1e-2, Compress::automatic);
    return start(folder, false, norm, bound, compress);
  };
  for (const double bound : {1e-2, 1e-1}) EXPECT_EQ(given_up_at(Norm::l2, bound), 0);
  EXPECT_GT(given_up_at(Norm::l2, 1e-3), 0);
  EXPECT_GT(given_up_at(Norm::absolute, 1e-2), 0);
  EXPECT_GT(given_up_at(Norm::lossless, 0), 0);
  EXPECT_GT(given_up_at(Norm::l2, 1e-2, Compress::off), 0);
}

}  // namespace
}  // namespace sbx::test
