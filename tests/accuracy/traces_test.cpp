#include <gtest/gtest.h>

#include <cmath>
#include <limits>
#include <numbers>
#include <numeric>
#include <vector>

#include "sbx/error.hpp"
#include "verify/traces/bands.hpp"
#include "verify/traces/noise.hpp"
#include "verify/traces/samples.hpp"
#include "verify/traces/stored_audit.hpp"

namespace sbx::run {
namespace {

struct Sample {
  std::int64_t receiver;
  std::int64_t step;
  double value;
  friend bool operator==(const Sample&, const Sample&) = default;
};

std::vector<Sample> samples_in(std::span<const std::byte> bytes) {
  std::vector<Sample> all;
  for (const auto& segment : read_segments(bytes)) {
    segment.for_each([&](auto receiver, auto step, double x) {
      all.push_back({receiver, step, x});
    });
  }
  return all;
}

TEST(Samples, EachIsTakenOnceAndExactly) {
  Samples samples({7, 2});
  samples.add_row(10, std::vector{0.5, -1.0});
  samples.add_row(11, std::vector{2.0, 3.0});
  const auto floats = samples.take_new();
  EXPECT_EQ(samples_in(floats),
            (std::vector<Sample>{{7, 10, 0.5}, {7, 11, 2}, {2, 10, -1}, {2, 11, 3}}));
  EXPECT_LT(floats.size(), 4 * sizeof(double));
  EXPECT_TRUE(samples.take_new().empty());

  samples.add_row(12, std::vector{0.1, 1e300});
  EXPECT_EQ(samples_in(samples.take_new()), (std::vector<Sample>{{7, 12, 0.1}, {2, 12, 1e300}}));
  EXPECT_EQ(samples_in(samples.pack({3, 8})),
            (std::vector<Sample>{{7, 10, 0.5}, {7, 11, 2}, {7, 12, 0.1}}));
  EXPECT_EQ(samples_in(samples.pack({}, {11, 12})), (std::vector<Sample>{{7, 11, 2}, {2, 11, 3}}));
  EXPECT_EQ(samples.totals()[7].squares, 4.26);
}

TEST(Samples, AreDealtToTheirOwnersInFewParts) {
  constexpr std::int64_t kReceivers = 6000;
  constexpr std::int64_t kSteps = 300;
  std::vector<std::int64_t> receivers(kReceivers);
  std::iota(receivers.begin(), receivers.end(), 0);
  std::vector<int> owners(kReceivers);
  for (const auto receiver : receivers) owners[receiver] = static_cast<int>(receiver % 3);
  Samples samples(receivers);
  for (std::int64_t step = 0; step < kSteps; ++step) {
    std::vector<double> row(kReceivers);
    std::iota(row.begin(), row.end(), static_cast<double>(step * kReceivers));
    samples.add_row(step, row);
  }
  std::vector<int> arrivals(kReceivers * kSteps);
  int parts = 0;
  samples.deal(owners, 1, [&](int owner, const std::vector<std::byte>& part) {
    ++parts;
    EXPECT_LT(part.size(), 2 << 20);
    for (const auto& [receiver, step, value] : samples_in(part)) {
      ASSERT_TRUE(owner == receiver % 3 && value == step * kReceivers + receiver);
      ++arrivals[step * kReceivers + receiver];
    }
  });
  for (std::size_t i = 0; i < arrivals.size(); ++i) ASSERT_EQ(arrivals[i], i % 3 == 1 ? 0 : 1);
  EXPECT_LE(parts, 6);
}

TEST(Samples, BytesThatAreCutShortAreRefused) {
  Samples samples({0, 1});
  samples.add_row(0, std::vector{1.0, 2.0});
  const auto bytes = samples.take_new();
  for (std::size_t size = 1; size < bytes.size(); ++size) {
    EXPECT_THROW(read_segments(std::span(bytes).first(size)), Error) << size;
  }
}

TraceNoise steady_noise() {
  return {.level = {1, 1, 1},
          .fresh = {0, 0, 0},
          .age_steps = 30,
          .radians_a_step = 1,
          .mean = {{0, 0, 0}},
          .shortest_wave = {{0, 0, 0}}};
}

TEST(TraceNoise, TheFaintestTraceThatCountsSetsTheLimit) {
  const auto bearable = [](double faintest) {
    return bearable_exposure(steady_noise(), std::vector{1e6, 1e6, faintest}, {.steps = 100}, 1e-3);
  };
  EXPECT_DOUBLE_EQ(bearable(100), 4 * bearable(25));
  EXPECT_DOUBLE_EQ(bearable(0.6), bearable(1));
  EXPECT_LT(bearable(1), 1e-4);
  EXPECT_DOUBLE_EQ(bearable(0), bearable(1e6) * 2 / 3) << "only the sum of the traces covers it";

  // Its noise may have cancelled a trace that counts.
  const Noisiness noisy{.steps = 100, .exposure = 1, .error_energy = 0.02};
  EXPECT_LT(bearable_exposure(steady_noise(), std::vector{1e6, 1e6, 0.0}, noisy, 1e-3), 1e-4);
}

TEST(TraceNoise, ATraceIsFaintOnlyIfItIsSoInItsOwnUnitToo) {
  // A hydrophone, a geophone in small units, one that reads nothing, and a loud amplifier.
  const auto faintest =
      faintest_traces(std::vector{1e6, 1e-8, 0.0, 1e4}, {.of_signs = {1.0, 1e-6, 0.0, 1e3}});
  EXPECT_DOUBLE_EQ(faintest[0], 1);
  EXPECT_DOUBLE_EQ(faintest[1], 1e-12);
  EXPECT_DOUBLE_EQ(faintest[2], 1);
  EXPECT_DOUBLE_EQ(faintest[3], 1) << "it is over the floor as it stands";
}

TEST(TraceNoise, TracesThatMayBeAllNoiseBearNone) {
  const Noisiness run{.steps = 100, .exposure = 5, .error_energy = 0.1};
  EXPECT_EQ(bearable_exposure(steady_noise(), std::vector{5.0, 5.0, 5.0}, run, 0.1), 0);
}

TEST(TraceNoise, AStepsOwnNoiseCountsOnceAndNotAtEveryLaterStep) {
  auto noise = steady_noise();
  noise.level = {0, 0, 0};
  noise.fresh = {1, 1, 1};
  const auto bearable_error = [&](double steps) {
    const Noisiness run{static_cast<std::int64_t>(steps), 1e-12 * steps / 2, 1e-12};
    return bearable_exposure(noise, std::vector{1e6, 1e6, 1e6}, run, 1e-3) / (steps / 2);
  };
  EXPECT_NEAR(bearable_error(1e5), 4, 0.1);
  EXPECT_NEAR(bearable_error(1e7), 4, 0.1);
}

TEST(TraceNoise, OnlyTheSumOfTracesGainsFromIndependentReceivers) {
  auto apart = steady_noise();
  apart.independent_receivers = 3;
  const auto gain = [&](const std::vector<double>& squares) {
    return bearable_exposure(apart, squares, {.steps = 100}, 1e-3) /
           bearable_exposure(steady_noise(), squares, {.steps = 100}, 1e-3);
  };
  EXPECT_DOUBLE_EQ(gain({1e6, 1e6, 1e6}), 2);
  EXPECT_DOUBLE_EQ(gain({1e6, 1e6, 100}), 1);
}

TEST(TraceNoise, MeasuredAgainItRisesOnlyBeyondChance) {
  auto again = steady_noise();
  again.level = {0.3, 7.9, 40};
  again.growth = 0.2;
  again.cover(steady_noise());
  EXPECT_EQ(again.level, std::vector({1.0, 1.0, 5.0}));
  EXPECT_EQ(again.growth, 0);
}

TEST(TraceNoise, TheFirstFormatHasNoFreshNoise) {
  auto noise = steady_noise();
  auto bytes = noise.write();
  bytes[0] = std::byte{1};
  bytes.resize(bytes.size() - 4 * sizeof(double));
  noise.fresh.clear();
  EXPECT_EQ(TraceNoise::read(bytes).level, noise.level);
  EXPECT_EQ(noise.write(), bytes);
}

TEST(TraceNoise, IsReadAsItWasWritten) {
  auto noise = steady_noise();
  noise.mean = {{1, 2, 3}, 4};
  EXPECT_EQ(TraceNoise::read(noise.write()).write(), noise.write());
  noise.growth = std::numeric_limits<double>::quiet_NaN();
  EXPECT_THROW(TraceNoise::read(noise.write()), Error);
}

/// The share of a tone's squares that the band keeps. The tone sets in slowly, and ends at once.
double kept_of_tone(Band band, double cycles_a_step) {
  double squares = 0;
  for (int n = 0; n < 20'000; ++n) {
    const double sample =
        std::erfc(6 - n / 1000.0) * std::sin(2 * std::numbers::pi * cycles_a_step * n);
    band.add(sample);
    squares += sample * sample;
  }
  return band.squares() / squares;
}

TEST(Band, KeepsItsOwnSideAndNothingOfASignalThatTheRunCutsOff) {
  EXPECT_NEAR(kept_of_tone(Band::above(0.04), 0.08), 1, 0.01);
  EXPECT_LT(kept_of_tone(Band::above(0.04), 0.02), 1e-7);
  EXPECT_NEAR(kept_of_tone(Band::below(0.004, 0), 0.001), 1, 0.02);
  EXPECT_LT(kept_of_tone(Band::below(0.004, 0), 0.064), 3e-10);
  EXPECT_EQ(kept_of_tone(Band::below(0.004, 20'000), 0.001), 0);
}

TEST(Band, TheHighestLiesJustUnderTheLastToneThatIsLoudEnough) {
  std::vector<float> trace;
  for (int n = 0; n < 2000; ++n) {
    const double angle = 2 * std::numbers::pi * n;
    trace.push_back(static_cast<float>(std::sin(0.01 * angle) + 0.7 * std::sin(0.05 * angle) +
                                       0.1 * std::sin(0.2 * angle)));
  }
  const HighBand band = highest_band(trace, 1.0 / 8);
  EXPECT_NEAR(band.cycles_a_step, 0.05, 0.004);
  EXPECT_GT(band.share, 1.0 / 8);
  EXPECT_EQ(highest_band(std::vector<float>(100), 1.0 / 8).share, 0);
}

TEST(StoredAudit, KeepsTheFirstStepsOfTheNoiseAndReadsAnAuditWithoutThem) {
  StoredAudit audit{.step = 7};
  auto first_version = audit.write();
  first_version[0] = std::byte{1};
  constexpr std::size_t kOfSecondVersion = 2;
  constexpr std::size_t kOfThirdVersion = 19;
  first_version.resize(first_version.size() - kOfSecondVersion - kOfThirdVersion);
  EXPECT_EQ(StoredAudit::read(first_version).step, 7);

  audit.hearing.youth = {{{32, {{2, 1}}}}, {{0.5F, -1}}};
  const Youth youth = StoredAudit::read(audit.write()).hearing.youth;
  EXPECT_EQ(youth.samples, audit.hearing.youth.samples);
  EXPECT_EQ(youth.readings.at(0).levels.at(0).loud, 2);
}

}  // namespace
}  // namespace sbx::run
