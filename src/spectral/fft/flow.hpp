// The order in which a rank works on the rounds of its stages.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <vector>

#include "spectral/fft/leg.hpp"

namespace sbx::spectral::fft {

using Work = std::function<void(std::int64_t round)>;

template <class R>
struct Step {
  Legs<R>* arrivals;  ///< Of what it works on. Null: the step before has left that in place.
  Work work;
};

/// Takes each round through the steps, while the links carry other rounds. Early steps go first, as
/// they feed the links, and later ones fill the waits. A rank only ever waits for the first step
/// that it has not finished, so it has then sent all of that leg itself.
template <class R>
void flow(const std::vector<Step<R>>& steps, std::int64_t rounds) {
  std::vector<std::int64_t> done(steps.size());
  const auto ready = [&](std::size_t step) {
    const auto* arrivals = steps[step].arrivals;
    return (step == 0 || done[step] < done[step - 1]) &&
           (arrivals == nullptr || arrivals->arrived(done[step]));
  };
  for (std::size_t first = 0; first < steps.size();) {
    auto step = first;
    while (step < steps.size() && !ready(step)) ++step;
    if (step == steps.size()) {
      step = first;
      steps[step].arrivals->wait_for(done[step]);
    }
    steps[step].work(done[step]++);
    if (done[first] == rounds) ++first;
  }
}

}  // namespace sbx::spectral::fft
