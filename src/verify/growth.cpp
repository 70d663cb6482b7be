// The part of `NoiseChecks` that follows errors through test steps, and charges their rise.
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "record/allotment.hpp"
#include "verify/noise_checks.hpp"
#include "verify/rounding.hpp"
#include "verify/step_checks.hpp"

namespace sbx::run {
namespace {

constexpr std::int64_t kEarlyAge = 4;
constexpr std::int64_t kStepsToFollow = 32;
constexpr std::int64_t kMostStepsToFollow = 256;
/// A followed error travels compressed, and each step adds at most this share to its energy.
constexpr double kTravelNoise = 4e-5;
/// An error that may grow by more than this factor in energy is not worth a budget.
constexpr double kMostGrowth = 16;
/// The exchanges pay for a checkpoint's rise too. So fields that sbx chose to round may have less.
constexpr double kMostMeasuredGrowth = 3;
/// A scheme's shortest waves grow this much faster than all do on average.
constexpr double kFastestOverMean = 8;

/// An absorber empties its side of the box. A scheme that damps short waves does so everywhere, and
/// takes the noise away sooner than the field.
bool empties(const State::Faces& before, const State::Faces& after, const Index3& grid) {
  // A small face is a few samples of the noise, which differ by chance.
  const auto fewest_nodes =
      static_cast<double>(volume(grid)) / static_cast<double>(std::ranges::max(grid));
  const double left = std::clamp(1 - 6 / std::sqrt(fewest_nodes), 0.25, 0.7);
  return !std::ranges::equal(before, after,
                             [=](double early, double late) { return !(late < left * early); });
}

}  // namespace

// Rough steps round all that a step sends, which spoils such data as indices or the medium.
void NoiseChecks::measure(bool stores, Recorder* recorder) {
  const Findings unpriced = *findings_;
  while (!try_to_measure(stores, recorder)) {
    *findings_ = unpriced;
    trial_->forbid_rough_steps();
  }
}

bool NoiseChecks::try_to_measure(bool stores, Recorder* recorder) {
  const auto array = std::ranges::max_element(findings_->shares) - findings_->shares.begin();
  const auto nodes = static_cast<double>(volume(trial_->state()[array].grid));
  findings_->round_off_law.unit =
      identity_->sizes[array] * std::sqrt(findings_->round_off[array] * nodes / 3 / probe_energy());
  measure_exchanges();
  for (const auto n : findings_->odd_steps) stage("odd step", [&] { cover_step(n); });
  return follow_errors(stores, recorder, &NoiseChecks::prove_prices);
}

bool NoiseChecks::follow_errors(bool stores, Recorder* recorder, bool (NoiseChecks::*prove)()) {
  std::optional<double> rise;
  std::optional<TraceNoise> noise;
  std::vector<std::byte> kept_noise;
  const auto follow_and_listen = [&] {
    rise = charge_rise(stores, recorder);
    if (rise && recorder != nullptr) noise = recorder->listener().study(error_probe());
    if (noise) kept_noise = noise->write();
  };
  if (!stage("rise", follow_and_listen, rise, kept_noise) && !kept_noise.empty())
    noise = TraceNoise::read(kept_noise);
  if (!rise) return true;
  if (recorder != nullptr) recorder->take_noise(std::move(noise));
  bool is_proven = false;
  stage(
      "proof", [&] { is_proven = (this->*prove)(); }, is_proven);
  if (!is_proven) return false;
  double& gain = findings_->round_off_law.gain = *rise;
  if (gain == 0) stage("round-off", [&] { gain = round_off_rise(); });
  stage("reading", [this] { findings_->price_reading = read_prices(); });
  return true;
}

std::optional<double> NoiseChecks::charge_rise(bool stores, Recorder* recorder) {
  if (!energy_counts_the_error()) {
    findings_->why_exact =
        "much of an error is held in arrays that the energy does not count. Give the whole energy, "
        "kinetic and potential";
    return {};
  }
  // Checkpoints are tested even with no store, so that having one changes no bit of the run.
  if (findings_->costs.empty() && !stores) return {};
  const double least_unit = measure_rounding_costs();
  auto& rounding_costs = findings_->rounding_costs;
  const bool has_pins = std::ranges::any_of(rounding_costs, [](double cost) { return cost != 0; });
  auto checkpoint = checkpoint_error();
  if (checkpoint && has_pins) findings_->item_unit = std::max(findings_->item_unit, least_unit);
  // An error in every value that has energy reaches all that round-off does.
  bool covers_round_off = checkpoint && !has_pins && fills_the_state();
  if (findings_->costs.empty() && !checkpoint) {
    if (recorder == nullptr) return {};
    // An exact start has no noise of its own to stand for what earlier starts left.
    trial_->load_rest();
    trial_->add_probe(identity_->sizes, findings_->amplitude);
    checkpoint.emplace(trial_->copy_state());
    covers_round_off = true;
  }

  const auto load = [&] { load_errors(checkpoint); };
  Course course = follow(load, has_pins ? kMostMeasuredGrowth : kMostGrowth, recorder);
  // An error with no energy may drift under a receiver, as in one part of a split pressure.
  if (has_pins && (!(noise_rise(course) <= kMostMeasuredGrowth) ||
                   (recorder != nullptr && recorder->listener().hears_drift()))) {
    checkpoint.reset();
    std::ranges::fill(rounding_costs, 0);
    findings_->item_unit = followed_.save_scale = 0;
    return charge_rise(stores, recorder);
  }
  if (!(noise_rise(course) <= kMostGrowth) && checkpoint) {
    checkpoint.reset();
    covers_round_off = false;
    findings_->item_unit = followed_.save_scale = 0;
    if (!findings_->costs.empty()) course = follow(load, kMostGrowth, recorder);
  }
  followed_.costs = findings_->costs;
  followed_.energy = course.start;
  followed_.last = course.last;
  followed_.steps = course.steps;
  findings_->growth = course.growth;
  findings_->losses.wall_rate = course.wall_rate;
  findings_->conserves = findings_->conserves && course.last > 1 - kRoughShare;
  double rise = noise_rise(course);
  if (!(rise <= kMostGrowth)) {
    findings_->unbounded = true;
    findings_->why_exact = fmt::format(
        "errors gain energy in this solver: {:.4g} times over the last half of the test. Is the "
        "step stable, and is the energy one that it does not raise?",
        course.growth);
    return {};
  }
  // Either kind of error may have made all of the rise.
  if (checkpoint && !findings_->costs.empty()) rise = 2 * rise - 1;
  scale_costs(rise);
  findings_->item_unit *= rise;
  findings_->rise = rise;
  if (!findings_->why_exact.empty()) return {};
  return covers_round_off ? rise : 0;
}

void NoiseChecks::load_errors(const std::optional<StateCopy>& checkpoint) {
  constexpr std::uint32_t kDrawOfTheError = 17;
  if (has_fixed_draws_) trial_->exchanger().repeat_draw(kDrawOfTheError, 0);
  kick();
  if (checkpoint) checkpoint->add_to_state(1);
}

std::int64_t NoiseChecks::step_at(std::int64_t age) const {
  return kStartUpSteps + (identity_->typical_step - kStartUpSteps + age) %
                             (trial_->subject().last_step - kStartUpSteps);
}

void NoiseChecks::listen(Recorder& recorder, const FollowedError& error) {
  const double amplitude = findings_->amplitude;
  followed_ = error;
  auto costs = std::exchange(findings_->costs, error.costs);
  std::optional<StateCopy> checkpoint;
  if (error.save_scale > 0) {
    load_save_error(error.save_allowance);
    trial_->state().scale(amplitude * error.save_scale);
    checkpoint.emplace(trial_->copy_state());
  } else if (costs.empty()) {
    trial_->load_rest();
    trial_->add_probe(identity_->sizes, amplitude);
    checkpoint.emplace(trial_->copy_state());
  }
  load_errors(checkpoint);
  checkpoint.reset();
  Allotment allotment(trial_->exchanger(), findings_->costs);
  allotment.allow(amplitude * std::sqrt(kTravelNoise * error.energy), Allotment::Shaped::no);
  for (std::int64_t age = 1; age <= error.steps; ++age) {
    trial_->step(step_at(age));
    if (age <= kStepsToFollow)
      recorder.listener().hear(error_probe(), age, error.energy * amplitude * amplitude);
  }
  allotment.take_charge();
  trial_->exchanger().make_exact();
  findings_->costs = std::move(costs);
  recorder.take_noise(recorder.listener().study(error_probe()));
}

// A rise that has not turned is taken to go on for the whole run, at the rate of the fastest waves.
double NoiseChecks::noise_rise(const Course& course) const {
  const double halves = kFastestOverMean * static_cast<double>(trial_->subject().last_step) /
                        (kMostStepsToFollow / 2.0);
  return course.highest * (course.steady_rise > 0 ? std::pow(course.growth, halves) : 1);
}

// A mode with no energy drives the others like a constant force, so the error's energy goes as the
// square of the time or a higher power. Double can bear a great deal of that.
double NoiseChecks::round_off_rise(const LoudPlaces* loud) {
  constexpr double kPastBearing = 1e30;
  const Course course = follow([&] { load_round_off(1, 1, loud, 0); }, kPastBearing, nullptr);
  const double lengths = static_cast<double>(trial_->subject().last_step) / kMostStepsToFollow;
  const double power = std::fmax(std::log2(course.growth), 2);
  return std::fmin(course.highest + course.steady_rise * std::pow(lengths, power), kPastBearing);
}

// It is what rounding would add to a state that fills the grid, wherever noise enters. As in real
// arithmetic, a zero gets none and equal values get the same, so the stresses in a water layer stay
// a pressure.
void NoiseChecks::load_round_off(double share, std::uint64_t seed, const LoudPlaces* loud,
                                 double even) {
  MeasuredRounding rounding(*trial_, *identity_, *findings_);
  findings_->costs.empty() && rounding.empty() ? load_priced_errors(false, seed)
                                               : rounding.load_reachable_state(seed);
  let_errors_show();
  trial_->state().for_each([]<class T>(std::span<T> values, std::size_t /*array*/) {
    for (T& value : values) {
      const auto mantissa = std::bit_cast<std::uint64_t>(static_cast<double>(value)) << 12 >> 12;
      value *=
          static_cast<T>(static_cast<std::int64_t>(mantissa * 0x9e3779b97f4a7c15)) * T{0x1p-63};
    }
  });
  if (loud != nullptr) loud->shape(trial_->state(), even);
  const double energy = trial_->rough_energy(findings_->amplitude);
  trial_->state().scale(energy > 0 ? std::sqrt(share * probe_energy() / energy) : 0);
}

bool NoiseChecks::fills_the_state() const {
  const auto largest = trial_->state().largest();
  for (std::size_t array = 0; array < largest.size(); ++array) {
    const double probe = findings_->amplitude * identity_->sizes[array];
    if (findings_->shares[array] > 0 && largest[array] < probe / 4) return false;
  }
  return true;
}

// An energy that the scheme does not quite conserve wobbles. So a rise is followed until it turns.
auto NoiseChecks::follow(const std::function<void()>& load, double most, Recorder* recorder)
    -> Course {
  const Subject& subject = trial_->subject();
  const double amplitude = findings_->amplitude;
  Allotment allotment(trial_->exchanger(), findings_->costs);
  load();
  // Noise of energy e hides a rise of up to 6 s sqrt(e). Slower growth is for the verdict to find.
  const double least_spread = std::sqrt(2 / static_cast<double>(volume(trial_->state()[0].grid)));
  const double deviations = 6 * std::max(findings_->spread, least_spread);
  const double start = trial_->rough_energy(amplitude);
  if (!(start > 0)) return {.highest = start == 0 ? 1 : HUGE_VAL};

  allotment.allow(amplitude * std::sqrt(kTravelNoise * start), Allotment::Shaped::no);
  const auto faces = [this] {
    return trial_->state().loudness_at_faces(findings_->shares, identity_->sizes);
  };
  State::Faces early_faces{};
  // A wobble may hide a slow rise at first, so a long run spares a few more steps.
  const bool level = findings_->conserves || findings_->has_net_input;
  // Where it is conserved, only a plain instability could show, and the verdict finds the rest.
  const auto first_age =
      findings_->conserves && recorder == nullptr ? kStepsToFollow / 4 : kStepsToFollow;
  const auto least_age =
      level ? first_age
            : std::clamp(subject.last_step / 64, kStepsToFollow, kMostStepsToFollow / 2);
  Course course{.start = start};
  double added = 0;
  double rise = 0;
  for (std::int64_t age = 1;; ++age) {
    const auto n = step_at(course.steps = age);
    trial_->step(n);
    // A step that uses the plans in another order has given noise to the wrong data.
    if (note_order(*findings_, trial_->exchanger().uses())) {
      trial_->exchanger().make_exact();
      allotment.take_charge();
      cover_step(n);
      return findings_->why_exact.empty() ? follow(load, most, recorder) : Course{};
    }
    if (recorder != nullptr && age <= kStepsToFollow) {
      recorder->listener().hear(error_probe(), age, start * amplitude * amplitude);
    }
    if (age == kEarlyAge) early_faces = faces();
    const bool early = age == kEarlyAge || age == kStepsToFollow / 2;
    if ((age & (age - 1)) != 0 || (age < first_age && (!early || findings_->conserves))) continue;

    added +=
        subject.comm->all_reduce(allotment.take_charge(), MPI_SUM) / amplitude / amplitude / start;
    const double before =
        std::exchange(course.last, trial_->rough_energy(amplitude) / start - added);
    const double earlier_rise = std::exchange(rise, course.last - before);
    course.growth = course.last / before;
    course.highest = std::isnan(course.last) ? HUGE_VAL : std::max(course.highest, course.last);
    const double chance =
        deviations * (std::sqrt(added) + (findings_->energy_is_dear ? kRoughShare : 0)) +
        added / 4 + 16 * subject.precision * static_cast<double>(age);
    if (age == kStepsToFollow && rise < -chance && course.last > 0 &&
        empties(early_faces, faces(), trial_->state()[0].grid)) {
      course.wall_rate = -std::log(course.growth) / (kStepsToFollow / 2.0);
    }
    if (course.highest > most || (age >= least_age && rise <= chance)) break;
    if (age < kMostStepsToFollow) continue;
    if (rise < earlier_rise / 2) {
      course.highest *= course.growth;
    } else {
      course.steady_rise = rise;
    }
    break;
  }
  trial_->exchanger().make_exact();
  return course;
}

ErrorProbe NoiseChecks::error_probe() {
  return {.state = &trial_->state(),
          .outputs = findings_->outputs,
          .last_step = trial_->subject().last_step,
          .kick =
              [this] {
                kick(Allotment::Shaped::yes);
                return findings_->amplitude * findings_->amplitude * probe_energy();
              },
          .shapes =
              [this] {
                return std::ranges::any_of(findings_->costs, [](const UseCost& cost) {
                  return std::ranges::min(cost.groups, {}, &GroupCost::harm).harm < 1;
                });
              },
          .stop_shaping =
              [this] {
                for (UseCost& cost : findings_->costs) {
                  for (GroupCost& group : cost.groups) group = {group.sensitivity};
                }
              }};
}

}  // namespace sbx::run
