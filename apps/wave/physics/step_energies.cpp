#include "physics/step_energies.hpp"

#include <algorithm>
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
    if (count != n || !balance.energy) return true;
    estimates.push_back(*balance.energy + input_since);
    input_since += balance.net_input;
  }
  team_.sum_each(estimates);
  // Six values with a deviation of half a tolerance come so close once in 1,000 times.
  constexpr double kMostScatter = 0.2;
  const auto [least, most] = std::ranges::minmax(estimates);
  peak_ = steps_done > std::exchange(last_row_, steps_done) ? std::max(peak_, least) : least;
  const bool is_quiet = most - least <= kMostScatter * settings_.options.tolerance * peak_;
  return team_.max(team_.is_root() && !is_quiet ? 1 : 0) > 0;
}

}  // namespace wave
