#include "run/checks/noise_checks.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cfloat>
#include <cmath>
#include <numeric>

#include "budget/ledger.hpp"
#include "run/allotment.hpp"
#include "run/checks/pricer.hpp"
#include "run/checks/step_checks.hpp"

namespace sbx::run {
namespace {

constexpr std::int64_t kEarlyAge = 4;
constexpr std::int64_t kStepsToFollow = 32;
constexpr std::int64_t kMostStepsToFollow = 256;
/// A followed error travels compressed, and each step adds at most this share to its energy.
constexpr double kTravelNoise = 1e-5;
/// An error that may grow by more than this factor in energy is not worth a budget.
constexpr double kMostGrowth = 16;
/// A scheme's shortest waves grow this much faster than all do on average.
constexpr double kFastestOverMean = 8;
constexpr std::size_t kMostDraws = 12;

double sum_of(std::span<const double> values) { return std::reduce(values.begin(), values.end()); }

/// An error's energy is a chi-squared sum over the modes that carry it, in a measurement as in the
/// run. It passes this factor of its mean with a chance under e^-8.
double luck_for(double spread) { return 1 + 4 * spread + 8 * spread * spread; }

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

double NoiseChecks::probe_energy() const { return sum_of(findings_->shares); }

void NoiseChecks::measure(bool stores, std::span<const std::int64_t> odd_steps,
                          Observer* listener) {
  measure_exchanges();
  for (const auto n : odd_steps) cover_step(n);
  // Checkpoints are tested even with no store, so that having one changes no bit of the run.
  if (findings_->costs.empty() && !stores) return;
  auto checkpoint = checkpoint_error();
  if (findings_->costs.empty() && !checkpoint) {
    if (listener == nullptr) return;
    // An exact start has no noise of its own to stand for what earlier starts left.
    trial_->load_rest();
    trial_->add_probe(identity_->sizes, findings_->amplitude);
    checkpoint.emplace(trial_->shelve());
  }

  Course course = follow(checkpoint ? &*checkpoint : nullptr, listener);
  // A step that uses the plans in another order has given noise to the wrong data.
  if (!uncovered_steps_.empty()) {
    double factor = 1;
    for (const auto n : std::exchange(uncovered_steps_, {}))
      factor = std::max(factor, cover_step(n));
    // The listener studies the followed error, which the pricing has overwritten.
    if (factor > 2 || listener != nullptr)
      course = follow(checkpoint ? &*checkpoint : nullptr, listener);
  }
  if (!course.bounded && checkpoint) {
    checkpoint.reset();
    findings_->item_unit = 0;
    if (!findings_->costs.empty()) course = follow(nullptr, listener);
  }
  findings_->growth = course.growth;
  findings_->losses.wall_rate = course.wall_rate;
  findings_->conserves = findings_->conserves && course.last > 1 - kRoughShare;
  if (!course.bounded) {
    findings_->unbounded = true;
    findings_->why_exact = fmt::format(
        "errors gain energy in this solver: {:.4g} times over the last half of the test. Is the "
        "step stable, and is the energy one that it does not raise?",
        course.growth);
    return;
  }
  // Either kind of error may have made all of the rise.
  const double rise =
      checkpoint && !findings_->costs.empty() ? 2 * course.highest - 1 : course.highest;
  scale_costs(rise);
  findings_->item_unit *= rise;
  if (listener != nullptr) listener->study_noise(error_probe());
}

void NoiseChecks::measure_exchanges() {
  auto& exchanger = trial_->exchanger();
  const std::vector uses(exchanger.uses().begin(), exchanger.uses().end());
  patterns_.insert(uses);
  // A shaped band takes a dozen steps' time to measure, and saves a tenth of the bytes at first,
  // and a twentieth for the second. It also spends some hundred steps' budget at once.
  const auto steps_a_use =
      trial_->subject().run_steps / std::max<std::int64_t>(std::ssize(uses), 1);
  const bool shapes =
      trial_->subject().budget_steps >= 1000 && steps_a_use >= 120 && exchanger.compresses();
  findings_->bands = shapes ? (steps_a_use >= 240 ? 2 : 1) : 0;
  Pricer pricer(*trial_, *findings_, identity_->typical_step);
  for (const exchange::Use use : uses) {
    if (auto cost = pricer.cost(use, findings_->bands))
      findings_->costs.push_back(std::move(*cost));
  }
  if (!findings_->costs.empty()) allow_for_luck();
  for (UseCost& cost : findings_->costs) allow_for_luck_in_shaping(cost);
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
  Pricer pricer(*trial_, *findings_, identity_->typical_step);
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
  }
}

void NoiseChecks::drop_shaping() {
  for (UseCost& cost : findings_->costs) {
    for (GroupCost& group : cost.groups) group = {group.sensitivity};
  }
}

double NoiseChecks::cover_step(std::int64_t n) {
  const double luck = luck_for(findings_->spread);
  Pricer pricer(*trial_, *findings_, n);
  double highest = 1;
  double lowest = 1;
  for (UseCost& cost : findings_->costs) {
    const double known = mean_sensitivity(cost, trial_->exchanger().census(cost.plan));
    const double factor = luck * pricer.sensitivity({cost.plan, cost.index}) / known;
    for (GroupCost& group : cost.groups) group.sensitivity *= std::max(factor, 1.0);
    lowest = std::min(lowest, factor);
    highest = std::max(highest, factor);
  }
  // Where a use has carried other data, its error is not cancelled by the next step's.
  if (highest > 2 || lowest < 0.5) drop_shaping();
  patterns_.emplace(trial_->exchanger().uses().begin(), trial_->exchanger().uses().end());
  return highest;
}

/// Leaves one step's noise in the state. By the costs, it has the probe's energy.
void NoiseChecks::kick() {
  Allotment allotment(trial_->exchanger(), findings_->costs);
  trial_->load_rest();
  allotment.inject(findings_->amplitude * std::sqrt(probe_energy()));
  trial_->rough_step(identity_->typical_step);
  allotment.inject(0);
}

void NoiseChecks::allow_for_luck() {
  constexpr double kCloseSpread = 0.0125;
  std::vector<double> draws;
  double mean = 1;
  double spread = 0;
  const auto count = [&] { return static_cast<double>(draws.size()); };
  // Few draws agree closely only if the modes are many.
  while (draws.size() < 3 || (draws.size() < kMostDraws && spread > kCloseSpread * (count() - 1))) {
    kick();
    draws.push_back(trial_->rough_energy(findings_->amplitude) / probe_energy());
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

/// What a real save and restore do to the probe, scaled up to the probe's energy.
std::optional<Shelf> NoiseChecks::checkpoint_error() {
  auto& checkpointer = *trial_->subject().checkpointer;
  checkpointer.set_unit(1);
  double allowed = DBL_MAX;
  double stated = 0;
  double energy = 0;
  // Where weights are far too low, a field's error is the whole field, and says nothing of their
  // unit. So the error is lowered until it is as faint as a real checkpoint's.
  for (std::size_t attempt = 0; attempt == 0 || energy > 1e-5 * probe_energy(); ++attempt) {
    if (attempt == kMostDraws) return {};
    trial_->load_rest();
    trial_->add_probe(identity_->sizes, 1);
    const Shelf probe = trial_->shelve();
    stated = checkpointer.round_trip(*trial_->subject().comm, allowed);
    probe.add_to_state(-1);
    energy = stated > 0 ? trial_->rough_energy() : 0;
    if (!(energy > 0) || !std::isfinite(energy)) return {};
    allowed = stated * (1e-7 * probe_energy() / energy);
  }
  // The codec states a bound, which a real state may come nearer to than the probe does.
  const double unit = energy / stated;
  findings_->item_unit = unit > 0.5 && unit < 1 + budget::kSlackShare ? 1 : 2 * unit;
  trial_->state().scale(findings_->amplitude * std::sqrt(probe_energy() / energy));
  return trial_->shelve();
}

// An energy that the scheme does not quite conserve wobbles. So a rise is followed until it turns,
// and one that never does is taken to go on for the whole run.
auto NoiseChecks::follow(const Shelf* checkpoint_error, Observer* listener) -> Course {
  const Subject& subject = trial_->subject();
  const double amplitude = findings_->amplitude;
  Allotment allotment(trial_->exchanger(), findings_->costs);
  kick();
  if (checkpoint_error != nullptr) checkpoint_error->add_to_state(1);
  // Growth that matters over the whole run must stand out over half of the test, unless the step is
  // known to conserve. Noise of energy e hides up to 6 s sqrt(e) of it.
  const double least_spread = std::sqrt(2 / static_cast<double>(volume(trial_->state()[0].grid)));
  const double deviations = 6 * std::max(findings_->spread, least_spread);
  const double least_rise = findings_->conserves ? 1
                                                 : kStepsToFollow / kFastestOverMean /
                                                       static_cast<double>(subject.run_steps);
  const double travel_noise =
      std::min({kTravelNoise, std::pow(least_rise / deviations / 2, 2) / kStepsToFollow,
                least_rise / kStepsToFollow});
  const bool rough = findings_->energy_is_dear && 2 * deviations * kRoughShare < least_rise;
  const auto energy = [&] {
    return rough ? trial_->rough_energy(amplitude) : trial_->energy(amplitude);
  };
  const double start = energy();
  if (!(start > 0)) return {.bounded = start == 0};

  allotment.allow(amplitude * std::sqrt(travel_noise * start), Allotment::Shaped::no);
  const auto faces = [this] {
    return trial_->state().loudness_at_faces(findings_->shares, identity_->sizes);
  };
  State::Faces early_faces{};
  // A wobble may hide a slow rise at first, so a long run spares a few more steps.
  const bool level = findings_->conserves || findings_->has_net_input;
  const auto least_age =
      level ? kStepsToFollow
            : std::clamp(subject.run_steps / 64, kStepsToFollow, kMostStepsToFollow / 2);
  Course course;
  double added = 0;
  double rise = 0;
  for (std::int64_t age = 1;; ++age) {
    const auto n = kStartUpSteps + (identity_->typical_step - kStartUpSteps + age) %
                                       (subject.last_step - kStartUpSteps);
    trial_->step(n);
    const auto uses = trial_->exchanger().uses();
    if (patterns_.emplace(uses.begin(), uses.end()).second) uncovered_steps_.push_back(n);
    if (listener != nullptr && age <= kStepsToFollow) {
      listener->hear_noise(error_probe(), age, start * amplitude * amplitude);
    }
    if (age == kEarlyAge) early_faces = faces();
    const bool early = age == kEarlyAge || age == kStepsToFollow / 2;
    if ((age & (age - 1)) != 0 || (age < kStepsToFollow && (!early || findings_->conserves)))
      continue;

    added +=
        subject.comm->all_reduce(allotment.take_charge(), MPI_SUM) / amplitude / amplitude / start;
    const double before = std::exchange(course.last, energy() / start - added);
    const double earlier_rise = std::exchange(rise, course.last - before);
    course.growth = course.last / before;
    course.highest = std::max(course.highest, course.last);
    course.bounded = course.last <= kMostGrowth;
    const double chance = deviations * (std::sqrt(added) + (rough ? kRoughShare : 0)) + added / 4 +
                          16 * subject.precision * static_cast<double>(age);
    if (age == kStepsToFollow && rise < -chance && course.last > 0 &&
        empties(early_faces, faces(), trial_->state()[0].grid)) {
      course.wall_rate = -std::log(course.growth) / (kStepsToFollow / 2.0);
    }
    if (!course.bounded || (age >= least_age && rise <= chance)) break;
    if (age < kMostStepsToFollow) continue;

    const double halves =
        kFastestOverMean * static_cast<double>(subject.run_steps) / (kMostStepsToFollow / 2.0);
    course.highest *= rise < earlier_rise / 2 ? course.growth : std::pow(course.growth, halves);
    course.bounded = course.highest <= kMostGrowth;
    break;
  }
  trial_->exchanger().make_exact();
  return course;
}

ErrorProbe NoiseChecks::error_probe() const {
  const auto parts = [this] {
    State& state = trial_->state();
    std::vector<ErrorProbe::Part> all;
    state.for_each([&](auto values, std::size_t array) {
      if (findings_->outputs[array] == 0)
        all.push_back({values, state[array].grid, state[array].box});
    });
    return all;
  };
  return {.parts = parts,
          .last_step = trial_->subject().last_step,
          .step =
              [this](std::optional<std::int64_t> steps_done, bool rough) {
                const auto n = steps_done.value_or(identity_->typical_step);
                rough ? trial_->rough_step(n) : trial_->step(n);
              },
          .energy =
              [this] {
                return trial_->rough_energy(findings_->amplitude) * findings_->amplitude *
                       findings_->amplitude;
              }};
}

}  // namespace sbx::run
