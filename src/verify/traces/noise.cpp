#include "verify/traces/noise.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

#include "base/assert.hpp"
#include "base/bytes.hpp"
#include "base/square.hpp"
#include "budget/ledger.hpp"

namespace sbx::run {
namespace {

constexpr std::uint8_t kFormatVersion = 2;

// The promise on traces, in tolerances, and the share of the largest trace that it goes down to.
constexpr double kAllTraces = 2;
constexpr double kEachTrace = 10;
constexpr double kFaintest = 1e-3;

using base::square;

/// One receiver's level is measured on so few samples that one in eight reads under half of the
/// truth. A sum over several scatters less.
double slack(double independent_receivers) { return 2 + 6 / std::max(independent_receivers, 1.0); }

/// Allows for three deviations in the mean square of so many independent samples.
double luck(double samples) {
  samples = std::max(samples, 1.0);
  return 1 + 3 * std::sqrt(2 / samples) + 4 / samples;
}

/// For the mean square that `drift` leaves in a run whose kicks are spread evenly over `steps`.
double drift_gain(const Drift& drift, double steps) {
  return luck(steps / drift.steps) * std::min(square(drift.steps), square(steps) / 6);
}

/// Calls `visit` on each number that is stored, in their order.
void for_each_number(auto& noise, const auto& visit) {
  for (auto* number : {&noise.age_steps, &noise.growth, &noise.radians_a_step, &noise.mean.steps,
                       &noise.shortest_wave.steps, &noise.last_step}) {
    visit(*number);
  }
  for (auto* list :
       {&noise.level, &noise.mean.squared_rate, &noise.shortest_wave.squared_rate, &noise.fresh}) {
    for (auto& number : *list) visit(number);
  }
  if (noise.fresh.size() == noise.level.size()) visit(noise.independent_receivers);
}

}  // namespace

// A second pass aims just under what the earlier levels bear. The slack has paid for their scatter,
// so another draw counts only where it is higher than they are with that slack.
void TraceNoise::cover(const TraceNoise& earlier) {
  const auto merge = [](std::vector<double>& now, const std::vector<double>& then, double paid) {
    for (std::size_t i = 0; i < then.size(); ++i) now[i] = std::max(now[i] / paid, then[i]);
  };
  TraceNoise both = earlier;
  merge(level, earlier.level, slack(1));
  merge(fresh, earlier.fresh, kFreshSlack);
  both.level = std::move(level);
  both.fresh = std::move(fresh);
  if (earlier.fresh.empty()) both.independent_receivers = independent_receivers;
  *this = std::move(both);
}

std::vector<std::byte> TraceNoise::write() const {
  std::vector<std::byte> bytes;
  base::ByteWriter out(bytes);
  out.put<std::uint8_t>(fresh.size() == level.size() ? kFormatVersion : 1);
  out.put_varint(level.size());
  for_each_number(*this, [&](double number) { out.put(number); });
  return bytes;
}

TraceNoise TraceNoise::read(std::span<const std::byte> bytes) {
  base::ByteReader in(bytes, "noise of the traces");
  const auto version = in.get<std::uint8_t>();
  if (version == 0 || version > kFormatVersion) in.fail("a newer sbx wrote it");
  const auto receivers = in.get_varint();
  if (receivers > in.rest().size()) in.fail("it is cut short");
  TraceNoise noise;
  noise.level = noise.mean.squared_rate = noise.shortest_wave.squared_rate =
      std::vector<double>(receivers);
  if (version >= 2) noise.fresh.resize(receivers);
  for_each_number(noise, [&](double& number) { number = budget::get_amount(in); });
  in.expect_end();
  return noise;
}

std::vector<double> faintest_traces(std::span<const double> signal, const Units& units) {
  if (signal.empty()) return {};
  std::vector<double> faintest(signal.size(), square(kFaintest) * std::ranges::max(signal));
  const auto lower_to = [&](double share, std::span<const double> unit) {
    double loudest = 0;
    for (std::size_t i = 0; i < unit.size(); ++i) {
      if (unit[i] > 0) loudest = std::max(loudest, std::sqrt(signal[i]) / unit[i]);
    }
    for (std::size_t i = 0; i < unit.size(); ++i) {
      if (unit[i] > 0) faintest[i] = std::fmin(faintest[i], square(share * loudest * unit[i]));
    }
  };
  lower_to(kFaintest, units.of_signs);
  for (const auto& unit : units.of_waves) lower_to(kFaintest / 2, unit);
  return faintest;
}

double bearable_share(std::span<const double> squares, std::span<const double> errors,
                      double together, double tolerance, const Units& units) {
  if (!std::isfinite(together)) return 0;
  // What was recorded includes the noise, which may be all of it.
  std::vector<double> signal(squares.size());
  std::ranges::transform(squares, errors, signal.begin(), [](double all, double error) {
    return square(std::max(std::sqrt(all) - std::sqrt(error), 0.0));
  });
  const auto faintest = faintest_traces(signal, units);
  const double all = std::reduce(signal.begin(), signal.end());
  double least = together > 0 ? square(kAllTraces * tolerance) * all / together : HUGE_VAL;
  for (std::size_t i = 0; i < signal.size(); ++i) {
    if (errors[i] == 0 || square(std::sqrt(squares[i]) + std::sqrt(errors[i])) < faintest[i] / 2)
      continue;
    least = std::min(least,
                     square(kEachTrace * tolerance) * std::max(signal[i], faintest[i]) / errors[i]);
  }
  return least;
}

double bearable_exposure(const TraceNoise& noise, std::span<const double> squares,
                         const Noisiness& run, double tolerance, const Units& units) {
  SBX_ASSERT(squares.size() == noise.level.size());
  const auto steps = static_cast<double>(std::max<std::int64_t>(run.steps, 1));
  const double aged = std::pow(std::max(steps / 2 / noise.age_steps, 1.0), noise.growth);
  // Only the steps near the end hear the whole error, and long waves change slowly.
  const double loud_steps = run.error_energy > 0 ? run.exposure / run.error_energy : 0;
  const double turns = loud_steps * noise.radians_a_step / std::sqrt(aged) / (2 * std::numbers::pi);
  const double run_luck = luck(turns / 2);
  const double gain_of_sum = aged * run_luck * slack(noise.independent_receivers);
  // One level's scatter and one trace's luck are independent, so their logarithms add as squares.
  const double gain_of_one =
      aged * std::max(std::exp(std::hypot(std::log(slack(1)), std::log(run_luck))),
                      slack(HUGE_VAL) * run_luck);
  const double fresh_gain = loud_steps > 0 ? luck(loud_steps) / loud_steps : 0;
  const double short_gain = drift_gain(noise.shortest_wave, steps);
  const double mean_gain = drift_gain(noise.mean, steps) * run.round_off * square(steps) / 2;

  // The sum of squares that a unit of exposure adds to a trace, and what round-off adds anyway.
  const auto by_exposure = [&](std::size_t i, double gain) {
    const double fresh = noise.fresh.empty() ? 0 : noise.fresh[i];
    return gain * noise.level[i] + fresh_gain * fresh +
           short_gain * noise.shortest_wave.squared_rate[i];
  };
  const auto by_round_off = [&](std::size_t i) { return mean_gain * noise.mean.squared_rate[i]; };
  // What was recorded includes the noise, which may be all of it.
  std::vector<double> signal(squares.size());
  for (std::size_t i = 0; i < signal.size(); ++i) {
    const double heard = std::sqrt(by_exposure(i, gain_of_sum) * run.exposure);
    signal[i] = square(std::max(std::sqrt(squares[i]) - heard, 0.0));
  }

  double least = HUGE_VAL;
  const auto allow = [&](double error, double for_each_unit) {
    if (for_each_unit > 0) least = std::min(least, error > 0 ? error / for_each_unit : 0);
  };
  const auto faintest = faintest_traces(signal, units);
  double all_errors = 0;
  double all_for_each_unit = 0;
  for (std::size_t i = 0; i < signal.size(); ++i) {
    // A trace that is surely fainter than that has no limit of its own.
    const double heard = by_exposure(i, gain_of_one) * run.exposure + by_round_off(i);
    if (!(square(std::sqrt(squares[i]) + std::sqrt(heard)) < faintest[i] / 2)) {
      allow(square(kEachTrace * tolerance) * std::max(signal[i], faintest[i]) - by_round_off(i),
            by_exposure(i, gain_of_one));
    }
    all_errors += square(kAllTraces * tolerance) * signal[i] - by_round_off(i);
    all_for_each_unit += by_exposure(i, gain_of_sum);
  }
  allow(all_errors, all_for_each_unit);
  return least;
}

}  // namespace sbx::run
