// Each tier of the verdict, on solvers whose errors stay level, fade or grow unseen.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <csignal>
#include <stdexcept>
#include <thread>

#include "membrane.hpp"
#include "oscillators.hpp"
#include "pond.hpp"

namespace sbx::test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;
using Tier = Verdict::Tier;

constexpr std::int64_t kSteps = 800;
const Options kLossy{.steps = kSteps, .compress = Compress::always, .progress = nullptr};
/// Over the run, the two points gain e^16 in energy, while the others lose e^-1.6.
const Physics kUnstable{.gain = 0.999, .hidden_gain = 1.011, .last_step = kSteps};

double error_of(const Oscillators& run, const Physics& physics) {
  Oscillators exact({.compress = Compress::off, .progress = nullptr}, physics);
  exact.solve();
  const double fading = std::min(std::pow(physics.gain, physics.last_step), 1.0);
  return run.error_against(exact) * fading;
}

Verdict verdict_on(Physics physics, const Options& options = kLossy) {
  physics.last_step = kSteps;
  Oscillators run(options, physics);
  run.solve();
  EXPECT_LT(error_of(run, physics), options.tolerance);
  EXPECT_EQ(run.run.statistics().steps_given_up, 0);
  return run.run.statistics().verdict;
}

TEST(Verdict, TakesNoStepForARunThatIsExactOrTrusted) {
  Options validated = kLossy;
  validated.validated = true;
  for (const auto& [verdict, tier] :
       {std::pair{verdict_on({}, {.compress = Compress::off}), Tier::exact},
        {verdict_on({.skew = 1.2}, validated), Tier::trusted}}) {
    EXPECT_EQ(verdict.tier, tier);
    EXPECT_EQ(verdict.extra_steps, 0);
  }
}

TEST(Verdict, FollowsAKickOnceForAFadedRunUnlessItsErrorsBalance) {
  for (const auto& [reports_losses, follows] :
       {std::pair{false, true}, {false, false}, {true, false}}) {
    const Verdict verdict = verdict_on({.gain = 0.95, .reports_losses = reports_losses});
    EXPECT_EQ(verdict.tier, Tier::faded);
    EXPECT_EQ(verdict.extra_steps > 15, follows);
    EXPECT_LT(verdict.extra_steps, kSteps * 9 / 8);
  }
}

TEST(Verdict, TakesAFewStepsIfTheEnergyBalances) {
  for (const Physics physics :
       {Physics{}, Physics{.amplitude = 1e-100}, Physics{.gain = 0.999, .reports_losses = true}}) {
    const Verdict verdict = verdict_on(physics);
    EXPECT_EQ(verdict.tier, Tier::balanced);
    EXPECT_LE(verdict.extra_steps, 15);
    EXPECT_EQ(verdict.advice, "");
  }
}

TEST(Verdict, RunsAFadingStateOn) {
  const Verdict verdict = verdict_on({.gain = 0.99});
  EXPECT_EQ(verdict.tier, Tier::coda);
  // The amplitude has fallen to an eighth of 1e-3 after 894 steps. Then comes the kick.
  EXPECT_GT(verdict.extra_steps, 894);
  EXPECT_LT(verdict.extra_steps, kSteps * 5 / 4);
  EXPECT_THAT(verdict.advice, HasSubstr("net_input"));
}

TEST(Verdict, TakesATwinInPlaceOfALongCoda) {
  const Verdict verdict = verdict_on({.gain = 0.994});
  EXPECT_EQ(verdict.tier, Tier::twin);
  // The amplitude would fall to half of 1e-3 only after 1,263 steps. Two twins take the rest.
  EXPECT_LT(verdict.extra_steps, 2 * kSteps);
}

