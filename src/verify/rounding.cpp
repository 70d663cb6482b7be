#include "verify/rounding.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <numeric>

#include "record/allotment.hpp"
#include "record/nodes.hpp"

namespace sbx::run {
namespace {

using Kind = checkpoint::MeasuredArray::Kind;

/// Values differ by round-off, or by a source that the probe drowns, up to this share of the
/// largest.
constexpr double kRoundOff = 2e-6;
/// An error in a memory shows late, and so raises the price of all noise. It gets less, for a bit.
constexpr double kShareOfMemory = 0.25;

double size_of_cost(std::span<const double> costs, std::size_t array) {
  return array < costs.size() ? std::abs(costs[array]) : 0;
}

/// Calls `work(value)` for about half of the nodes, which are the same in every array.
template <class T, class Work>
void for_half_of_the_nodes(std::span<T> values, const Part& part, bool half, const Work& work) {
  // Staggered grids may differ in size, so a node goes by its indices.
  Part wide = part;
  wide.grid = {1 << 21, 1 << 21, 1 << 21};
  for_each_node(values, wide, 0, [&](T& value, std::uint64_t bits, std::int64_t /*node*/) {
    if ((bits >> 63 != 0) == half) work(value);
  });
}

/// Calls `work(other, place)` wherever another array equals this one, and this one is not 0.
void for_each_tie(State& state, const Findings& findings, std::size_t array,
                  std::span<const double> largest, const auto& work) {
  const Part& part = state[array];
  const double zero = kRoundOff * largest[array];
  state.visit(array, [&](auto values) {
    state.for_each([&](auto others, std::size_t other) {
      if (other == array || state[other].grid != part.grid || state[other].box != part.box ||
          state[other].indices || findings.outputs[other] != 0)
        return;
      const double near = kRoundOff * std::min(largest[array], largest[other]);
      for (std::int64_t i = 0; i < std::ssize(values); ++i) {
        if (std::abs(values[i] - others[i]) <= near && std::abs(values[i]) > zero) work(other, i);
      }
    });
  });
}

}  // namespace

bool fit_the_norms(const Subject& subject, std::span<const double> costs) {
  const auto& arrays = subject.checkpointer->measured_arrays();
  if (costs.size() > subject.state->size()) return false;
  for (std::size_t array = 0; array < costs.size(); ++array) {
    const auto found = arrays.find((*subject.state)[array].item);
    const bool is_automatic = found != arrays.end() && found->second.kind == Kind::automatic;
    if (costs[array] != 0 && is_automatic != (costs[array] > 0)) return false;
  }
  return true;
}

bool is_applied(const Subject& subject, std::span<const double> costs) {
  const auto& arrays = subject.checkpointer->measured_arrays();
  for (std::size_t array = 0; array < subject.state->size(); ++array) {
    const auto found = arrays.find((*subject.state)[array].item);
    if (found != arrays.end() && found->second.cost != size_of_cost(costs, array)) return false;
  }
  return true;
}

MeasuredRounding::MeasuredRounding(Trial& trial, const Identity& identity, const Findings& findings)
    : trial_(&trial),
      identity_(&identity),
      findings_(&findings),
      arrays_(&trial.subject().checkpointer->measured_arrays()) {}

checkpoint::MeasuredArray* MeasuredRounding::find(std::size_t array) const {
  const Part& part = trial_->state()[array];
  const auto found = arrays_->find(part.item);
  return found == arrays_->end() || part.constant ? nullptr : &found->second;
}

double MeasuredRounding::probe_energy() const {
  return std::reduce(findings_->shares.begin(), findings_->shares.end());
}

bool MeasuredRounding::has_automatic_arrays() const {
  return std::ranges::any_of(*arrays_,
                             [](const auto& one) { return one.second.kind == Kind::automatic; });
}

std::vector<double> MeasuredRounding::costs_of_weights() const {
  std::vector<double> costs(trial_->state().size());
  for (std::size_t array = 0; array < costs.size(); ++array) {
    if (const auto* own = find(array); own != nullptr && own->kind != Kind::automatic)
      costs[array] = -1;
  }
  return costs;
}

std::vector<double> MeasuredRounding::measure_costs(double unit) {
  find_pins();
  auto costs = costs_of_weights();
  for (std::size_t array = 0; array < costs.size(); ++array) {
    const auto* own = find(array);
    if (own == nullptr || own->kind != Kind::automatic || own->share == 0) continue;
    // A probe is uniform within its size.
    const double of_probe = 3 * findings_->shares[array] / std::pow(identity_->sizes[array], 2);
    const double cost = (own->has_energy ? of_probe : cost_of_memory(array)) / unit;
    costs[array] = std::isnormal(cost) ? cost : 0;
  }
  return costs;
}

void MeasuredRounding::apply(std::span<const double> costs) {
  if (std::ranges::any_of(costs, [](double cost) { return cost != 0; })) find_pins();
  for (std::size_t array = 0; array < trial_->state().size(); ++array) {
    if (auto* own = find(array)) own->cost = size_of_cost(costs, array);
  }
}

// A stress in a vacuum has no energy, nor has a shear in water. But no step removes it, so it is a
// force for ever. Such values are those that the steps leave at 0, or equal to another array's.
void MeasuredRounding::find_pins() {
  State& state = trial_->state();
  if (std::ranges::any_of(*arrays_, [](const auto& one) { return one.second.pins.has_value(); }))
    return;
  load_reachable_state();
  const std::vector<double> largest = state.largest();
  std::vector<double> free(state.size());
  for (std::size_t array = 0; array < state.size(); ++array) {
    auto* own = find(array);
    if (own == nullptr) continue;
    find_ties(array, largest);
    const auto tied = own->ties ? own->ties->places.count() : 0;
    const auto pinned = own->pins.emplace(pins_of(array, largest)).count() - tied;
    free[array] = static_cast<double>(volume(state[array].box.extent) - pinned);
  }
  trial_->subject().comm->start_all_reduce(std::span(free), MPI_SUM).wait();

  const double most_free = std::max(std::ranges::max(free), 1.0);
  for (std::size_t array = 0; array < state.size(); ++array) {
    auto* own = find(array);
    if (own == nullptr) continue;
    own->has_energy = findings_->shares[array] > 0;
    if (own->kind == Kind::automatic) {
      own->share = free[array] / most_free * (own->has_energy ? 1 : kShareOfMemory);
    } else if (free[array] == 0) {
      // No node hears another, as in a spectrum. So the weights are all that is known.
      own->pins.emplace(volume(state[array].box.extent));
    }
  }
}

// What a node gets from other nodes has passed through its own coefficients. So noise goes into
// half of the nodes, and only what a step makes of it in the other half is kept.
void MeasuredRounding::load_reachable_state(std::uint64_t seed) {
  constexpr int kStepsToFill = 2;
  constexpr double kNoiseShare = 0.01;
  State& state = trial_->state();
  const auto clear_half = [&](bool half) {
    state.for_each([&](auto values, std::size_t array) {
      if (findings_->shares[array] == 0) return void(std::ranges::fill(values, 0));
      for_half_of_the_nodes(values, state[array], half, [](auto& value) { value = 0; });
    });
  };
  trial_->load_rest();
  trial_->add_probe(identity_->sizes, findings_->amplitude, seed);
  clear_half(false);
  trial_->rough_step(identity_->typical_step, kCoarseShare);
  clear_half(true);
  // Real steps reach whatever their noise does too.
  Allotment allotment(trial_->exchanger(), findings_->costs);
  allotment.inject(findings_->amplitude * std::sqrt(kNoiseShare * probe_energy()));
  for (int step = 0; step < kStepsToFill; ++step)
    trial_->rough_step(identity_->typical_step, kCoarseShare);
  allotment.inject(0);
}

codec::Pins MeasuredRounding::pins_of(std::size_t array, std::span<const double> largest) const {
  State& state = trial_->state();
  codec::Pins pins(volume(state[array].box.extent));
  state.visit(array, [&](auto values) {
    for (std::int64_t i = 0; i < std::ssize(values); ++i) {
      if (!(std::abs(values[i]) > kRoundOff * largest[array])) pins.add(i);
    }
  });
  for_each_tie(state, *findings_, array, largest,
               [&](std::size_t, std::int64_t place) { pins.add(place); });
  return pins;
}

// A group's places are those where just its fields are equal, as the normal stresses are in a sea.
void MeasuredRounding::find_ties(std::size_t leader, std::span<const double> largest) {
  constexpr double kLeastShare = 1.0 / 256;
  State& state = trial_->state();
  const auto is_free = [this](std::size_t array) {
    const auto* own = find(array);
    return own != nullptr && own->kind == Kind::automatic && !own->ties;
  };
  if (!is_free(leader)) return;
  std::vector<double> counts(state.size());
  for_each_tie(state, *findings_, leader, largest,
               [&](std::size_t other, std::int64_t) { ++counts[other]; });
  trial_->subject().comm->start_all_reduce(std::span(counts), MPI_SUM).wait();
  const double least = kLeastShare * static_cast<double>(volume(state[leader].grid));
  std::vector<std::size_t> group{leader};
  for (std::size_t other = 0; other < state.size(); ++other) {
    const bool is_alike =
        is_free(other) && state[other].array.index() == state[leader].array.index();
    if (counts[other] >= least && is_alike) group.push_back(other);
  }
  const auto fields = static_cast<int>(group.size());
  if (fields == 1 || fields > INT8_MAX) return;
  // Each follower adds 1, and any other field spoils the place.
  std::vector<std::int8_t> followers(volume(state[leader].box.extent));
  for_each_tie(state, *findings_, leader, largest, [&](std::size_t other, std::int64_t place) {
    std::int8_t& count = followers[place];
    count = static_cast<std::int8_t>(count >= 0 && std::ranges::count(group, other) > 0 ? count + 1
                                                                                        : -1);
  });
  codec::Pins places(std::ssize(followers));
  for (std::int64_t i = 0; i < std::ssize(followers); ++i) {
    if (followers[i] == fields - 1) places.add(i);
  }
  for (const std::size_t array : group) find(array)->ties = {state[leader].item, fields, places};
}

// White noise in a vacuum's stress or a C-PML's memory would be a lasting force that no run has. So
// a pinned 0 gets none, and each value of an array with no energy gets the share that others do.
void MeasuredRounding::add_round_off(double amplitude, std::uint64_t seed) const {
  State& state = trial_->state();
  const auto& shares = findings_->shares;
  const bool has_memory = std::ranges::count(shares, 0) > 0;
  double squares = 0;
  double count = 0;
  state.for_each([&](auto values, std::size_t array) {
    if (!has_memory || shares[array] == 0) return;
    const double unit = 1 / (amplitude * identity_->sizes[array]);
    for (const double value : values) squares += (unit * value) * (unit * value);
    count += static_cast<double>(values.size());
  });
  const double share = squares > 0 ? std::sqrt(count / squares) : 0;
  state.for_each([&]<class T>(std::span<T> values, std::size_t array) {
    const auto* own = find(array);
    const codec::Pins* pins = own != nullptr && own->pins ? &*own->pins : nullptr;
    const double size = amplitude * identity_->sizes[array];
    const bool is_memory = shares[array] == 0;
    for_each_node(values, state[array], (seed << 32) + array, [=](T& value, auto bits, auto) {
      if (value == 0 && pins != nullptr && pins->has(&value - values.data())) return;
      const double unit = 0x1p-63 * (is_memory ? share * value : size);
      value = static_cast<T>(value + unit * static_cast<double>(static_cast<std::int64_t>(bits)));
    });
  });
}

// Such an array may hold a large value that stands still, of which the noise has none. Two runs
// round it apart by less than the type's epsilon, for a noise that is uniform within that.
void MeasuredRounding::add_real_round_off(std::int64_t steps, double scale,
                                          std::uint64_t seed) const {
  State& state = trial_->state();
  for (std::size_t array = 0; array < state.size(); ++array) {
    if (findings_->shares[array] != 0 || state[array].constant) continue;
    std::vector<std::byte> noise;
    state.visit(array, [&](auto values) {
      noise.assign(std::as_bytes(values).begin(), std::as_bytes(values).end());
    });
    trial_->real_state().put_back(array);
    state.visit(array, [&]<class T>(std::span<T> values) {
      const double unit = 0x1p-63 * scale * std::numeric_limits<T>::epsilon() *
                          std::sqrt(static_cast<double>(steps) / 2);
      const auto* before = reinterpret_cast<const T*>(noise.data());
      for_each_node(values, state[array], ~((seed << 32) + array), [=](T& value, auto bits, auto) {
        const double error = unit * value * static_cast<double>(static_cast<std::int64_t>(bits));
        value = static_cast<T>(before[&value - values.data()] + (std::isfinite(error) ? error : 0));
      });
    });
  }
}

void MeasuredRounding::tie_state() const {
  State& state = trial_->state();
  state.for_each([&](auto leaders, std::size_t leader) {
    for (std::size_t array = 0; array < state.size(); ++array) {
      const auto* own = find(array);
      if (array == leader || own == nullptr || !own->ties ||
          own->ties->leader != state[leader].item)
        continue;
      state.visit(array, [&]<class T>(std::span<T> values) {
        own->ties->places.for_each([&](std::int64_t i) { values[i] = static_cast<T>(leaders[i]); });
      });
    }
  });
}

// One step shows what an error gives to the other arrays, and the share b of it that each node
// keeps. If all later steps' gifts were to add up, they would be 1 / (1 - b) times the first.
double MeasuredRounding::cost_of_memory(std::size_t array) {
  // The nodes that keep it longest may also give the most.
  constexpr double kMargin = 2;
  // Under this share of the probe's energy, nothing but a source has come.
  constexpr double kLeastGift = 1e-12;
  if (findings_->outputs[array] != 0) return 0;
  State& state = trial_->state();
  const codec::Pins& pins = find(array)->pins.value();
  const auto& ties = find(array)->ties;
  const double size = findings_->amplitude * identity_->sizes[array];
  const auto for_free_nodes = [&](const auto& work) {
    state.visit(array, [&]<class T>(std::span<T> values) {
      for_each_node(values, state[array], 1, [&](T& value, std::uint64_t bits, auto /*node*/) {
        const auto place = &value - values.data();
        if (!pins.has(place) || (ties && ties->places.has(place)))
          work(value, static_cast<T>(bits >> 63 ? size : -size));
      });
    });
  };
  trial_->load_rest();
  for_free_nodes([](auto& value, auto error) { value = error; });
  trial_->rough_step(identity_->typical_step, kCoarseShare);

  const auto steps = static_cast<double>(trial_->subject().budget_steps);
  std::array<double, 2> sums{};  // Of the nodes, and of the squares of their lifetimes in steps.
  for_free_nodes([&](double value, double error) {
    sums[0] += 1;
    sums[1] += std::pow(std::fmax(1 - std::abs(value / error), 1 / steps), -2);
  });
  trial_->subject().comm->start_all_reduce(std::span<double>(sums), MPI_SUM).wait();
  const double gift = trial_->rough_energy(findings_->amplitude, kCoarseShare);
  if (!(gift > kLeastGift * probe_energy())) return 0;
  return kMargin * gift / std::pow(identity_->sizes[array], 2) * sums[1] / sums[0];
}

}  // namespace sbx::run
