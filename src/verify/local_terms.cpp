#include "verify/local_terms.hpp"

#include <algorithm>
#include <cmath>
#include <vector>

#include "base/square.hpp"

namespace sbx::run {

double amplitude_in_energy(const LocalSteps& steps) {
  double amplitude = 0;
  for (std::size_t array = 0; const double largest : steps.trial().state().largest()) {
    if (steps.has_energy(array)) amplitude = std::max(amplitude, largest / steps.sizes()[array]);
    ++array;
  }
  return amplitude;
}

// A solver may reset a mode that has no energy, such as a mean. That stands out nowhere.
bool has_local_term(const LocalSteps& steps, double limit,
                    const std::function<void(double factor)>& take) {
  constexpr double kStandsOut = 8;
  constexpr double kNearly = 0.999293;
  Trial& trial = steps.trial();
  State& state = trial.state();
  std::vector<double> terms = state.largest();
  const auto keep_if = [&](const auto& is_term) {
    for (std::size_t array = 0; array < terms.size(); ++array)
      terms[array] = terms[array] > 0 && is_term(array) ? terms[array] : 0;
    return std::ranges::max(terms) > 0;
  };
  if (!keep_if([&](std::size_t array) {
        return steps.has_energy(array) && terms[array] > limit * steps.sizes()[array];
      })) {
    return false;
  }

  std::vector<double> shares(terms.size());
  state.for_each([&](auto values, std::size_t array) {
    if (terms[array] == 0) return;
    for (const double value : values) shares[array] += base::square(value / terms[array]);
    shares[array] /= static_cast<double>(volume(state[array].grid));
  });
  const comm::Communicator& comm = *trial.subject().comm;
  comm.start_all_reduce(std::span(shares), MPI_SUM).wait();
  comm.broadcast(shares, 0);  // The ranks' sums may differ in their last digits.
  if (!keep_if([&](std::size_t array) { return kStandsOut * std::sqrt(shares[array]) < 1; }))
    return false;

  const StateCopy first = trial.copy_state();
  take(kNearly);
  first.add_to_state(-1);
  const std::vector<double> scatter = state.largest();
  first.put_back();
  return keep_if([&](std::size_t array) { return terms[array] > kStandsOut * scatter[array]; });
}

}  // namespace sbx::run