// One standing wave gains e^10 in energy. The real field has none of it, and in some phases the
// twin's kick has almost none.
TEST(Verdict, FindsAGrowingModeThatItsKickHasAllButMissed) {
  constexpr std::int64_t kShort = 300;
  constexpr double kWavenumber = std::numbers::pi / 8;
  for (int draw = 30; draw < 50; ++draw) {
    Pond<double> pond(lossy_for(kShort), 16);
    const auto mode = pond.sheet.fill([=](double x, double z) {
      return std::sin(2 * kWavenumber * z) * std::cos(4 * kWavenumber * x + 0.05 * draw) / 8;
    });
    pond.u = pond.swell();
    pond.solver.advance = [&](auto /*no sources*/) {
      pond.v = 0.998 * pond.v + (0.002 + 10.0 / kShort) * total((mode * pond.v).sum()) * mode;
      pond.swing();
    };
    EXPECT_THAT(pond.solve().why_exact, HasSubstr("errors gain energy")) << draw;
  }
}

TEST(Verdict, FollowsATwinIfTheEnergyShowsNothing) {
  for (const Physics physics : {Physics{.skew = 1.2}, Physics{.gain = 0.9995}}) {
    const Verdict verdict = verdict_on(physics);
    EXPECT_EQ(verdict.tier, Tier::twin);
    EXPECT_GE(verdict.extra_steps, kSteps * 5 / 4);
  }
}

TEST(Verdict, TakesNoSecondTwinOfTheSameSolver) {
  const Physics physics{.skew = 1.3};
  EXPECT_GE(verdict_on(physics).extra_steps, kSteps);
  const Verdict again = verdict_on(physics);
  EXPECT_EQ(again.tier, Tier::twin);
  EXPECT_LT(again.extra_steps, kSteps / 8);
}

TEST(Verdict, TakesEnoughStepsToSeeThroughAnEnergyInFloat) {
  const double limit_a_step = kLossy.tolerance * kLossy.tolerance / kSteps;
  const Verdict verdict = verdict_on({.sums_in_float = true});
  EXPECT_EQ(verdict.tier, Tier::balanced);
  EXPECT_GT(verdict.extra_steps, 0x1p-24 / limit_a_step);
}

TEST(Verdict, SendsARunBackWhoseErrorsGrewUnseen) {
  Options validated = kLossy;
  validated.validated = true;
  Oscillators unjudged(validated, kUnstable);
  unjudged.solve();
  ASSERT_GT(error_of(unjudged, kUnstable), kLossy.tolerance);

  for (const bool reports_losses : {false, true}) {
    Physics physics = kUnstable;
    physics.reports_losses = reports_losses;
    Oscillators run(kLossy, physics);
    run.solve();
    const Statistics statistics = run.run.statistics();
    EXPECT_EQ(error_of(run, physics), 0);
    EXPECT_EQ(statistics.steps_given_up, kSteps);
    EXPECT_EQ(statistics.verdict.tier, Tier::exact);
    EXPECT_TRUE(statistics.guard_tripped);
    EXPECT_THAT(statistics.why_exact, HasSubstr("errors gain energy"));
  }
}

class StoredVerdicts : public testing::Test {
 public:
  StoredVerdicts() { options.checkpoint = {.folder = folder.path, .every_steps = 200}; }

  /// Returns the steps that the solver took before the run ended, or was cut short at `most`.
  [[nodiscard]] std::int64_t steps_of_a_start(const Physics& physics, std::int64_t most) const {
    std::int64_t steps = 0;
    try {
      Oscillators run(options, physics);
      run.in_each_step = [&] {
        std::this_thread::sleep_for(step_takes);
        if (++steps == most) throw std::runtime_error("a crash");
      };
      // Otherwise the disk's speed would decide which saves a crash or the next save meets.
      run.solver.after_step = [&](std::int64_t) { await_saves(run.run); };
      run.solve();
    } catch (const std::runtime_error& error) {
      EXPECT_STREQ(error.what(), "a crash");
    }
    return steps;
  }

  Folder folder;
  Options options = kLossy;
  std::chrono::milliseconds step_takes{0};
};

