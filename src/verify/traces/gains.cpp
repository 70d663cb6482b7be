#include "verify/traces/gains.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <numbers>
#include <numeric>

#include "record/nodes.hpp"
#include "verify/step_checks.hpp"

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

/// From this rank's receivers to those of all.
Numbers of_all(const Subject& subject, const Numbers& own) {
  Numbers all(count_receivers(subject));
  for (std::size_t ear = 0; const auto receiver : subject.solver->traces.receivers)
    all[receiver] = own[ear++];
  subject.comm->start_all_reduce(std::span(all), MPI_SUM).wait();
  return all;
}

/// Whether all read one array, and none takes a derivative. Their gains are then their units. An
/// array with all of the energy, or none, may hold a pressure and a velocity side by side.
bool measure_one_thing(Trial& trial, const std::vector<Numbers>& gains, const Numbers& shares) {
  if (std::ssize(shares) - std::ranges::count(shares, 0) <= 1) return false;
  constexpr double kLeastMean = 1e-3;
  trial.state().for_each([](auto values, std::size_t /*array*/) { std::ranges::fill(values, 1); });
  const Numbers means = trial.sample();
  std::vector<int> things(gains.size());
  for (std::size_t array = 0; array < gains.size(); ++array) {
    for (std::size_t ear = 0; const double gain : gains[array]) {
      const bool is_derivative = std::abs(means[ear++]) < kLeastMean * gain;
      if (gain > 0)
        things[array] = std::max(things[array], is_derivative || shares[array] == 0 ? 2 : 1);
    }
  }
  trial.subject().comm->start_all_reduce(std::span(things), MPI_MAX).wait();
  return std::reduce(things.begin(), things.end()) <= 1;
}

struct Wave {
  double radians_a_node = 0;
  std::int64_t steps = 0;  ///< Enough for about a quarter of its period in a slow layer.
};

/// A real field's waves lie between these.
constexpr std::array kWaves{Wave{1.2, 12}, Wave{0.2, 48}};
/// For rough steps. A second derivative makes noise a hundred times louder beside the longer one.
constexpr double kShareOfAWave = 1e-3;

// It runs obliquely, so that each component of a vector has its part.
void load_wave(Trial& trial, std::span<const double> sizes, double amplitude, const Wave& wave,
               double phase) {
  constexpr std::array kDirection{0.67, 0.56, 0.49};
  constexpr std::int64_t kFewestNodes = 8;
  constexpr double kTurn = 2 * std::numbers::pi;
  State& state = trial.state();
  trial.load_rest();
  state.for_each([&]<class T>(std::span<T> values, std::size_t array) {
    const Index3& grid = state[array].grid;
    std::array<double, 3> k{};
    for (std::size_t axis = 0; axis < k.size(); ++axis) {
      const auto nodes = static_cast<double>(grid.at(axis));
      const bool is_thin = grid.at(axis) < std::min(kFewestNodes, std::ranges::max(grid));
      const double turns = std::round(wave.radians_a_node * kDirection.at(axis) * nodes / kTurn);
      k.at(axis) = kTurn * std::max(turns, is_thin ? 0.0 : 1.0) / nodes;
    }
    // Arrays in one phase could cancel, as two time levels do.
    const double own_phase = phase + kTurn / std::numbers::phi * static_cast<double>(array);
    for_each_node(values, state[array], 0, [&](T& value, std::uint64_t /*bits*/, auto node) {
      const Index3 at{node / grid[2] / grid[1], node / grid[2] % grid[1], node % grid[2]};
      const double angle = std::inner_product(k.begin(), k.end(), at.begin(), own_phase);
      value = static_cast<T>(amplitude * sizes[array] * std::cos(angle));
    });
  });
}

// A receiver may read a source's force, of which no wave has any.
Numbers readings_of_sources(Trial& trial, const Identity& identity, const Findings& findings) {
  Numbers most(trial.subject().solver->traces.receivers.size());
  const auto read = [&] {
    Numbers largest = trial.state().largest();
    for (std::size_t array = 0; array < largest.size(); ++array) {
      if (findings.shares[array] == 0) largest[array] = 0;
    }
    const double amplitude = amplitude_reaching(largest, identity, findings);
    std::ranges::transform(most, trial.sample(), most.begin(), [=](double before, double now) {
      return amplitude > 0 ? std::fmax(before, std::abs(now) / amplitude) : before;
    });
  };
  trial.load_rest();
  trial.step(std::min(findings.loudest_step, trial.subject().last_step - 1));
  read();
  if (!findings.linear_in_sources) return most;
  trial.load_rest();
  trial.advance(Numbers(trial.sources(identity.typical_step).size(), 1));
  read();
  return most;
}

