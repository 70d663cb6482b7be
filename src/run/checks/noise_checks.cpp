#include "run/checks/noise_checks.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cfloat>
#include <cmath>
#include <numeric>

#include "budget/ledger.hpp"
#include "run/allotment.hpp"
#include "run/checks/step_checks.hpp"

namespace sbx::run {
namespace {

constexpr std::int64_t kStepsToFollow = 32;
constexpr std::int64_t kMostStepsToFollow = 256;
/// A followed error travels compressed, and each step adds this share to its energy.
constexpr double kTravelNoise = 1e-5;
/// An error that may grow by more than this factor in energy is not worth a budget.
constexpr double kMostGrowth = 16;
constexpr std::size_t kMostDraws = 12;

double sum_of(std::span<const double> values) { return std::reduce(values.begin(), values.end()); }

}  // namespace

double NoiseChecks::probe_energy() const { return sum_of(findings_->shares); }

bool NoiseChecks::check_energy() {
  constexpr double kLouder = 64;
  const double amplitude = findings_->amplitude;
  trial_->load_rest();
  trial_->add_probe(identity_->sizes, amplitude);
  trial_->exchanger().take_traffic();
  const double before = trial_->energy(amplitude / kLouder) / (kLouder * kLouder);
  const auto& comm = *trial_->subject().comm;
  findings_->energy_is_dear =
      comm.all_reduce(trial_->exchanger().take_traffic().bytes_raw, MPI_MAX) > 0;
  if (!(before > probe_energy() / 8 && before < probe_energy() * 8)) {
    findings_->why_exact = fmt::format(
        "the energy is no quadratic form: a state {} times as large has {:.3g} times as much. Give "
        "the sum of squares, with no root and no other power",
        kLouder, kLouder * kLouder * before / probe_energy());
    return false;
  }

  trial_->step(identity_->typical_step);
  const double reported =
      trial_->subject().solver->report ? trial_->report() / amplitude / amplitude : 0;
  const double after = trial_->energy(amplitude);
  findings_->conserves =
      std::abs(after / before - 1) <= std::max(16 * trial_->subject().precision, 1e-11);
  if (!trial_->subject().solver->report) return true;
  findings_->report_unit = reported / after;
  if (findings_->report_unit > 0 && std::isfinite(findings_->report_unit)) return true;
  findings_->why_exact =
      fmt::format("report gave {:.3g} for a state whose energy is {:.3g}", reported, after);
  return false;
}

void NoiseChecks::measure(bool stores, std::span<const std::int64_t> odd_steps,
                          Observer* listener) {
  measure_exchanges();
  for (const auto n : odd_steps) cover_step(n);
  // Checkpoints are tested even with no store, so that having one changes no bit of the run.
  if (findings_->costs.empty() && !stores) return;
  auto checkpoint = checkpoint_error();
  if (findings_->costs.empty() && !checkpoint) return;

  Course course = follow(checkpoint ? &*checkpoint : nullptr, listener);
  // A step that uses the plans in another order has given noise to the wrong data.
  if (!uncovered_steps_.empty()) {
    double factor = 1;
    for (const auto n : std::exchange(uncovered_steps_, {}))
      factor = std::max(factor, cover_step(n));
    if (factor > 2) course = follow(checkpoint ? &*checkpoint : nullptr, listener);
  }
  if (!course.bounded && checkpoint) {
    checkpoint.reset();
    findings_->item_unit = 0;
    if (!findings_->costs.empty()) course = follow(nullptr, listener);
  }
  findings_->growth = course.growth;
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
  for (const exchange::Use use : uses) {
    const auto& shares = exchanger.census(use.plan).lossy_shares;
    const double cost = sum_of(shares) > 0 ? sensitivity(use, identity_->typical_step) : 0;
    if (cost == 0) continue;
    findings_->costs.push_back({static_cast<std::uint32_t>(use.plan),
                                static_cast<std::uint32_t>(use.index),
                                std::vector(shares.size(), GroupCost{cost})});
  }
  if (!findings_->costs.empty()) allow_for_luck();
}

// Nothing tells the scale of an exchange's data, so the noise is searched for.
double NoiseChecks::sensitivity(exchange::Use use, std::int64_t n) {
  constexpr int kAttempts = 4;
  constexpr int kStepsToShow = 3;
  auto& exchanger = trial_->exchanger();
  const auto& shares = exchanger.census(use.plan).lossy_shares;
  const double amplitude = findings_->amplitude;
  const double largest =
      exchanger.census(use.plan).value_bytes == sizeof(float) ? 0x1p110 : 0x1p500;
  const double least_energy = 1e-9 * probe_energy();
  double rms = 1;
  for (int attempt = 0; attempt < kAttempts && rms * amplitude < largest; ++attempt) {
    trial_->load_rest();
    exchanger.set_test_noise(use, std::vector(shares.size(), rms * amplitude));
    trial_->rough_step(n);
    exchanger.set_test_noise(use, {});
    double energy = trial_->rough_energy(amplitude);
    // A scheme that keeps past right-hand sides shows an error only some steps later.
    if (attempt > 0 && energy < least_energy) {
      for (int step = 0; step < kStepsToShow; ++step) trial_->step(n);
      energy = trial_->rough_energy(amplitude);
    }
    if (energy >= least_energy && std::isfinite(energy)) return energy / rms / rms / sum_of(shares);
    rms *= std::isfinite(energy) ? 0x1p20 : 0x1p-40;
  }
  return 0;
}

double NoiseChecks::cover_step(std::int64_t n) {
  const double luck = 1 + 4 * findings_->spread + 8 * findings_->spread * findings_->spread;
  double highest = 1;
  for (UseCost& cost : findings_->costs) {
    const double known = mean_sensitivity(cost, trial_->exchanger().census(cost.plan));
    const double factor = std::max(luck * sensitivity({cost.plan, cost.index}, n) / known, 1.0);
    for (GroupCost& group : cost.groups) group.sensitivity *= factor;
    highest = std::max(highest, factor);
  }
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

// An error's energy is a chi-squared sum over the modes that carry it, in a measurement as in the
// run. With a spread s, it passes 1 + 4 s + 8 s^2 times its mean with a chance under e^-8.
void NoiseChecks::allow_for_luck() {
  std::vector<double> draws{1};
  double mean = 1;
  double spread = 0;
  const auto count = [&] { return static_cast<double>(draws.size()); };
  // Few draws agree closely only if the modes are many.
  while (draws.size() < 3 || (draws.size() < kMostDraws && spread > 0.0125 * (count() - 1))) {
    kick();
    draws.push_back(trial_->rough_energy(findings_->amplitude) / probe_energy());
    mean = sum_of(draws) / count();
    double squares = 0;
    for (const double draw : draws) squares += std::pow(draw / mean - 1, 2);
    spread = std::sqrt(squares / (count() - 1));
  }
  if (!std::isfinite(spread)) return findings_->costs.clear();
  findings_->spread = spread = spread * (1 + 1 / std::sqrt(count() - 1));
  const double luck =
      (1 + 2 * spread / std::sqrt(count())) * (1 + 4 * spread + 8 * spread * spread);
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
  trial_->load_rest();
  trial_->add_probe(identity_->sizes, 1);
  double stated = 0;
  {
    const Shelf probe = trial_->shelve();
    checkpointer.set_unit(1);
    stated = checkpointer.round_trip(*trial_->subject().comm, DBL_MAX);
    probe.subtract_from_state();
  }
  const double energy = stated > 0 ? trial_->rough_energy() : 0;
  if (!(energy > 0) || !std::isfinite(energy)) return {};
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
  if (checkpoint_error != nullptr) checkpoint_error->subtract_from_state();
  const double start = trial_->rough_energy(amplitude);
  if (!(start > 0)) return {.bounded = start == 0};

  allotment.allow(amplitude * std::sqrt(kTravelNoise * start));
  const double rough = findings_->energy_is_dear ? kRoughShare : 0;
  const double least_spread = std::sqrt(2 / static_cast<double>(volume(trial_->state()[0].grid)));
  Course course;
  double added = 0;
  double rise = 0;
  for (std::int64_t age = 1;; ++age) {
    const auto n = kFirstLossyStep + (identity_->typical_step - kFirstLossyStep + age) %
                                         (subject.last_step - kFirstLossyStep);
    trial_->step(n);
    const auto uses = trial_->exchanger().uses();
    if (patterns_.emplace(uses.begin(), uses.end()).second) uncovered_steps_.push_back(n);
    if (listener != nullptr && age <= kStepsToFollow) {
      listener->hear_noise(error_probe(), start * amplitude * amplitude);
    }
    const bool early = age == 4 || age == kStepsToFollow / 2;
    if ((age & (age - 1)) != 0 || (age < kStepsToFollow && (!early || findings_->conserves)))
      continue;

    added += subject.comm->all_reduce(allotment.take_noise().charge, MPI_SUM) / amplitude /
             amplitude / start;
    const double before =
        std::exchange(course.last, trial_->rough_energy(amplitude) / start - added);
    const double earlier_rise = std::exchange(rise, course.last - before);
    course.growth = course.last / before;
    course.highest = std::max(course.highest, course.last);
    course.bounded = course.last <= kMostGrowth;
    const double chance =
        6 * std::max(findings_->spread, least_spread) * (std::sqrt(added) + rough) + added / 4 +
        16 * subject.precision * static_cast<double>(age);
    if (!course.bounded || (age >= kStepsToFollow && rise <= chance)) break;
    if (age < kMostStepsToFollow) continue;

    // The fastest mode grows faster than the mean.
    const double halves =
        4 * static_cast<double>(subject.budget_steps) / (kMostStepsToFollow / 2.0);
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
          .step = [this] { trial_->step(identity_->typical_step); },
          .energy =
              [this] {
                return trial_->rough_energy(findings_->amplitude) * findings_->amplitude *
                       findings_->amplitude;
              }};
}

}  // namespace sbx::run
