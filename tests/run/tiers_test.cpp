// The usual schemes are lossy in one pass, in float32. It prints the table in journal/verdict.md.
#include <gtest/gtest.h>

#include <iostream>

#include "membrane.hpp"
#include "shot.hpp"

namespace sbx::test {
namespace {

using Tier = Verdict::Tier;
using enum Family;

constexpr std::int64_t kSide = 64;
constexpr std::int64_t kSteps = 1000;

struct Row {
  const char* name;
  Medium medium;
  Tier dearest;
  bool reports = false;
};

const std::array kRows{
    Row{"LeapfrogClosed", {leapfrog}, Tier::balanced},
    Row{"LeapfrogSpongeReported", {.family = leapfrog, .sponge = 0.1}, Tier::balanced, true},
    Row{"LeapfrogSponge", {.family = leapfrog, .sponge = 0.1}, Tier::twin},
    Row{"LeapfrogCpml", {.family = leapfrog, .cpml = 0.4}, Tier::twin},
    Row{"LeapfrogAttenuation", {.family = leapfrog, .quality = 50}, Tier::twin},
    Row{"StaggeredClosed", {staggered}, Tier::balanced},
    Row{"StaggeredSpongeReported", {.family = staggered, .sponge = 0.1}, Tier::balanced, true},
    Row{"StaggeredSponge", {.family = staggered, .sponge = 0.1}, Tier::twin},
    Row{"StaggeredCpml", {.family = staggered, .cpml = 0.4}, Tier::twin},
    Row{"StaggeredAttenuation", {.family = staggered, .quality = 50}, Tier::twin},
    Row{"ElasticCpml", {.family = elastic, .cpml = 0.4}, Tier::twin},
    Row{"ElasticWater", {.family = elastic, .water = true}, Tier::balanced},
    Row{"ElasticWaterSponge", {.family = elastic, .sponge = 0.1, .water = true}, Tier::twin},
    Row{"RungeKuttaClosed", {runge_kutta}, Tier::twin}};

class Schemes : public testing::TestWithParam<Row> {};

TEST_P(Schemes, AreLossyInOnePass) {
  const Row& row = GetParam();
  const Options options{.steps = kSteps, .compress = Compress::always, .progress = nullptr};
  for (const bool numbered : {false, true}) {
    Script script{
        .medium = row.medium, .steps = kSteps, .reports = row.reports, .numbered = numbered};
    script.medium.side = kSide;
    Shot<float> shot(script, options);
    const Statistics statistics = shot.start({.at = kSteps}).value_or(Statistics{});
    EXPECT_LE(shot.worst_error(), options.tolerance);
    EXPECT_EQ(statistics.why_exact, "");
    EXPECT_EQ(statistics.steps_given_up, 0);
    EXPECT_LT(2 * statistics.bytes_sent, statistics.bytes_raw);
    EXPECT_LE(statistics.verdict.tier, row.dearest);
    if (world_rank() != 0) continue;
    std::cout << row.name << (numbered ? " step(n)" : " advance") << ": checks "
              << shot.steps_of_checks << ", " << name_of(statistics.verdict.tier) << " "
              << statistics.verdict.extra_steps << '\n';
  }
}

INSTANTIATE_TEST_SUITE_P(, Schemes, testing::ValuesIn(kRows),
                         [](const auto& row) { return row.param.name; });

TEST(Verdict, IsNotFooledByALoudSourceAfterErrorsHaveGrown) {
  // The first shows that the error is past the tolerance if nothing judges the run.
  for (const auto& [gain, validated] :
       {std::pair{0.06, true}, {0.06, false}, {0.055, false}, {0.05, false}}) {
    const Script script{.medium = {.family = leapfrog, .sponge = 0.1, .gain = gain},
                        .steps = kSteps,
                        .encore = 880,
                        .encore_gain = 1e5,
                        .reports = true};
    Options options{.steps = kSteps, .compress = Compress::always, .progress = nullptr};
    options.validated = validated;
    options.fading_db = 0;
    Shot<double> shot(script, options);
    ASSERT_TRUE(shot.start({.at = kSteps}));
    EXPECT_EQ(shot.worst_error() > options.tolerance, validated);
  }
}

}  // namespace
}  // namespace sbx::test