// The solver itself gives each array its size at each node: by the impedance there, and in arrays
// with no energy too. Two phases a quarter turn apart leave no receiver in a node.
Numbers units_of(const Wave& wave, Trial& trial, const Identity& identity, const Findings& findings,
                 const Numbers& of_sources) {
  Numbers units = of_sources;
  for (double& unit : units)
    unit *= findings.amplitude * std::sqrt(static_cast<double>(wave.steps));
  if (findings.linear_in_sources) trial.silence(identity.typical_step);
  for (const double phase : {0.0, std::numbers::pi / 2}) {
    load_wave(trial, identity.sizes, findings.amplitude, wave, phase);
    for (std::int64_t step = 0; step < wave.steps; ++step) {
      trial.rough_step(identity.typical_step, kShareOfAWave);
      // The first samples are of the sizes that were loaded.
      if (step < wave.steps / 4) continue;
      std::ranges::transform(units, trial.sample(), units.begin(),
                             [](double unit, double now) { return std::hypot(unit, now); });
    }
  }
  return of_all(trial.subject(), units);
}

}  // namespace

Gains measure_gains(Trial& trial, const Identity& identity, const Findings& findings,
                    std::span<const double> squares, const std::vector<Numbers>& known) {
  Gains gains{gains_of(trial)};
  Numbers own(trial.subject().solver->traces.receivers.size());
  for (std::size_t array = 0; array < identity.sizes.size(); ++array) {
    std::ranges::transform(own, gains.by_array[array], own.begin(), [&](double unit, double gain) {
      return std::hypot(unit, identity.sizes[array] * gain);
    });
  }
  gains.units.of_signs = of_all(trial.subject(), own);
  const auto has_all = [&](const Numbers& units) { return units.size() == squares.size(); };
  if (!known.empty() && std::ranges::all_of(known, has_all)) {
    gains.units.of_waves = known;
    return gains;
  }
  // Units only ever lower the floor that a trace has as it stands.
  const auto is_loud = [](double square, double floor) { return square >= 16 * floor; };
  if (trial.subject().comm->all(
          std::ranges::equal(squares, faintest_traces(squares, {}), is_loud)) ||
      measure_one_thing(trial, gains.by_array, findings.shares)) {
    return gains;
  }
  const Numbers of_sources = readings_of_sources(trial, identity, findings);
  for (const Wave& wave : kWaves)
    gains.units.of_waves.push_back(units_of(wave, trial, identity, findings, of_sources));
  return gains;
}

std::vector<double> sizes_with_energy(const Identity& identity, const Findings& findings) {
  Numbers sizes = identity.sizes;
  for (std::size_t array = 0; array < sizes.size(); ++array) {
    if (findings.shares[array] == 0) sizes[array] = 0;
  }
  return sizes;
}

bool may_hear_loud_places(Trial& trial, const Identity& identity, const Findings& findings,
                          const LoudPlaces& loud, double round_off, std::int64_t steps,
                          std::span<const double> squares, const Units& units) {
  constexpr std::uint64_t kDraws = 4;
  // For those draws' luck, and to leave the limits to the other errors.
  constexpr double kMargin = 32;
  if (loud.empty()) return false;
  const LoudPlaces around = loud.with_surroundings();
  const double unit = kMargin * static_cast<double>(steps) * round_off / kDraws /
                      std::reduce(findings.shares.begin(), findings.shares.end());
  Numbers own(trial.subject().solver->traces.receivers.size());
  for (std::uint64_t draw = 1; draw <= kDraws; ++draw) {
    trial.load_rest();
    around.add_noise(trial.state(), sizes_with_energy(identity, findings), 1, draw, false);
    std::ranges::transform(own, trial.sample(), own.begin(),
                           [=](double sum, double now) { return sum + unit * now * now; });
  }
  const Subject& subject = trial.subject();
  const Numbers errors = of_all(subject, own);
  return !subject.comm->all(bearable_share(squares, errors,
                                           std::reduce(errors.begin(), errors.end()),
                                           subject.tolerance, units) >= 1);
}

}  // namespace sbx::run