TEST_F(StoredVerdicts, GoOnAfterCrashesThatNoTwinWouldOutlast) {
  const Physics physics{.skew = 1.2, .last_step = kSteps};
  constexpr std::int64_t kUptime = 500;
  int crashes = 0;
  while (steps_of_a_start(physics, kUptime) == kUptime) ASSERT_LT(++crashes, 8);
  EXPECT_GE(crashes, 3);

  Oscillators run(options, physics);
  run.in_each_step = [] { ADD_FAILURE() << "the verdict was given already"; };
  run.solve();
  EXPECT_EQ(run.run.statistics().verdict.tier, Tier::twin);
  EXPECT_LT(error_of(run, physics), options.tolerance);
}

TEST_F(StoredVerdicts, AreSavedEarlyAfterCrashes) {
  options.checkpoint.every_steps = 0;
  const Physics physics{.skew = 1.2, .last_step = kSteps};
  constexpr std::int64_t kUptime = 400;
  step_takes = std::chrono::milliseconds(1);
  int crashes = 0;
  while (steps_of_a_start(physics, kUptime) == kUptime) ASSERT_LT(++crashes, 30);

  Oscillators run(options, physics);
  run.solve();
  EXPECT_EQ(run.run.statistics().verdict.tier, Tier::twin);
  EXPECT_LT(error_of(run, physics), options.tolerance);
}

TEST_F(StoredVerdicts, LoseNoStepToAStop) {
  options.checkpoint.every_steps = 0;
  constexpr std::int64_t kUptime = 300;
  const Physics physics{.skew = 1.25, .last_step = kSteps};
  std::int64_t steps_after_the_last = 0;
  for (int stops = 0;; ++stops) {
    ASSERT_LT(stops, 12);
    Oscillators run(options, physics);
    bool has_stepped_to_the_end = false;
    run.after(kSteps, 1, [&] { has_stepped_to_the_end = true; });
    std::int64_t steps = 0;
    run.in_each_step = [&] {
      if (!has_stepped_to_the_end && run.begun_at < kSteps) return;
      ++steps_after_the_last;
      if (++steps == kUptime) std::raise(SIGUSR1);
    };
    try {
      run.solve();
    } catch (const Error& error) {
      ASSERT_EQ(error.exit(), Exit::run_again) << error.what();
      continue;
    }
    EXPECT_GE(stops, 2);
    EXPECT_EQ(run.run.statistics().verdict.tier, Tier::twin);
    EXPECT_LT(steps_after_the_last - run.run.statistics().verdict.extra_steps, 20);
    EXPECT_LT(error_of(run, physics), options.tolerance);
    return;
  }
}

TEST_F(StoredVerdicts, NoticeAModelThatWasChangedBetweenSteps) {
  const auto lapse = [](Oscillators& run) {
    run.after(kSteps / 2, 1, [&] { run.set_gain(0.999); });
    run.solve();
  };
  const Physics physics{.last_step = kSteps};
  {
    Oscillators run(options, physics);
    EXPECT_THAT([&] { lapse(run); }, ThrowsMessage<Error>(HasSubstr("changed between the steps")));
  }
  Oscillators run(options, physics);
  Oscillators exact({.compress = Compress::off, .progress = nullptr}, physics);
  lapse(run);
  lapse(exact);
  EXPECT_EQ(run.error_against(exact), 0);
}

TEST_F(StoredVerdicts, AreOwedByAnExactStartToo) {
  EXPECT_EQ(steps_of_a_start(kUnstable, 500), 500);
  options.compress = Compress::off;
  Oscillators run(options, kUnstable);
  run.solve();
  ASSERT_GT(run.begun_at, 0);
  EXPECT_EQ(error_of(run, kUnstable), 0);
}

TEST_F(StoredVerdicts, CannotBeSkippedByAnUntestedRun) {
  options.checkpoint.fingerprint = "one problem";
  Membrane<float>(options, {}).run_to(100);
  EXPECT_THAT([&] { Membrane<float>(options, {.loop = Loop::untested}).run_to(200); },
              ThrowsMessage<Error>(HasSubstr("verdict")));
}

}  // namespace
}  // namespace sbx::test
