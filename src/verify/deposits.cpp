#include "verify/deposits.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <set>

namespace sbx::run {
namespace {

/// Of each array's scale. A coefficient that is a small difference, as in a CPML, may be off by a
/// tenth of this on another CPU.
constexpr double kHarmless = 5e-4;
constexpr std::size_t kMostChanges = 8;
/// The places of the other samples, among the steps that leave anything. A run may be stopped
/// early.
constexpr std::array kPlaces{0.0, 0x1p-8, 0x1p-6, 0x1p-4, 0.13, 0.27, 0.41, 0.59, 0.79};

bool counts(double scale) { return std::isfinite(scale); }

void load(Trial& trial, const Identity& identity, const Deposits& deposits) {
  identity.amplitude > 0 ? trial.load_rest() : trial.subject().initial->put_back();
  std::vector<double> sizes = identity.sizes;
  for (std::size_t array = 0; array < sizes.size(); ++array)
    sizes[array] = counts(deposits.scales[array]) ? 0 : sizes[array];
  trial.add_probe(sizes, deposits.amplitude);
}

/// Of each array that counts, after step `n`.
std::vector<Projection> project(Trial& trial, const Deposits& deposits, std::int64_t n) {
  trial.step(n);
  const std::size_t arrays = deposits.scales.size();
  const Tiles tiles(*trial.subject().comm, trial.state(), 1, std::vector<double>(arrays));
  std::vector<Projection> projections(arrays);
  for (std::size_t array = 0; array < arrays; ++array) {
    std::vector<double> weights(arrays);
    weights[array] = 1;
    if (counts(deposits.scales[array])) projections[array] = tiles.projection(weights);
  }
  return projections;
}

double sum_of(std::span<const Projection> projections, std::span<const double> scales) {
  double sum = 0;
  for (std::size_t array = 0; array < scales.size(); ++array) {
    if (scales[array] > 0 && counts(scales[array])) sum += projections[array].sum / scales[array];
  }
  return sum;
}

}  // namespace

Deposits plan_deposits(const LocalSteps& steps, const Identity& identity,
                       std::span<const double> shares, double amplitude,
                       std::vector<std::size_t> written) {
  Trial& trial = steps.trial();
  if (!steps.has_arrays_without_energy() || std::ranges::max(shares) == 0 ||
      (identity.amplitude == 0 && trial.subject().initial == nullptr)) {
    return {};
  }
  Deposits plan{.amplitude = amplitude};
  for (std::size_t array = 0; array < shares.size(); ++array)
    plan.scales.push_back(shares[array] == 0 && identity.sizes[array] > 0 ? 0 : HUGE_VAL);

  if (written.empty()) written.assign(trial.subject().last_step, 1);
  std::vector<std::int64_t> busy;
  std::vector<std::int64_t> changes;
  for (std::int64_t n = 0; n < std::ssize(written); ++n) {
    if (written[n] > 0) busy.push_back(n);
    if (n > 0 && written[n] != written[n - 1]) changes.push_back(n);
  }
  std::set<std::int64_t> chosen{0};
  for (const double place : kPlaces) {
    const auto among = [&](std::size_t count) {
      return static_cast<std::size_t>(place * static_cast<double>(count));
    };
    chosen.insert(static_cast<std::int64_t>(among(written.size())));
    if (!busy.empty()) chosen.insert(busy[among(busy.size())]);
  }
  // An interval that is halved shows only in the middle of the old one.
  for (std::size_t i = 0; i < std::min<std::size_t>(changes.size(), 3); ++i)
    chosen.insert(((i > 0 ? changes[i - 1] : 0) + changes[i]) / 2);
  for (std::size_t i = 0; i < kMostChanges && !changes.empty(); ++i) {
    const auto n = changes[i * changes.size() / kMostChanges];
    chosen.insert({n - 1, n});
  }
  plan.steps.assign(chosen.begin(), chosen.end());
  return plan;
}

// An array that holds little but round-off, such as a residual, gets a scale that allows for that.
Deposits measure_deposits(Trial& trial, const Identity& identity, Deposits plan) {
  constexpr double kSigmas = 16;
  std::vector<std::vector<Projection>> by_step;
  for (const std::int64_t n : plan.steps) {
    load(trial, identity, plan);
    by_step.push_back(project(trial, plan, n));
  }
  const Deposits blank = plan;
  std::set<std::size_t> loudest;
  for (std::size_t array = 0; array < plan.scales.size(); ++array) {
    if (!counts(plan.scales[array])) continue;
    const auto top =
        std::ranges::max_element(by_step, {}, [=](auto& all) { return all[array].squares; });
    const double norm = std::sqrt((*top)[array].squares);
    plan.scales[array] = counts(norm) ? norm : HUGE_VAL;
    if (norm > 0) loudest.insert(top - by_step.begin());
  }
  for (const std::size_t sample : loudest) {
    load(trial, identity, blank);
    trial.step(plan.steps[sample]);
    const StateCopy result = trial.copy_state();
    load(trial, identity, blank);
    trial.state().scale(1 + 0x1p-22);
    trial.step(plan.steps[sample]);
    result.add_to_state(-1);
    const Sketch round_off = trial.state().sketch();
    for (std::size_t array = 0; array < plan.scales.size(); ++array)
      plan.scales[array] =
          std::max(plan.scales[array], kSigmas * round_off.norm(array) / kHarmless);
  }
  for (const auto& projections : by_step) plan.sums.push_back(sum_of(projections, plan.scales));
  return plan;
}

std::string compare_deposits(Trial& trial, const Identity& stored, std::int64_t steps_done) {
  const Deposits& then = stored.deposits;
  if (stored.amplitude == 0 && trial.subject().initial == nullptr) return "";
  const auto arrays = static_cast<double>(std::ranges::count_if(then.scales, counts));
  const auto end = std::min(steps_done, trial.subject().last_step);
  for (std::size_t i = 0; i < then.steps.size() && then.steps[i] < end; ++i) {
    load(trial, stored, then);
    const auto now = project(trial, then, then.steps[i]);
    bool differs = differ(sum_of(now, then.scales), then.sums[i], kHarmless * std::sqrt(arrays));
    for (std::size_t array = 0; array < now.size(); ++array)
      differs = differs || (then.scales[array] == 0 && now[array].squares > 0);
    if (trial.subject().comm->all_reduce(differs ? 1 : 0, MPI_MAX) > 0) {
      return fmt::format(
          "its step {} left other values in an array with no energy, as with another weight or "
          "window for an image",
          then.steps[i]);
    }
  }
  return "";
}

}  // namespace sbx::run
