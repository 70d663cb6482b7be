#include "verify/noise_checks.hpp"

#include <algorithm>
#include <cfloat>
#include <cmath>
#include <numeric>

#include "budget/ledger.hpp"
#include "record/allotment.hpp"
#include "verify/certificates.hpp"
#include "verify/local_steps.hpp"
#include "verify/pricer.hpp"
#include "verify/rounding.hpp"

namespace sbx::run {
namespace {

constexpr std::size_t kMostDraws = 12;
constexpr std::size_t kMostOrders = 8;
/// Where the arrays' norm is the solver's, a probe's error has no more energy than the codec
/// states, but for a rough reading.
constexpr double kMostUnitOfSameNorm = 1.005;
constexpr double kMarginOfSameNorm = 1.02;

double sum_of(std::span<const double> values) { return std::reduce(values.begin(), values.end()); }

/// An error's energy is a chi-squared sum over the modes that carry it, in a measurement as in the
/// run. It passes this factor of its mean with a chance under e^-8.
double luck_for(double spread) { return 1 + 4 * spread + 8 * spread * spread; }

bool has_wave_pair(State& state) {
  for (std::size_t array = 1; array < state.size(); ++array) {
    if (state[array].item == state[array - 1].item) return true;
  }
  return false;
}

/// From a probe's error energy over what the codec states. For a field that is the error itself.
/// For a wave pair it is a bound, which a real state may come nearer to than the probe does.
double price_of_rounding(double unit, bool has_pair) {
  constexpr double kNearPrice = 1.1;
  if (unit <= 0.5 || unit >= 1 + budget::kSlackShare) return 2 * unit;
  const bool is_same_norm =
      unit <= kMostUnitOfSameNorm && (has_pair || unit >= 1 / kMostUnitOfSameNorm);
  return is_same_norm ? std::max(unit * kMarginOfSameNorm, 1.0) : kNearPrice;
}

}  // namespace

std::vector<std::uint32_t> order_of(std::span<const exchange::Use> uses) {
  std::vector<std::uint32_t> plans;
  for (const auto& use : uses) plans.push_back(static_cast<std::uint32_t>(use.plan));
  return plans;
}

bool note_order(Findings& findings, std::span<const exchange::Use> uses) {
  auto plans = order_of(uses);
  if (findings.costs.empty() || std::ranges::count(findings.orders, plans) > 0) return false;
  findings.orders.push_back(std::move(plans));
  return true;
}

bool is_price_of_same_norm(double item_unit, double rise) {
  return item_unit >= rise && item_unit <= rise * kMostUnitOfSameNorm * kMarginOfSameNorm;
}

bool is_at_few_nodes(State& state, const Findings& findings) {
  constexpr double kFew = 64;
  const auto largest = state.largest();
  const Sketch sketch = state.sketch();
  for (std::size_t array = 0; array < largest.size(); ++array) {
    // On a small grid, any noise is at few.
    const double few = std::min(kFew, static_cast<double>(volume(state[array].grid)) / kFew);
    if (findings.shares[array] > 0 && sketch.norm(array) < std::sqrt(few) * largest[array])
      return true;
  }
  return false;
}

// Noise on a source's pattern is multiplied by its amplitude, so no one price holds for it. With no
// amplitude such a use does nothing, has no price, and so gets no noise.
void NoiseChecks::silence_typical_step() {
  if (findings_->linear_in_sources) trial_->silence(identity_->typical_step);
}

double NoiseChecks::probe_energy() const { return sum_of(findings_->shares); }

// The step is linear, so noise on a state at rest is what parts a lossy step from an exact one.
double NoiseChecks::read_prices() {
  if (findings_->costs.empty()) return 0;
  kick();
  let_errors_show();
  return trial_->rough_energy(findings_->amplitude, kCoarseShare) / probe_energy();
}

double NoiseChecks::read_kick() {
  if (findings_->costs.empty()) return 0;
  kick();
  return trial_->first_energy(findings_->amplitude, kCoarseShare) / probe_energy();
}

bool NoiseChecks::agree(double reading, double then) const {
  const double chance = 1 + budget::kSlackShare / 2 + 4 * findings_->spread;
  return reading <= then * chance && reading >= then / chance;
}

bool NoiseChecks::prices_hold() { return agree(read_prices(), findings_->price_reading); }

Gauges NoiseChecks::take_gauges() {
  if (!save_bits_) {
    // Chance decides a few of the pins, so the measured arrays are left out.
    MeasuredRounding(*trial_, *identity_, *findings_).apply({});
    trial_->load_rest();
    trial_->add_probe(identity_->sizes, 1);
    round_trip(DBL_MAX, true);
  }
  return {read_kick(), save_bits_.value()};
}

bool NoiseChecks::gauges_hold(const Gauges& then) {
  const Gauges now = take_gauges();
  return now.save_bits == then.save_bits &&
         (then.kick > 0 ? agree(now.kick, then.kick) : prices_hold());
}

void NoiseChecks::measure_exchanges() {
  auto& exchanger = trial_->exchanger();
  // The preload library needs some steps to learn the calls of a silent one.
  constexpr int kMostStepsToLearn = 8;
  const auto is_off_script = [&] {
    const auto now = exchanger.uses();
    return now.size() > 1 && now.back().plan == now.front().plan &&
           exchanger.scripted(now.back().plan);
  };
  trial_->run_through(identity_->typical_step);
  for (int step = 0; step < kMostStepsToLearn && is_off_script(); ++step)
    trial_->run_through(identity_->typical_step);
  const std::vector uses(exchanger.uses().begin(), exchanger.uses().end());
  // A shaped band takes a dozen steps' time to measure, and saves a tenth of the bytes at first,
  // and a twentieth for the second. It also spends some hundred steps' budget at once.
  const auto steps_a_use =
      trial_->subject().last_step / std::max<std::int64_t>(std::ssize(uses), 1);
  const bool shapes = trial_->subject().budget_steps >= 1000 && steps_a_use >= 120 &&
                      exchanger.compresses() && !findings_->cargo_varies;
  findings_->bands = shapes ? (steps_a_use >= 240 ? 2 : 1) : 0;
  Pricer pricer(*trial_, *identity_, *findings_, identity_->typical_step);
  pricer.look_for_iteration();
  for (const exchange::Use use : uses) {
    stage("cost", [&] {
      if (auto cost = pricer.cost(use, findings_->bands))
        findings_->costs.push_back(std::move(*cost));
    });
  }
  note_order(*findings_, uses);
  if (!findings_->costs.empty()) stage("luck", [this] { allow_for_luck(); });
  for (UseCost& cost : findings_->costs) allow_for_luck_in_shaping(cost);
}

// The costs come from rough steps, and the harms from a formula. This is the thing itself: one
// error and the two that cancel it.
double NoiseChecks::read_shaped_error(double roughness_of_energy, double roughness_of_steps) {
  Allotment allotment(trial_->exchanger(), findings_->costs);
  trial_->load_rest();
  for (const int lag : {0, 1, 2}) {
    // Each is aside, and so has the same noise.
    trial_->exchanger().aside([&] {
      allotment.inject_tap(findings_->amplitude * std::sqrt(probe_energy()), lag);
      trial_->rough_step(identity_->typical_step, roughness_of_steps);
    });
  }
  allotment.inject(0);
  return trial_->rough_energy(findings_->amplitude, roughness_of_energy) / probe_energy();
}

double NoiseChecks::most_reading() const {
  return 1 + 2 * budget::kSlackShare + 4 * findings_->spread;
}

// Shaping may leave nearly all the harm to one fast mode, which a single draw can all but miss.
void NoiseChecks::prove_shaping(double roughness_of_energy, double roughness_of_steps) {
  constexpr int kDraws = 4;
  auto& exchanger = trial_->exchanger();
  if (Allotment(exchanger, findings_->costs).least_harm() == 1) return;
  bool holds = true;
  exchanger.aside([&] {
    for (int draw = 0; draw < kDraws && holds; ++draw) {
      exchanger.end_step();  // The next step has new noise.
      holds = read_shaped_error(roughness_of_energy, roughness_of_steps) <= most_reading();
    }
  });
  if (holds) return;
  for (UseCost& cost : findings_->costs) {
    for (GroupCost& group : cost.groups) group = {group.sensitivity};
  }
}

bool NoiseChecks::prove_prices() {
  if (findings_->costs.empty()) return true;
  const double most = most_reading();
  // Calls that send only the state have nothing that rounding could spoil. It only adds noise, and
  // ten times as much of that shows whether it moves the energy.
  constexpr double kFineShare = kRoughShare / 10;
  const auto sends_only_the_state = [this](const LocalSteps::Step& call) {
    trial_->load_rest();
    const auto echo = LocalSteps(*trial_, *identity_, *findings_).locally(0, call);
    return trial_->subject().comm->all_reduce(echo.silent ? 1 : 0, MPI_MIN) == 1;
  };
  const auto read_again = [this](double roughness) {
    return trial_->rough_energy(findings_->amplitude, roughness) / probe_energy();
  };
  if (trial_->may_be_rough() &&
      sends_only_the_state([this] { trial_->step(identity_->typical_step); })) {
    bool is_rough = findings_->energy_is_dear && sends_only_the_state([this] { trial_->energy(); });
    double reading = read_shaped_error(is_rough ? kFineShare : 0, kFineShare);
    if (is_rough && !(std::abs(read_again(kRoughShare) - reading) <= kRoughShare * reading)) {
      is_rough = false;
      reading = read_again(0);
    }
    if (reading <= most) return prove_shaping(is_rough ? kFineShare : 0, kFineShare), true;
  }
  const double reading = read_shaped_error(0);
  if (!(reading <= most)) {
    if (trial_->may_be_rough()) return false;
    std::isfinite(reading) ? scale_costs(reading) : findings_->costs.clear();
  }
  prove_shaping(0, 0);
  return true;
}

// Arrays with no energy, as those of a CPML, may hold only a small part of what an error will do.
bool NoiseChecks::energy_counts_the_error() {
  State& state = trial_->state();
  bool sees_all = true;
  state.for_each([&](auto /*values*/, std::size_t array) {
    sees_all = sees_all && (findings_->shares[array] > 0 || findings_->outputs[array] != 0);
  });
  if (sees_all || findings_->costs.empty()) return true;
  kick();
  let_errors_show();
  const double counted = trial_->rough_energy(findings_->amplitude);
  state.for_each([&](auto values, std::size_t array) {
    if (findings_->shares[array] > 0) std::ranges::fill(values, 0);
  });
  trial_->rough_step(identity_->typical_step);
  if (trial_->rough_energy(findings_->amplitude) <= counted / 4) return true;
  // An array that follows from the others, as Newmark's acceleration does, holds nothing of its
  // own. A step has set it right again, so a whole energy cannot rise from here on.
  constexpr int kSteps = 8;
  constexpr double kMostRise = 1.02;
  double least = HUGE_VAL;
  for (int step = 0; step < kSteps; ++step) {
    const double energy = trial_->energy(findings_->amplitude);
    if (energy > kMostRise * least) return false;
    least = std::min(least, energy);
    trial_->step(identity_->typical_step);
  }
  return true;
}

// Shaping leaves the harm to fewer modes still.
void NoiseChecks::allow_for_luck_in_shaping(UseCost& cost) const {
  for (GroupCost& group : cost.groups) {
    group.harm *= luck_for(findings_->spread);
    if (group.harm >= 1) group = {group.sensitivity};
  }
}

// Finer bands share out the same total, so they keep the margins that it has been given.
void NoiseChecks::refine(std::uint32_t bands) {
  findings_->bands = bands;
  bool has_new_shaping = false;
  Pricer pricer(*trial_, *identity_, *findings_, identity_->typical_step);
  for (UseCost& cost : findings_->costs) {
    const auto& census = trial_->exchanger().census(cost.plan);
    const bool shaped = std::ranges::min(cost.groups, {}, &GroupCost::harm).harm < 1;
    auto finer = cost.groups.size() > 1 && shaped ? pricer.cost({cost.plan, cost.index}, bands)
                                                  : std::nullopt;
    if (!finer) continue;
    const double margin = mean_sensitivity(cost, census) / mean_sensitivity(*finer, census);
    for (GroupCost& group : finer->groups)
      group.sensitivity *= std::max(margin, luck_for(findings_->spread));
    allow_for_luck_in_shaping(*finer);
    cost = std::move(*finer);
    has_new_shaping = true;
  }
  if (has_new_shaping) prove_shaping(0, 0);
  findings_->price_reading = read_prices();
}

double NoiseChecks::cover_step(std::int64_t n) {
  auto& exchanger = trial_->exchanger();
  Pricer pricer(*trial_, *identity_, *findings_, n);
  std::vector<double> factors;
  trial_->silence({});
  for (const UseCost& cost : findings_->costs) {
    factors.push_back(luck_for(findings_->spread) * pricer.sensitivity({cost.plan, cost.index}) /
                      mean_sensitivity(cost, exchanger.census(cost.plan)));
  }
  silence_typical_step();
  if (factors.empty()) return 1;
  note_order(*findings_, exchanger.uses());
  if (findings_->orders.size() > kMostOrders && findings_->why_exact.empty()) {
    findings_->why_exact =
        "the steps use the plans in ever new orders. Give each kind of exchange a plan";
  }

  // Where a use has carried other data, shaped noise went to the wrong place and was missing from
  // the right one, so neither was cancelled.
  const bool moved = std::ranges::min(factors) < 0.5 || std::ranges::max(factors) > 2;
  double allowed = 0;
  double spent = 0;
  for (std::size_t use = 0; use < factors.size(); ++use) {
    UseCost& cost = findings_->costs[use];
    const auto& census = exchanger.census(cost.plan);
    const double factor = std::max(factors[use], 1.0);
    for (std::size_t index = 0; index < cost.groups.size(); ++index) {
      GroupCost& group = cost.groups[index];
      const double share = census.values * census.lossy_shares[index];
      const double unshaped =
          (1 + std::pow(group.first_tap, 2) + std::pow(group.second_tap, 2)) / group.harm;
      allowed += share;
      spent += share * (moved && group.harm < 1 ? (1 + factors[use]) * unshaped : factor);
      group.sensitivity *= factor;
      if (moved) group = {group.sensitivity};
    }
  }
  findings_->price_reading = read_prices();
  return spent / allowed;
}

/// Leaves one step's noise in the state. By the costs, it has the probe's energy.
void NoiseChecks::kick(Allotment::Shaped shaped) {
  Allotment allotment(trial_->exchanger(), findings_->costs);
  trial_->load_rest();
  allotment.inject(findings_->amplitude * std::sqrt(probe_energy()), shaped);
  trial_->rough_step(identity_->typical_step, kCoarseShare);
  allotment.inject(0);
}

// The noise of halos and edge modes has passed through each node's own coefficients. That of whole
// arrays need not have, so it goes to every block. Half of the energy is at the seams, since a halo
// has few nodes, and each has so much more. The sum is as faint as a kick, whose price allows for a
// rise.
void NoiseChecks::kick_everywhere(std::span<const Seam> seams, std::uint64_t seed) {
  constexpr double kShareAtSeams = 0.5;
  constexpr double kShareInBlocks = 0.25;
  const double amplitude = findings_->amplitude;
  const auto size_for = [&](double share) {
    const double energy = trial_->rough_energy(amplitude);
    return energy > 0 ? std::sqrt(share * probe_energy() / energy) : 0;
  };
  const auto add_noise_of_blocks = [&](double size) {
    Allotment allotment(trial_->exchanger(), findings_->costs);
    allotment.inject(size * amplitude * std::sqrt(probe_energy()));
    trial_->exchanger().spread_test_noise();
    trial_->rough_step(identity_->typical_step, kCoarseShare);
    trial_->exchanger().spread_test_noise(false);
    allotment.inject(0);
  };
  trial_->load_rest();
  add_noise_of_blocks(1);
  const double size_in_blocks = size_for(kShareInBlocks);

  MeasuredRounding(*trial_, *identity_, *findings_).load_reachable_state(~seed);
  gather_at_seams(trial_->state(), seams, kShareAtSeams / (1 - kShareInBlocks));
  trial_->state().scale(size_for(1 - kShareInBlocks));
  add_noise_of_blocks(size_in_blocks);
  let_errors_show();
  trial_->state().scale(size_for(findings_->price_reading > 0 ? findings_->price_reading : 1));
}

void NoiseChecks::load_priced_errors(bool restored, std::uint64_t seed,
                                     std::optional<std::span<const Seam>> seams) {
  const double price = findings_->item_unit;
  const double unit = price * findings_->report_unit;
  const auto checkpoint = restored && unit > 0 ? checkpoint_error(seed) : std::nullopt;
  if (unit > 0) trial_->subject().checkpointer->set_unit(unit);
  // Like the exchanges' noise, it is as much fainter as its price allows for a rise.
  const double share = checkpoint ? std::sqrt(std::min(findings_->item_unit / price, 1.0)) : 0;
  if (!findings_->costs.empty() || (seams && checkpoint)) {
    seams ? kick_everywhere(*seams, seed) : kick();
    if (!checkpoint) return;
    checkpoint->add_to_state(share);
    trial_->state().scale(std::sqrt(0.5));
  } else if (checkpoint) {
    trial_->state().scale(share);
  } else {
    // An exact start has no noise of its own to stand for what earlier starts left.
    trial_->load_rest();
    trial_->add_probe(identity_->sizes, findings_->amplitude, seed);
  }
}

void NoiseChecks::let_errors_show() {
  for (int step = 0; step < kStepsToShow; ++step)
    trial_->rough_step(identity_->typical_step, kCoarseShare);
}

void NoiseChecks::allow_for_luck() {
  constexpr double kCloseSpread = 0.0125;
  std::vector<double> draws;
  double mean = 1;
  double spread = 0;
  const auto count = [&] { return static_cast<double>(draws.size()); };
  // Few draws agree closely only if the modes are many.
  while (draws.size() < 3 || (draws.size() < kMostDraws && spread > kCloseSpread * (count() - 1))) {
    draws.push_back(read_kick());
    // The uses' own measurements add up to a draw too, unless one's noise changes what another's
    // does.
    if (draws.size() == 1 && std::abs(draws[0] - 1) < 2 * kCloseSpread) draws.push_back(1);
    mean = sum_of(draws) / count();
    double squares = 0;
    for (const double draw : draws) squares += std::pow(draw / mean - 1, 2);
    spread = std::sqrt(squares / std::max(count() - 1, 1.0));
  }
  if (!std::isfinite(spread)) return findings_->costs.clear();
  findings_->spread = spread = spread * (1 + 1 / std::sqrt(count() - 1));
  const double luck = (1 + 2 * spread / std::sqrt(count())) * luck_for(spread);
  scale_costs(mean * std::max(luck / (1 + budget::kSlackShare), 1.0));
}

void NoiseChecks::scale_costs(double factor) {
  for (UseCost& cost : findings_->costs) {
    for (GroupCost& group : cost.groups) group.sensitivity *= factor;
  }
}

double NoiseChecks::round_trip(double allowed, bool is_gauge) {
  const comm::Communicator& comm = *trial_->subject().comm;
  auto& checkpointer = *trial_->subject().checkpointer;
  checkpointer.set_unit(1);
  const double stated = checkpointer.round_trip(comm, allowed);
  if (!save_bits_ && is_gauge) {
    const auto own = Certificates::key_of(trial_->state().digest(), stated, comm.rank());
    save_bits_ = comm.all_reduce(own, MPI_BXOR);
  }
  return stated;
}

void NoiseChecks::apply_rounding_costs() {
  MeasuredRounding(*trial_, *identity_, *findings_).apply(findings_->rounding_costs);
}

// The measured costs are in the solver's unit, and weights may have another.
double NoiseChecks::measure_rounding_costs() {
  MeasuredRounding rounding(*trial_, *identity_, *findings_);
  auto& costs = findings_->rounding_costs;
  if (rounding.empty()) return 0;
  const auto stored = std::exchange(costs, rounding.costs_of_weights());
  const double unit = !rounding.has_automatic_arrays() ? 0
                      : checkpoint_error()             ? findings_->item_unit
                                                       : 1;
  findings_->item_unit = 0;
  if (!stored.empty()) costs = stored;
  if (stored.empty() && unit > 0) costs = rounding.measure_costs(unit);
  return unit;
}

double NoiseChecks::load_save_error(double allowed, std::uint64_t seed) {
  apply_rounding_costs();
  trial_->load_rest();
  trial_->add_probe(identity_->sizes, 1, seed);
  MeasuredRounding(*trial_, *identity_, *findings_).tie_state();
  const StateCopy probe = trial_->copy_state();
  const double stated = round_trip(allowed, findings_->rounding_costs.empty());
  probe.add_to_state(-1);
  return stated;
}

/// What a real save and restore do to the probe, scaled up to the probe's energy.
std::optional<StateCopy> NoiseChecks::checkpoint_error(std::uint64_t seed) {
  double allowed = DBL_MAX;
  double stated = 0;
  double energy = 0;
  // Where weights are far too low, a field's error is the whole field, and says nothing of their
  // unit. So the error is lowered until it is as faint as a real checkpoint's.
  for (std::size_t attempt = 0; attempt == 0 || energy > 1e-5 * probe_energy(); ++attempt) {
    if (attempt == kMostDraws) return {};
    stated = load_save_error(followed_.save_allowance = allowed, seed);
    energy = stated > 0 ? trial_->rough_energy() : 0;
    if (!(energy > 0) || !std::isfinite(energy)) return {};
    allowed = stated * (1e-7 * probe_energy() / energy);
  }
  findings_->item_unit = price_of_rounding(energy / stated, has_wave_pair(trial_->state()));
  followed_.save_scale = std::sqrt(probe_energy() / energy);
  trial_->state().scale(findings_->amplitude * followed_.save_scale);
  return trial_->copy_state();
}

}  // namespace sbx::run
