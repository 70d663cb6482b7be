#include "verify/step_checks.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "verify/identity.hpp"

namespace sbx::run {
namespace {

/// A run from rest gives no scale, so its probes range from the inverse of this up to this.
constexpr double kWideRange = 0x1p30;

}  // namespace

double amplitude_reaching(std::span<const double> largest, const Identity& identity,
                          const Findings& findings) {
  double amplitude = 0;
  for (std::size_t array = 0; array < largest.size(); ++array) {
    const double size = identity.sizes[array];
    if (size > 0 && findings.outputs[array] == 0) {
      amplitude = std::fmax(amplitude, largest[array] / size);
    }
  }
  return amplitude;
}

double energy_of_state(Trial& trial, const Identity& identity, const Findings& findings) {
  const double size = amplitude_reaching(trial.state().largest(), identity, findings);
  if (!std::isfinite(size)) return size;
  if (!std::isnormal(size)) return 0;
  const double unit = power_of_two_above(size);
  return findings.report_unit * std::abs(trial.rough_energy(unit)) * unit * unit;
}

bool StepChecks::begin() {
  identity_->typical_step = std::min(kTypicalStep, trial_->subject().last_step - 1);
  identity_->amplitude = 0;
  findings_->outputs.assign(state_->size(), 0);
  findings_->round_off.assign(state_->size(), 0);
  load_start();
  start_largest_ = state_->largest();
  const Sketch departure = replay_and_find_constants();
  const bool has_sizes = identity_->knows_solver();
  weigh_arrays();
  require_replay(departure);
  if (!has_sizes) size_arrays_without_energy();

  // A solver that is not affine may not bear a state of rest, so it never gets one.
  if (amplitude_of(start_largest_) == 0) return true;
  const Sketch bend = curvature();
  if (is_round_off(bend)) return true;
  if (is_round_off(curvature())) refuse_hidden_state();
  require_replay(change(true) - change(true));
  fail(fmt::format("the step is not linear: scaling the state bends its result by {:.1g}",
                   bend.misfit()));
  return false;
}

void StepChecks::resume() {
  findings_->outputs.resize(state_->size());
  load_start();
  start_largest_ = state_->largest();
  if (identity_->amplitude == 0) return;
  take_source(trial_->source(identity_->typical_step));
  take_typical_answer();
}

void StepChecks::take_source(Sketch source) {
  source_ = std::move(source);
  samples_of_source_ = sketch_of_samples(trial_->subject(), count_receivers(trial_->subject()));
}

Sketch StepChecks::take_typical_answer(Rung* rung) {
  load_probe(identity_->amplitude);
  trial_->step(identity_->typical_step);
  Sketch answer = 1 / identity_->amplitude * (state_->sketch() - source_);
  if (rung != nullptr) local_bends_.value().measure(*rung);
  const std::uint64_t bits = state_->digest();
  open_passed_stages();
  take_samples();
  typical_answer_ = take_tiles(identity_->typical_step);
  if (!first_answer_ || first_answer_->amplitude != identity_->amplitude)
    first_answer_ = {identity_->amplitude, bits, typical_answer_->sums()};
  return answer;
}

// The launcher gives the same command, so a solver that answers as it did is the one that passed.
void StepChecks::open_passed_stages() {
  const Subject& subject = trial_->subject();
  if (!subject.stages->wants_solver()) return;
  std::uint64_t answer = share_of_digest(*state_);
  for (std::size_t ear = 0; const double sample : trial_->sample())
    answer ^= Certificates::key_of(subject.solver->traces.receivers[ear++], sample + 0.0);
  const auto traits = Certificates::key_of(
      start_largest_, identity_->sizes, identity_->amplitude, findings_->amplitude,
      findings_->outputs, subject.last_step, subject.budget_steps, subject.tolerance);
  subject.stages->open(answer, traits, state_->layout());
}

void StepChecks::load_start() {
  initial_ != nullptr ? initial_->put_back() : trial_->load_real_state();
}

Sketch StepChecks::change(bool with_noise) {
  std::vector<double> sizes = start_largest_;
  for (double& size : sizes) size = size > 0 ? size * 0x1p-10 : 1 / kWideRange;
  load_start();
  if (with_noise) trial_->add_probe(sizes, 1);
  const Sketch before = state_->sketch();
  const auto step = [this] { trial_->step(identity_->typical_step); };
  before.is_zero() ? trial_->exchanger().expect_zeros(step) : step();
  return state_->sketch() - before;
}

// A model that is protected along with the state is never rounded, and is not zero. Noise makes an
// exchange dear, and what only noise would show also fails a test of linearity, which replays it.
Sketch StepChecks::replay_and_find_constants() {
  std::vector<std::size_t> constants;
  for (std::size_t array = 0; array < state_->size(); ++array) {
    const bool budgeted = (*state_)[array].rounding == Rounding::by_the_budget;
    if (start_largest_[array] > 0 && !budgeted) constants.push_back(array);
  }
  const Sketch first = change(!constants.empty());
  // A source's sketch holds the constants that a store has named, and a change's does not.
  const bool is_at_rest =
      std::ranges::max(start_largest_) == 0 && std::ranges::count(identity_->sizes, 0) == 0;
  Sketch departure =
      first - (is_at_rest ? trial_->source(identity_->typical_step) : change(!constants.empty()));
  if (identity_->knows_solver()) return departure;
  std::erase_if(constants, [&](std::size_t array) { return first.norm(array) != 0; });
  if (constants.size() == state_->size()) return departure;
  for (const auto array : constants) {
    (*state_)[array].constant = true;
    start_largest_[array] = 0;
  }
  return departure;
}

// Sums may be taken in any order, and a quiet array then holds the round-off of a loud one.
void StepChecks::require_same_sketch(const Sketch& departure) const {
  std::vector<double> sizes(departure.arrays());
  for (std::size_t i = 0; i < sizes.size(); ++i)
    sizes[i] = findings_->shares[i] > 0 ? departure.size(i) : 0;
  const double loudest = amplitude_of(sizes) * round_off_share(trial_->subject().precision);
  for (std::size_t i = 0; i < sizes.size(); ++i) {
    const double most = kReplayShare / 2 * departure.size(i) + loudest * identity_->sizes[i];
    if (departure.norm(i) > most) refuse_hidden_state();
  }
}

// A few nodes that depart are lost in the norm of a large grid. Most solvers repeat every bit.
void StepChecks::require_replay(const Sketch& departure) {
  require_same_sketch(departure);
  if (departure.is_zero()) return;
  repeats_bits_ = false;
  require_same_values([this] { change(true); }, [] {});
}

// What a step remembers may change too slowly to show in the next call.
void StepChecks::require_no_memory(std::int64_t n, std::optional<double> amplitude) {
  constexpr int kCallsBetween = 32;
  const auto gently = [&] {
    load_gentle_state();
    trial_->step(n);
  };
  const auto take = [&] {
    if (!amplitude) return gently();
    load_probe(*amplitude);
    trial_->step(n);
  };
  require_same_values(take, [&] {
    for (int call = 0; call < kCallsBetween; ++call)
      call < 3 * kCallsBetween / 4 ? take() : gently();
  });
}

// A flag that a loud probe has set stays so, and the step then repeats itself. An iteration that
// begins at its last answer forgets a loud one in a call.
void StepChecks::require_first_answer() {
  if (!first_answer_) return;
  load_probe(identity_->amplitude);
  trial_->step(identity_->typical_step);
  if (trial_->subject().comm->all(state_->digest() == first_answer_->bits)) return;
  const double share = std::max(round_off_share(trial_->subject().precision),
                                repeats_bits_ ? kRouteShare : 4 * kReplayShare);
  const auto arrays = answer(identity_->typical_step).departures(first_answer_->sums, share);
  if (std::ranges::any_of(arrays, [this](auto array) { return findings_->shares[array] > 0; }))
    refuse_hidden_state();
}

void StepChecks::require_same_values(const std::function<void()>& take,
                                     const std::function<void()>& between) {
  constexpr double kWorstOverTypical = 4;
  take();
  std::vector<double> sizes = state_->largest();
  const StateCopy first = trial_->copy_state();
  between();
  take();
  first.add_to_state(-1);
  const std::vector<double> apart = state_->largest();
  for (std::size_t i = 0; i < sizes.size(); ++i)
    sizes[i] = findings_->shares[i] > 0 ? std::max(sizes[i], start_largest_[i]) : 0;
  const double loudest = amplitude_of(sizes) * round_off_share(trial_->subject().precision);
  for (std::size_t i = 0; i < sizes.size(); ++i) {
    const double most = kReplayShare * sizes[i] + loudest * identity_->sizes[i];
    if (sizes[i] > 0 && apart[i] > kWorstOverTypical * most) refuse_hidden_state();
  }
}

// The noise is sized by what a step leaves, so that no source drowns it.
void StepChecks::require_replay_of_noise() {
  change(false);
  std::vector<double> sizes = state_->largest();
  for (double& size : sizes) size = std::isfinite(size) ? size : 0;
  const std::vector<double> own = std::exchange(start_largest_, std::move(sizes));
  require_replay(change(true) - change(true));
  start_largest_ = own;
}

// Arrays differ in their units. With the same energy in each, none hides in another's round-off.
void StepChecks::weigh_arrays() {
  double at_rest = 0;
  trial_->from_rest([&] { at_rest = trial_->energy(); });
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
  if (heaviest == 0 && change(true).is_zero()) {
    throw Error(Exit::bad_input,
                "neither the step nor the energy touches the protected arrays, so the solver has "
                "moved on to others. Declare them with sbx::follow, or update them in place");
  }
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
  // The store's signature was made with the sizes that it has.
  const bool known = identity_->knows_solver();
  identity_->sizes.resize(weights.size());
  findings_->shares = weights;
  for (std::size_t array = 0; array < weights.size(); ++array) {
    const double ratio = lightest / (weights[array] > 0 ? weights[array] : heaviest);
    const double size = ratio > 0 && ratio <= 1 ? power_of_two_above(std::sqrt(ratio)) : 1;
    if (!known) identity_->sizes[array] = (*state_)[array].constant ? 0 : size;
    findings_->shares[array] *= std::pow(identity_->sizes[array], 2);
  }
}

// A CPML's memory or a memory of Q has a unit of its own, which the energy does not tell. If its
// size were too small, its round-off would pass for a bend, and its part of a source would hide the
// other arrays' parts. So its size is what one step puts into it from a probe of the others.
void StepChecks::size_arrays_without_energy() {
  constexpr double kLeastRise = 16;
  constexpr double kOverRoundOff = 1e-3;
  std::vector<double>& sizes = identity_->sizes;
  std::vector<double> probed(sizes.size());
  std::vector<std::size_t> unsized;
  for (std::size_t array = 0; array < sizes.size(); ++array) {
    if (findings_->shares[array] > 0) probed[array] = sizes[array];
    if (findings_->shares[array] == 0 && sizes[array] > 0) unsized.push_back(array);
  }
  if (unsized.empty() || std::ranges::max(probed) == 0) return;
  const auto after = [&](double amplitude) {
    load_start();
    if (amplitude > 0) trial_->add_probe(probed, amplitude);
    trial_->step(identity_->typical_step);
    return state_->sketch();
  };
  const auto amplitude_in = [&](const Sketch& sketch, std::size_t array) {
    return sketch.norm(array) / std::sqrt(probe_squares(array));
  };
  // The probe is as large as the start and the source, so that neither drowns it.
  const Sketch plain = after(0);
  double amplitude = 1 / kWideRange;
  for (std::size_t array = 0; array < sizes.size(); ++array) {
    if (probed[array] > 0) amplitude = std::fmax(amplitude, amplitude_in(plain, array));
  }
  // An array that has risen may feed another.
  for (bool has_risen = true; std::exchange(has_risen, false) && !unsized.empty();) {
    const Sketch answer = after(amplitude) - plain;
    std::erase_if(unsized, [&](std::size_t array) {
      const double rise = amplitude_in(answer, array) / amplitude;
      if (!std::isfinite(rise) || !(answer.misfit(array) > kOverRoundOff)) return false;
      if (rise < kLeastRise) return true;
      probed[array] = sizes[array] = power_of_two_above(std::min(rise * sizes[array], kWideRange));
      return has_risen = true;
    });
  }
}

Sketch StepChecks::curvature() {
  const auto after = [this](double factor) {
    load_start();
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
  return low + after(1.125) - 2 * middle;
}

double StepChecks::amplitude_of_source(const Sketch& sketch, bool spread_out) const {
  std::vector<double> norms;
  for (std::size_t array = 0; array < sketch.arrays(); ++array) {
    const auto nodes = static_cast<double>(volume((*state_)[array].grid));
    norms.push_back(sketch.norm(array) / (spread_out ? std::sqrt(nodes) : 1));
  }
  return amplitude_of(norms);
}

void StepChecks::choose_amplitudes(bool sources_are_known) {
  take_source(trial_->source(identity_->typical_step));
  local_bends_.emplace(*trial_, *identity_, !source_.is_zero());
  const auto n = findings_->loudest_step;
  const Sketch loudest_source = n == identity_->typical_step ? source_ : trial_->source(n);
  const double loudest = amplitude_of_source(loudest_source);
  const double start = amplitude_of(start_largest_);
  own_amplitude_ = std::max(amplitude_of_source(loudest_source, true), start / 32);
  findings_->driven = loudest > 0 || start == 0 || !sources_are_known;

  // Sources add up for the whole run.
  const double most =
      findings_->driven ? std::max({0x1p24 * loudest, 16 * start, kWideRange}) : 16 * start;
  const double least = std::max(amplitude_of_source(source_, true),
                                findings_->driven ? 1 / kWideRange : 0x1p-12 * start);
  const double limit = loudest_probe(trial_->subject().precision);
  findings_->amplitude = power_of_two_above(std::clamp(most, 0x1p16 / limit, limit));
  identity_->amplitude = power_of_two_above(std::clamp(least, 1 / limit, limit));
}

// A state of rest shows whatever the solver remembers of louder ones, and a clock of its own.
void StepChecks::require_same_source() {
  require_same_sketch(source_ - trial_->source(identity_->typical_step));
}

// A source may be far louder in an array with no energy than in the others, and so lift the lowest
// rung far over the run's own values. A store's linear step stays so.
std::optional<double> StepChecks::rung_under(double lowest) const {
  if (identity_->source_step || !findings_->driven) return {};
  double amplitude = 1 / kWideRange;
  for (std::size_t array = 0; array < source_.arrays(); ++array) {
    if (findings_->shares[array] > 0)
      amplitude = std::fmax(amplitude, source_.norm(array) / std::sqrt(3 * probe_squares(array)));
  }
  if (std::ranges::max(findings_->shares) == 0 || !(16 * amplitude < lowest)) return {};
  return power_of_two_above(amplitude);
}

bool StepChecks::bends_under(double lowest, const Sketch& answer) {
  const auto rung = rung_under(lowest);
  if (!rung) return false;
  Sketch bend;
  trial_->stage(
      "lower rung",
      [&] {
        bend = answer -
               trial_->response(source_, identity_->typical_step, identity_->sizes, *rung, {1});
      },
      bend);
  for (std::size_t array = 0; array < bend.arrays(); ++array) {
    if (findings_->shares[array] > 0 && bend.misfit(array) > 1e-3) return true;
  }
  return false;
}

// Repeated rungs may be compressed, if all that they send is linear in the state. That can only
// raise their residual, which then brings the exact test.
Sketch StepChecks::answer_on_rung(Rung& rung, bool by_short_route) {
  Sketch response;
  const auto take = [&] {
    response = trial_->response(source_, identity_->typical_step, identity_->sizes, rung.amplitude,
                                rung.seeds);
    local_bends_.value().measure(rung);
  };
  exchange::Exchanger& exchanger = trial_->exchanger();
  const bool may_compress = exchanger.takes_lossy_routes() && trial_->may_be_rough() &&
                            identity_->keeps_no_exchange && identity_->local.exchanges > 0;
  exchanger.coarsen(may_compress ? 64 * trial_->subject().precision : 0);
  trial_->stage(
      fmt::format("rung {}", rung.amplitude), [&] { trial_->by_short_route(by_short_route, take); },
      response);
  exchanger.coarsen(0);
  return response;
}

// Two relations cover four sizes and a sum. The sizes rise, so that a solver that is not linear is
// spared the largest.
bool StepChecks::climb_ladder(bool sources_are_known) {
  choose_amplitudes(sources_are_known);
  const double least = identity_->amplitude;
  const double most = findings_->amplitude;
  // A term that is bounded, such as a thermostat's, shows only at sizes near the run's own.
  const auto between = [&](double share, double over_own) {
    const double even = std::pow(least, 1 - share) * std::pow(most, share);
    const bool known = own_amplitude_ > 0 && findings_->driven;
    return power_of_two_above(
        known ? std::clamp(over_own * own_amplitude_, least, std::max(most, least)) : even);
  };
  Rung bottom{least, {1}};
  const Sketch lowest = take_typical_answer(&bottom);
  const double first_rung = -between(0.5, 0x1p7);
  const bool is_bent = bends_under(least, lowest);
  const auto holds = [&](bool by_short_route) {
    top_rung_ = -first_rung;
    if (is_bent) return false;
    std::array rungs{bottom, Rung{first_rung, {1}}, Rung{between(0.75, 0x1p14), {2}},
                     Rung{most, {1, 2}}};
    const auto bends_locally = [&](std::size_t begin, std::size_t count) {
      return local_bends_.value().finds_one(std::span(rungs).subspan(begin, count),
                                            [this](std::size_t array) { return matters(array); });
    };
    const Sketch first = answer_on_rung(rungs[1], by_short_route);
    if (!is_round_off(first - lowest) || bends_locally(0, 2)) return false;
    top_rung_ = most;
    const Sketch both = first + answer_on_rung(rungs[2], by_short_route);
    const Sketch residual = both - answer_on_rung(rungs[3], by_short_route);
    const double round_off = energy_of(residual) / 4;  // Two probes, and their sum.
    note_round_off(round_off);
    // The lowest rung shows an exact route that rounds more, past the scatter of two sketches.
    if (by_short_route && energy_of(first - lowest) / 2 > 2 * round_off) return false;
    return is_round_off(residual) && !bends_locally(1, 3);
  };
  // Only the exact route can show that the step is not linear.
  const bool linear = (trial_->has_short_route() && holds(true)) || holds(false);
  // A sick machine may have been the cause.
  if (!linear) trial_->subject().stages->discard();
  if (!linear || std::ranges::max(findings_->outputs) != 0) samples_.reset();
  trial_->stage("same source", [this] { require_same_source(); });
  if (!linear) require_replay(change(true) - change(true));
  if (!linear && identity_->large_amplitude == 0) identity_->large_amplitude = between(0.5, 0x1p7);
  if (!linear)
    fail(
        "the step is not linear: its answers to two states, or to one in two sizes, do not add up");
  return linear;
}

std::vector<double> StepChecks::rungs() const {
  constexpr double kRise = 16;
  constexpr std::size_t kMostRungs = 16;
  std::vector rungs{power_of_two_above(std::max(identity_->amplitude, own_amplitude_))};
  while (rungs.back() * kRise <= top_rung_ && rungs.size() < kMostRungs)
    rungs.push_back(rungs.back() * kRise);
  return rungs;
}

std::string StepChecks::changed_constant() {
  if (std::ranges::count(identity_->sizes, 0) == 0) return "";
  const Sketch after = state_->sketch();
  load_start();
  const Sketch change = after - state_->sketch();
  for (std::size_t array = 0; array < state_->size(); ++array) {
    if ((*state_)[array].constant && change.norm(array) > 0) return (*state_)[array].item;
  }
  return "";
}

void StepChecks::load_probe(double amplitude) {
  if (std::ranges::count(identity_->sizes, 0) > 0) load_start();
  state_->set_zero();
  trial_->add_probe(identity_->sizes, amplitude);
}

Tiles StepChecks::answer(std::int64_t n, std::optional<double> loud) {
  if (identity_->amplitude > 0) {
    load_probe(loud.value_or(identity_->amplitude));
  } else {
    load_gentle_state();
  }
  trial_->step(n);
  return loud ? Tiles(*trial_->subject().comm, *state_, *loud, identity_->sizes) : take_tiles(n);
}

const Tiles& StepChecks::typical_answer() {
  if (!typical_answer_) typical_answer_ = answer(identity_->typical_step);
  return *typical_answer_;
}

Projection StepChecks::projection_of(const Tiles& answer) const {
  std::vector<double> weights = findings_->shares;
  const bool no_energy = std::ranges::max(weights) == 0;
  std::ranges::transform(weights, identity_->sizes, weights.begin(),
                         [=](double share, double size) {
                           return size > 0 && (share > 0 || no_energy) ? 1 / size : 0;
                         });
  return answer.projection(weights);
}

Tiles StepChecks::take_tiles(std::int64_t n) {
  const comm::Communicator& comm = *trial_->subject().comm;
  const double amplitude = identity_->amplitude;
  if (amplitude == 0) return {comm, *state_, 1, start_largest_};
  Tiles tiles(comm, *state_, amplitude, identity_->sizes);
  if (n == identity_->typical_step && source_.is_zero()) return tiles;
  trial_->from_rest([&] { trial_->step(n); });
  tiles.subtract({comm, *state_, amplitude, std::vector<double>(state_->size())});
  return tiles;
}

// The readings are of a louder probe. Samples that follow the arrays need no step for that.
void StepChecks::take_samples() {
  constexpr double kClose = 1e-6;
  constexpr double kMostSourceOverProbe = 64;
  const Subject& subject = trial_->subject();
  const std::int64_t receivers = count_receivers(subject);
  if (receivers == 0) return;
  const Sketch plain = sketch_of_samples(subject, receivers);
  state_->scale(kReadingOverTheSource);
  const Sketch louder = sketch_of_samples(subject, receivers);
  state_->scale(1 / kReadingOverTheSource);
  // A receiver may be so near a source that the probe is lost in the round-off of that.
  const Sketch of_probe = plain - samples_of_source_;
  if (alike(kReadingOverTheSource * plain, louder, kClose) &&
      samples_of_source_.norm(0) <= kMostSourceOverProbe * of_probe.norm(0))
    samples_ = kReadingOverTheSource * of_probe;
}

double StepChecks::probe_squares(std::size_t array) const {
  const double size = identity_->sizes[array];
  return size * size * static_cast<double>(volume((*state_)[array].grid)) / 3;
}

double StepChecks::energy_of(const Sketch& noise) const {
  double energy = 0;
  for (std::size_t array = 0; array < state_->size(); ++array) {
    if (findings_->shares[array] == 0) continue;
    energy += findings_->shares[array] * std::pow(noise.norm(array), 2) / probe_squares(array);
  }
  return energy;
}

// Round-off goes with the size of the values, which an offset or a long wave makes large at little
// energy. Which array's size is not known, so each answers for all of it.
void StepChecks::note_round_off(double energy) {
  for (std::size_t array = 0; array < state_->size(); ++array) {
    const bool counts = findings_->shares[array] > 0 && std::isfinite(energy);
    findings_->round_off[array] = counts ? energy / probe_squares(array) : 0;
  }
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
    const StateCopy before = trial_->copy_state();
    trial_->step(identity_->typical_step);
    const double typical = trial_->energy(amplitude);
    const StateCopy typical_result = trial_->copy_state();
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

void StepChecks::step_with_noise_in(std::size_t array, double size) {
  load_gentle_state();
  std::vector<double> sizes(state_->size());
  sizes[array] = size;
  trial_->add_probe(sizes, 1, 2);
  trial_->step(identity_->typical_step);
}

bool StepChecks::is_sampled(std::size_t array) {
  const Subject& subject = trial_->subject();
  if (count_receivers(subject) == 0) return false;
  step_with_noise_in(array, 0);
  const auto plain = trial_->sample();
  step_with_noise_in(array, 1 + state_->largest()[array]);
  return subject.comm->all_reduce(trial_->sample() == plain ? 0 : 1, MPI_MAX) > 0;
}

// A push on a few nodes is lost in the norm of a large grid. But an array that nothing reads leaves
// all bits of the others as they were, but for round-off that does not repeat.
bool StepChecks::matters(std::size_t array) {
  if (findings_->shares[array] > 0 || (*state_)[array].constant) return true;
  if (findings_->outputs[array] != 0) return false;
  const auto others_after = [&](double size) {
    step_with_noise_in(array, size);
    auto digests = state_->digests();
    digests[array] = 0;
    return digests;
  };
  const auto plain_bits = others_after(0);
  const Sketch plain = state_->sketch();
  const double size = 1 + plain.norm(array);
  const bool has_own_bits = others_after(size) == plain_bits;
  const Sketch change = state_->sketch() - plain;
  for (std::size_t other = 0; other < state_->size(); ++other) {
    if (other != array && change.misfit(other) > kReplayShare) return true;
  }
  if (!trial_->subject().comm->all(has_own_bits) && moves_a_value(array, size)) return true;
  findings_->outputs[array] = 1;
  return false;
}

bool StepChecks::moves_a_value(std::size_t array, double size) {
  constexpr double kOverTheScatter = 16;
  step_with_noise_in(array, 0);
  const std::vector<double> largest = state_->largest();
  const StateCopy plain = trial_->copy_state();
  const auto apart_after = [&](double noise) {
    step_with_noise_in(array, noise);
    plain.add_to_state(-1);
    return state_->largest();
  };
  const std::vector<double> scatter = apart_after(0);
  const std::vector<double> apart = apart_after(size);
  const bool repeats = repeats_bits_ && std::ranges::max(scatter) == 0;
  const double share =
      std::max(round_off_share(trial_->subject().precision), repeats ? 0 : kReplayShare);
  for (std::size_t other = 0; other < apart.size(); ++other) {
    if (other != array && apart[other] > share * largest[other] + kOverTheScatter * scatter[other])
      return true;
  }
  return false;
}

double StepChecks::load_gentle_state() {
  const double start = amplitude_of(start_largest_);
  const double amplitude =
      std::max({start * 0x1p-8, identity_->amplitude, start > 0 ? 0 : 1 / kWideRange});
  load_start();
  trial_->add_probe(identity_->sizes, amplitude);
  return amplitude;
}

// An image or a peak value that the step gathers need not be linear, as long as nothing reads it.
bool StepChecks::is_round_off(const Sketch& residual) {
  for (std::size_t array = 0; array < residual.arrays(); ++array) {
    if (residual.misfit(array) <= round_off_share(trial_->subject().precision)) continue;
    if (matters(array)) return false;
  }
  return true;
}

double StepChecks::amplitude_of(std::span<const double> largest) const {
  return amplitude_reaching(largest, *identity_, *findings_);
}

void StepChecks::fail(std::string why) {
  if (findings_->why_exact.empty()) findings_->why_exact = std::move(why);
  findings_->unbounded = true;
}

}  // namespace sbx::run
