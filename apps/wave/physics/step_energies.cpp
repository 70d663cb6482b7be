#include "physics/step_energies.hpp"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

namespace wave {

bool StepEnergies::is_noisy(std::int64_t steps_done) {
  if (!settings_.exchanges_may_lose() || team_.size() == 1) return false;
  std::vector<double> estimates;
  double input_since = 0;
  for (auto n = steps_done; n > steps_done - kSteps; --n) {
    if (n <= 0) return true;
    const auto& [count, balance] = latest_.at(n % kSteps);
    // After a restore on more ranks, only the root is sure to have a share of the stored steps.
    const Balance own =
        count == n && balance.energy ? balance : Balance{team_.is_root() ? std::nan("") : 0};
    estimates.push_back(own.energy.value() + input_since);
    input_since += own.net_input;
  }
  team_.sum_each(estimates);
  if (std::ranges::any_of(estimates, [](double one) { return std::isnan(one); })) return true;
  // Six values with a deviation of half a tolerance come so close once in 1,000 times.
  constexpr double kMostScatter = 0.2;
  const auto [least, most] = std::ranges::minmax(estimates);
  peak_ = steps_done > std::exchange(last_row_, steps_done) ? std::max(peak_, least) : least;
  const bool is_quiet = most - least <= kMostScatter * settings_.options.tolerance * peak_;
  return team_.max(team_.is_root() && !is_quiet ? 1 : 0) > 0;
}

auto StepEnergies::shares() const -> Shares {
  Shares shares;
  for (const auto& [count, balance] : latest_) {
    if (balance.energy) shares.emplace_back(count, *balance.energy, balance.net_input);
  }
  return shares;
}

void StepEnergies::add(const Shares& shares) {
  for (const auto& [steps_done, energy, net_input] : shares) {
    const auto& [count, balance] = latest_.at(steps_done % kSteps);
    const Balance own = count == steps_done ? balance : Balance{};
    note(steps_done, {own.energy.value_or(0) + energy, own.net_input + net_input});
  }
}

}  // namespace wave
