#include "budget/fading.hpp"

#include <algorithm>
#include <cmath>

namespace sbx::budget {
namespace {

/// Noise that fills a box leaves it at the rate of one mean free path. From the middle of a cube,
/// the longest path to a wall is this many.
constexpr double kLongestPath = 1.3;
/// A source in a corner loses 7/8 at once. The rest may stay level, and then leave all of a sudden.
constexpr double kTrustedShare = 0.1;
/// A decline may get this much steeper.
constexpr double kSteeper = 2;
/// A pause between sources stands for the longest, if it lasts this share of it.
constexpr double kLikePause = 0.8;
/// For a later pause that is longer, or follows a source nearer to a wall.
constexpr double kPauseMargin = 0.25;

}  // namespace

Fading forecast(const Losses& losses, std::int64_t steps, double floor) {
  const auto all_steps = static_cast<double>(std::max<std::int64_t>(steps, 1));
  // Where waves are lost alike everywhere, old noise fades as the field does.
  if (!(losses.wall_rate > 0)) return {floor, 1, all_steps, all_steps, steps, losses.quiet_steps};

  // Each mode leaves at its own rate, and some hardly at all. With rates spread exponentially,
  // 1 / (1 + rate t) of the noise is left after t steps.
  const double rate = losses.wall_rate;
  // The fastest fall is from that middle: 3 dB at 0.7 of the longest path, and 20 dB at 0.9.
  const double paths = std::min(rate * static_cast<double>(losses.quiet_steps) / kLongestPath, 1.0);
  return {floor,
          std::pow(floor, std::pow(paths, 4)),
          std::log1p(rate * all_steps) / rate,
          std::min(1 / rate, all_steps),
          steps,
          losses.quiet_steps};
}

void Decline::note(std::int64_t step, double energy) {
  if (step > latest_.step) previous_ = latest_;
  latest_ = {step, energy};
  if (energy < previous_.energy) return;
  if (const auto steps = previous_.step - crest_.step; steps > pause_.step) {
    const double left = previous_.energy / crest_.energy;
    pause_ = {steps, kPauseMargin * std::pow(left, kSteeper) * crest_.energy};
  }
  crest_ = latest_;
}

double Decline::lowest(std::int64_t last_step, std::int64_t quiet_steps) const {
  const bool like =
      static_cast<double>(pause_.step) >= kLikePause * static_cast<double>(quiet_steps);
  return std::max(like ? pause_.energy : 0, extrapolated(last_step));
}

double Decline::extrapolated(std::int64_t last_step) const {
  const auto [step, energy] = latest_;
  if (!(energy > 0 && energy < kTrustedShare * crest_.energy) || step >= last_step) return 0;
  const auto rate_since = [this](const Reading& then) {
    return std::log(then.energy / latest_.energy) / static_cast<double>(latest_.step - then.step);
  };
  const double rate = kSteeper * std::max(rate_since(crest_), rate_since(previous_));
  return energy * std::exp(-rate * static_cast<double>(last_step - step));
}

}  // namespace sbx::budget
