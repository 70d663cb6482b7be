#include "verify/traces/gains.hpp"

#include <algorithm>
#include <cmath>
#include <cstdint>

namespace sbx::run {
namespace {

using Numbers = std::vector<double>;

// Random signs give a single node's weight exactly. The first pattern has one sign everywhere, for
// a receiver that takes a mean.
std::vector<Numbers> gains_of(Trial& trial) {
  constexpr std::uint64_t kPatterns = 8;
  State& state = trial.state();
  std::vector<Numbers> gains(state.size(), Numbers(trial.sample().size()));
  state.for_each([&](auto /*values*/, std::size_t array) {
    for (std::uint64_t pattern = 0; pattern < kPatterns; ++pattern) {
      state.set_zero();
      Numbers sizes(state.size());
      sizes[array] = pattern > 0 ? 1 : 0;
      state.add_white(sizes, pattern);
      state.visit(array, [](auto values) {
        for (auto& value : values) value = value < 0 ? -1 : 1;
      });
      std::ranges::transform(gains[array], trial.sample(), gains[array].begin(),
                             [](double most, double now) { return std::max(most, std::abs(now)); });
    }
  });
  return gains;
}

}  // namespace

Gains measure_gains(Trial& trial, std::span<const double> sizes) {
  const Subject& subject = trial.subject();
  Gains gains{gains_of(trial), Numbers(count_receivers(subject))};
  for (std::size_t ear = 0; const auto receiver : subject.solver->traces.receivers) {
    double& unit = gains.units[receiver];
    for (std::size_t array = 0; array < sizes.size(); ++array)
      unit = std::hypot(unit, sizes[array] * gains.by_array[array][ear]);
    ++ear;
  }
  subject.comm->start_all_reduce(std::span(gains.units), MPI_SUM).wait();
  return gains;
}

}  // namespace sbx::run
