// A store serves only a start that asks for no more than it has.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "membrane.hpp"
#include "oscillators.hpp"

namespace sbx::test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;
using Tier = Verdict::Tier;

constexpr std::int64_t kSteps = 100;

/// The parameter is the step at which the first start ends.
class Stored : public testing::TestWithParam<std::int64_t> {
 public:
  Stored() {
    // Only a checkpoint on the way is rounded.
    Options saving = options;
    saving.checkpoint.every_steps = 20;
    Oscillators(saving).advance_to(21);
    Oscillators run(options);
    run.advance_to(GetParam());
    run.run.finish();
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
  EXPECT_EQ(Oscillators(options).run.statistics().why_exact, "that was asked for");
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
    return Oscillators(options).run.statistics().verdict.tier;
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
  Oscillators(options).advance_to(21);
  options.checkpoint.results = "snapshots";
  Oscillators(options).solve();
  Options mistyped = options;
  mistyped.tolerance = 1e-9;
  {
    Oscillators run(mistyped);
    ASSERT_FALSE(run.run.audit());
    run.advance_to(21);
  }
  Oscillators run(options);
  EXPECT_EQ(run.run.steps_done(), kSteps);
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

TEST(Fields, ThatWereRoundedServeNoTighterBound) {
  const Folder folder;
  const auto resume = [&](Norm norm, double bound, Compress compress = Compress::automatic) {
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
    // It does not finish, which would save the image losslessly.
    if (run.restore() > 0) return;
    const auto step = [&](std::int64_t) {
      for (std::size_t i = 0; i < u.size(); ++i) image[i] += u[i] = -u[i];
    };
    const auto energy = [&] { return std::inner_product(u.begin(), u.end(), u.begin(), 0.0); };
    run.calibrate({.step = step, .energy = energy, .last_step = 40});
    run.end_step();
    run.end_step();
  };
  for (const double bound : {1e-2, 1e-2, 1e-1}) resume(Norm::l2, bound);
  const auto refused = ThrowsMessage<Error>(HasSubstr("with the earlier settings"));
  EXPECT_THAT([&] { resume(Norm::l2, 1e-3); }, refused);
  EXPECT_THAT([&] { resume(Norm::absolute, 1e-2); }, refused);
  EXPECT_THAT([&] { resume(Norm::lossless, 0); }, refused);
  EXPECT_THAT([&] { resume(Norm::l2, 1e-2, Compress::off); }, refused);
  resume(Norm::l2, 1e-2);
}

}  // namespace
}  // namespace sbx::test
