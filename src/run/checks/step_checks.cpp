#include "run/checks/step_checks.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "run/checks/identity.hpp"

namespace sbx::run {
namespace {

/// Neither it nor the next is a multiple of a likely period, such as a filter's.
constexpr std::int64_t kTypicalStep = 37;
constexpr std::int64_t kStepsForAnotherSample = 8192;
/// A run from rest gives no scale, so its probes range from the inverse of this up to this.
constexpr double kWideRange = 0x1p30;

/// Steps after the start-up, in an order that fills the gaps evenly.
std::int64_t sampled_step(std::int64_t sample, std::int64_t last_step) {
  const auto span = static_cast<double>(last_step - kStartUpSteps);
  const double place = std::fmod(static_cast<double>(sample) * 0.6180339887, 1.0);
  return kStartUpSteps + static_cast<std::int64_t>(place * span);
}

}  // namespace

bool StepChecks::identify(bool fresh) {
  const auto last_step = trial_->subject().last_step;
  const bool known_affine = identity_->amplitude > 0;
  const auto typical = std::min(kTypicalStep, last_step - 1);
  if (std::exchange(identity_->typical_step, typical) != typical) identity_->answer.reset();
  findings_->outputs.assign(state_->size(), 0);
  findings_->round_off.assign(state_->size(), 0);
  if (!identity_->knows_solver()) find_constants();
  trial_->load_real_state();
  real_largest_ = state_->largest();
  weigh_arrays();

  // A solver that is not affine may not bear a state of rest, so it never gets one.
  if (amplitude_of(real_largest_) > 0 && !known_affine && !affine_along_real_state()) {
    if (!fresh || !identity_->initial) return false;
    trial_->load_real_state();
    trial_->step(identity_->typical_step);
    identity_->answer = state_->sketch();
    return false;
  }

  source(identity_->typical_step);
  for (auto n = kStartUpSteps; n < last_step; n *= 2) source(n);
  source(last_step - 1);
  choose_amplitudes();
  identity_->amplitude = least_amplitude_;
  identity_->answer = response(identity_->typical_step, least_amplitude_);
  for (const auto& [step, sketch] : sources_) {
    std::erase_if(identity_->sources, [n = step](const auto& old) { return old.step == n; });
    identity_->sources.push_back({step, sketch});
  }
  return true;
}

// Test steps would run a clock of the solver's own past its source, which may be late. So they wait
// for the source first, in the run's own order, and then take its step again.
void StepChecks::await_first_source(std::int64_t most_steps) {
  for (std::int64_t call = 0; call < most_steps; ++call) {
    const auto n = std::min(call, trial_->subject().last_step - 1);
    trial_->load_rest();
    trial_->step(n);
    if (state_->at_rest()) continue;
    const Sketch first = state_->sketch();
    if (!alike(first, source(n), kReplayShare)) refuse_hidden_state();
    return;
  }
}

// A model that is protected along with the state is never rounded, and is not zero.
void StepChecks::find_constants() {
  auto sizes = state_->largest();
  std::vector<std::size_t> candidates;
  for (std::size_t array = 0; array < sizes.size(); ++array) {
    const bool budgeted = (*state_)[array].rounding == Rounding::by_the_budget;
    if (sizes[array] > 0 && !budgeted) candidates.push_back(array);
    sizes[array] = sizes[array] > 0 ? sizes[array] * 0x1p-10 : 1 / kWideRange;
  }
  if (candidates.empty()) return;
  trial_->add_probe(sizes, 1);
  const Sketch before = state_->sketch();
  trial_->step(identity_->typical_step);
  const Sketch after_one = state_->sketch();
  trial_->step(identity_->typical_step);
  const Sketch after_two = state_->sketch();
  std::erase_if(candidates, [&](std::size_t array) {
    return (after_one - before).norm(array) != 0 || (after_two - before).norm(array) != 0;
  });
  if (candidates.size() == state_->size()) return;
  for (const auto array : candidates) (*state_)[array].constant = true;
}

// Arrays differ in their units. With the same energy in each, none hides in another's round-off.
void StepChecks::weigh_arrays() {
  trial_->load_rest();
  const double at_rest = trial_->energy();
  std::vector<double> weights(state_->size());
  for (std::size_t array = 0; array < weights.size(); ++array) {
    if ((*state_)[array].constant) continue;
    std::vector<double> sizes(weights.size());
    sizes[array] = 1;
    trial_->load_rest();
    trial_->add_probe(sizes, 1);
    weights[array] = trial_->rough_energy() - at_rest;
  }
  const double heaviest = std::ranges::max(weights);
  const auto sound = [&](double weight) { return weight >= 0 && std::isfinite(weight); };
  if (at_rest != 0 || heaviest == 0 || !std::ranges::all_of(weights, sound)) {
    fail(fmt::format(
        "the energy is {:.3g} at rest, and from {:.3g} to {:.3g} more with noise in one array. It "
        "must be a positive quadratic form of the protected arrays",
        at_rest, std::ranges::min(weights), heaviest));
    std::ranges::fill(weights, 0);
  }

  double lightest = heaviest;
  for (double& weight : weights) {
    if (weight < 1e-30 * heaviest) weight = 0;
    if (weight > 0) lightest = std::min(lightest, weight);
  }
  identity_->sizes.resize(weights.size());
  findings_->shares = weights;
  for (std::size_t array = 0; array < weights.size(); ++array) {
    const double ratio = lightest / (weights[array] > 0 ? weights[array] : heaviest);
    const double size = ratio > 0 && ratio <= 1 ? power_of_two_above(std::sqrt(ratio)) : 1;
    identity_->sizes[array] = (*state_)[array].constant ? 0 : size;
    findings_->shares[array] *= size * size;
  }
}

bool StepChecks::affine_along_real_state() {
  const auto after = [this](double factor) {
    trial_->load_real_state();
    state_->scale(factor);
    const Sketch before = state_->sketch();
    trial_->step(identity_->typical_step);
    // One array's round-off may come from another's size, such as that of a background.
    std::vector<double> norms(before.arrays());
    for (std::size_t i = 0; i < norms.size(); ++i)
      norms[i] = findings_->shares[i] > 0 ? before.norm(i) : 0;
    Sketch result = state_->sketch();
    for (std::size_t i = 0; i < norms.size(); ++i) {
      result.add_term(i, std::max(before.norm(i), amplitude_of(norms) * identity_->sizes[i]));
    }
    return result;
  };
  const Sketch low = after(0.875);
  const Sketch middle = after(1);
  const Sketch curvature = low + after(1.125) - 2 * middle;
  if (is_round_off(curvature)) return true;
  fail(fmt::format("the step is not linear: scaling the state bends its result by {:.1g}",
                   curvature.misfit()));
  return false;
}

double StepChecks::amplitude_of_source(const Sketch& sketch, bool spread_out) const {
  std::vector<double> norms;
  for (std::size_t array = 0; array < sketch.arrays(); ++array) {
    const auto nodes = static_cast<double>(volume((*state_)[array].grid));
    norms.push_back(sketch.norm(array) / (spread_out ? std::sqrt(nodes) : 1));
  }
  return amplitude_of(norms);
}

// A sample may fall between two wavelets, so it counts as loud if one near it is.
std::int64_t StepChecks::longest_quiet() {
  constexpr std::int64_t kSamples = 24;
  constexpr std::int64_t kNear = 2;
  const auto last_step = trial_->subject().last_step;
  if (!findings_->driven) return last_step;
  std::vector<double> levels;
  for (std::int64_t sample = 1; sample <= kSamples; ++sample) {
    levels.push_back(amplitude_of_source(source((last_step - 1) * sample / kSamples)));
  }
  double loudest = 0;
  for (const auto& [step, sketch] : sources_)
    loudest = std::max(loudest, amplitude_of_source(sketch));
  std::int64_t longest = 0;
  for (std::int64_t sample = 0, quiet = 0; sample < kSamples; ++sample) {
    const double nearby =
        *std::max_element(levels.begin() + std::max<std::int64_t>(sample - kNear, 0),
                          levels.begin() + std::min(sample + kNear + 1, kSamples));
    quiet = levels[sample] > 1e-12 * loudest && nearby > 1e-2 * loudest ? 0 : quiet + 1;
    longest = std::max(longest, quiet);
  }
  return last_step * longest / kSamples;
}

void StepChecks::choose_amplitudes() {
  double loudest = 0;
  for (const auto& [step, sketch] : sources_) {
    loudest = std::max(loudest, amplitude_of_source(sketch));
    own_amplitude_ = std::max(own_amplitude_, amplitude_of_source(sketch, true));
  }
  const double real = amplitude_of(real_largest_);
  own_amplitude_ = std::max(own_amplitude_, real / 32);
  findings_->driven = loudest > 0 || real == 0;

  // Sources may be far louder between the samples, and add up for the whole run.
  const double most =
      findings_->driven ? std::max({0x1p24 * loudest, 16 * real, kWideRange}) : 16 * real;
  const double least = std::max(amplitude_of_source(source(identity_->typical_step), true),
                                findings_->driven ? 1 / kWideRange : 0x1p-12 * real);
  const double limit = trial_->subject().precision > 1e-10 ? 0x1p90 : 0x1p480;
  findings_->amplitude = power_of_two_above(std::clamp(most, 0x1p16 / limit, limit));
  least_amplitude_ = power_of_two_above(std::clamp(least, 1 / limit, limit));
}

// With two or three buffers in turn, one of the next two results differs.
void StepChecks::require_replay() {
  const auto n = identity_->typical_step;
  Sketch first;
  for (int attempt = 0; attempt < 2; ++attempt) {
    load_gentle_state();
    const Sketch before = state_->sketch();
    trial_->step(n);
    const Sketch after = state_->sketch();
    const bool unseen = std::ranges::max(findings_->shares) == 0;
    if (unseen && (after - before).is_zero()) {
      throw Error(Exit::bad_input,
                  "neither the step nor the energy touches the protected arrays, so the solver has "
                  "moved on to others. Declare them with sbx::follow, or update them in place");
    }
    if (attempt == 0) first = after;
    if (!alike(first, after, kReplayShare)) refuse_hidden_state();
  }
  if (sources_.contains(n)) require_same_source();
}

// A state of rest shows whatever the solver remembers of louder ones, and a clock of its own.
void StepChecks::require_same_source() {
  const auto n = identity_->typical_step;
  if (!alike(source(n), trial_->source(n), kReplayShare)) refuse_hidden_state();
}

void StepChecks::check_affine_and_steady() {
  const auto last_step = trial_->subject().last_step;
  const auto typical = identity_->typical_step;
  std::array samples{last_step - 1, findings_->first_lossy_step, sampled_step(1, last_step)};
  if (!passes_ladder(samples)) {
    require_replay();
    if (!passes_ladder(std::array{typical, typical, typical})) {
      return fail(
          "the step is not linear: its answers to two states, or to one in two sizes, do "
          "not add up");
    }
    if (!is_typical(samples[1])) samples[1] = findings_->first_lossy_step = kStartUpSteps;
    if (!std::ranges::all_of(samples, [this](auto n) { return check_like_typical(n); })) return;
  }
  for (std::int64_t more = 0; more < last_step / kStepsForAnotherSample; ++more) {
    if (!check_like_typical(sampled_step(2 + more, last_step))) return;
  }
  require_same_source();
}

// One relation covers three steps, four sizes and a sum. Only a failure needs them taken apart.
// The sizes rise, so that a solver that is not linear is spared the largest.
bool StepChecks::passes_ladder(std::span<const std::int64_t, 3> steps) {
  const double most = findings_->amplitude;
  // A term that is bounded, such as a thermostat's, shows only at sizes near the run's own.
  const auto between = [&](double share, double over_own) {
    const double even = std::pow(least_amplitude_, 1 - share) * std::pow(most, share);
    const bool known = own_amplitude_ > 0 && findings_->driven;
    return power_of_two_above(known ? std::clamp(over_own * own_amplitude_, least_amplitude_,
                                                 std::max(most, least_amplitude_))
                                    : even);
  };
  const Sketch first = response(steps[0], -between(0.5, 0x1p7));
  if (!identity_->answer || !is_round_off(first - *identity_->answer)) return false;
  const Sketch second = response(steps[1], between(0.75, 0x1p14), {2});
  const Sketch residual = first + second - response(steps[2], most, {1, 2});
  measure_round_off(residual);
  return is_round_off(residual);
}

// Round-off goes with the size of the values, which an offset or a long wave makes large at little
// energy. Which array's size is not known, so each answers for all of it.
void StepChecks::measure_round_off(const Sketch& residual) {
  const auto probe_squares = [this](std::size_t array) {
    const double size = identity_->sizes[array];
    return size * size * static_cast<double>(volume((*state_)[array].grid)) / 3;
  };
  constexpr double kProbesRounded = 4;  // Each of two, and their sum.
  double energy = 0;
  for (std::size_t array = 0; array < state_->size(); ++array) {
    if (findings_->shares[array] == 0) continue;
    energy += findings_->shares[array] * std::pow(residual.norm(array), 2) / probe_squares(array);
  }
  for (std::size_t array = 0; array < state_->size(); ++array) {
    const bool counts = findings_->shares[array] > 0 && std::isfinite(energy);
    findings_->round_off[array] = counts ? energy / kProbesRounded / probe_squares(array) : 0;
  }
}

bool StepChecks::is_typical(std::int64_t n) {
  return identity_->answer && is_round_off(response(n, findings_->amplitude) - *identity_->answer);
}

bool StepChecks::check_like_typical(std::int64_t n) {
  const auto typical = identity_->typical_step;
  if (is_typical(n)) return true;
  // A filter comes now and then, so the step beside it is a typical one.
  const auto beside = n > kStartUpSteps ? n - 1 : n + 1;
  if (n != typical && is_typical(beside) && only_filters(n)) {
    odd_steps_.push_back(n);
    return true;
  }
  findings_->varies = true;
  fail(
      fmt::format("the step changes with time: step {} treats a state otherwise than step {} did, "
                  "as with a time step or coefficients that vary",
                  n, typical));
  return false;
}

// A filter takes at least as much energy from any state as the change that it makes has. Other
// coefficients take some from one state and give some to the next, as the waves' phases turn.
bool StepChecks::only_filters(std::int64_t n) {
  constexpr int kStates = 4;
  const double amplitude = findings_->amplitude;
  const auto nodes = static_cast<double>(volume((*state_)[0].grid));
  trial_->load_rest();
  trial_->add_probe(identity_->sizes, amplitude);
  for (int state = 0; state < kStates; ++state) {
    const Shelf before = trial_->shelve();
    trial_->step(identity_->typical_step);
    const double typical = trial_->energy(amplitude);
    const Shelf typical_result = trial_->shelve();
    before.put_back();
    trial_->step(n);
    const double loss = typical - trial_->energy(amplitude);
    typical_result.add_to_state(-1);
    const double change = std::abs(trial_->energy(amplitude));
    if (change <= std::pow(round_off_share(trial_->subject().precision), 2) * typical) return true;
    const double chance = 6 * std::sqrt(typical) * std::sqrt(change / nodes);
    if (!(loss >= change / 2 + chance)) return false;
    typical_result.put_back();
  }
  return true;
}

bool StepChecks::matters(std::size_t array) {
  if (findings_->shares[array] > 0 || (*state_)[array].constant) return true;
  const auto after = [&](double size) {
    load_gentle_state();
    std::vector<double> sizes(state_->size());
    sizes[array] = size;
    trial_->add_probe(sizes, 1, 2);
    trial_->step(identity_->typical_step);
    return state_->sketch();
  };
  const Sketch plain = after(0);
  const Sketch change = after(1 + plain.norm(array)) - plain;
  for (std::size_t other = 0; other < state_->size(); ++other) {
    if (other != array && change.misfit(other) > kReplayShare) return true;
  }
  return false;
}

void StepChecks::load_gentle_state() {
  trial_->load_real_state();
  const double real = amplitude_of(state_->largest());
  trial_->add_probe(identity_->sizes,
                    std::max({real * 0x1p-8, least_amplitude_, real > 0 ? 0 : 1 / kWideRange}));
}

const Sketch& StepChecks::source(std::int64_t n) {
  if (!sources_.contains(n)) sources_.emplace(n, trial_->source(n));
  return sources_.at(n);
}

Sketch StepChecks::response(std::int64_t n, double amplitude,
                            std::initializer_list<std::uint64_t> seeds) {
  return trial_->response(source(n), n, identity_->sizes, amplitude, seeds);
}

// An image or a peak value that the step gathers need not be linear, as long as nothing reads it.
bool StepChecks::is_round_off(const Sketch& residual) {
  for (std::size_t array = 0; array < residual.arrays(); ++array) {
    if (residual.misfit(array) <= round_off_share(trial_->subject().precision)) continue;
    if (findings_->outputs[array] == 0 && matters(array)) return false;
    findings_->outputs[array] = 1;
  }
  return true;
}

double StepChecks::amplitude_of(std::span<const double> largest) const {
  double amplitude = 0;
  for (std::size_t array = 0; array < largest.size(); ++array) {
    const double size = identity_->sizes[array];
    if (size > 0 && findings_->outputs[array] == 0) {
      amplitude = std::fmax(amplitude, largest[array] / size);
    }
  }
  return amplitude;
}

void StepChecks::fail(std::string why) {
  if (findings_->why_exact.empty()) findings_->why_exact = std::move(why);
  findings_->unbounded = true;
}

}  // namespace sbx::run
