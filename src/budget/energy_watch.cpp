#include "budget/energy_watch.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace sbx::budget {
namespace {

/// A sum in `float` over a large grid is off by up to this share.
constexpr double kSumError = 1e-5;
/// In units of round-off: what a step that passes for conservative may gain or lose.
constexpr double kMostDrift = 32;
constexpr double kDeviations = 6;
/// A spread under this cannot be told from it with a few draws.
constexpr double kLeastSpread = 0.02;
/// An energy that the scheme does not quite conserve wobbles by less than this factor.
constexpr double kMostWobble = 2;
constexpr std::int64_t kStepsToSettle = 32;

}  // namespace

// An error e changes the energy by E(e) + 2 <u, e>. The second term is near its bound only where
// few modes carry the error.
double EnergyWatch::slack(double energy, std::int64_t steps, double error_energy,
                          double alignment) const {
  const double drift = kMostDrift * expected_.precision * static_cast<double>(steps);
  return 2 * error_energy + (kSumError + drift) * energy +
         2 * alignment * std::sqrt(error_energy) * std::sqrt(energy);
}

// A source that has just begun has few modes, whatever the noise has later.
bool EnergyWatch::balances(const Reading& before, const Reading& now, double error_energy) {
  const double input = now.net_input.value_or(0);
  const double change = now.energy - before.energy - input;
  imbalance_ += change;
  turnover_ = std::max({turnover_, before.energy, now.energy, std::abs(input)});
  balanced_steps_ += now.step - before.step;
  return std::abs(change) <= slack(turnover_, now.step - before.step, error_energy, 1) &&
         std::abs(imbalance_) <= slack(turnover_, balanced_steps_, error_energy, 1);
}

auto EnergyWatch::compare(const Reading& before, const Reading& now, double error_energy) const
    -> Surprise {
  const double alignment = std::min(kDeviations * std::max(expected_.spread, kLeastSpread), 1.0);
  const double room = slack(before.energy, now.step - before.step, error_energy, alignment);
  const double wobble = watching_ && !expected_.conserves ? kMostWobble : 1;
  if (!(now.energy <= wobble * before.energy + room)) return Surprise::rise;
  return expected_.conserves && now.energy < before.energy - room ? Surprise::fall : Surprise::none;
}

auto EnergyWatch::note(const Reading& now, double error_energy) -> Surprise {
  const auto [step, energy, net_input] = now;
  const Reading last = std::exchange(last_, now);
  if (net_input) {
    settled_ = now;
    calm_since_ = step;
    watching_ = false;
    // Exact steps have no error to show, and may be so faint that their type underflows.
    const bool judged = error_energy > 0 && last.energy > 0;
    return judged && !balances(last, now, error_energy) ? Surprise::imbalance : Surprise::none;
  }
  Surprise surprise = Surprise::none;
  if (last.energy > 0) surprise = compare(settled_, now, error_energy);
  if (last.energy > 0 && expected_.conserves && surprise == Surprise::none) {
    surprise = compare(last, now, error_energy);
  }
  if (!(last.energy > 0) || surprise != Surprise::none) {
    const bool was_watching = watching_;
    watching_ = watching_ && surprise == Surprise::none;
    settled_ = now;
    calm_since_ = step;
    if (surprise == Surprise::none) last_calm_step_ = step;
    return was_watching ? surprise : Surprise::none;
  }

  last_calm_step_ = step;
  if (watching_ && !expected_.conserves && energy < settled_.energy) settled_ = now;
  // Sources that go on feeding a box also leave pauses, but none as long as the time before.
  const auto patience =
      expected_.conserves ? kStepsToSettle : std::max(calm_since_, kStepsToSettle);
  watching_ = watching_ || step - calm_since_ >= patience;
  return Surprise::none;
}

}  // namespace sbx::budget
