#include "run/save_fit.hpp"

#include <algorithm>
#include <cfloat>
#include <cmath>
#include <numeric>

#include "base/square.hpp"

namespace sbx::run {
namespace {

/// Of the energy, by promise 2.
constexpr double kMostChangeBySave = 1e-3;
constexpr int kMostTries = 4;
/// A try aims at this share of the bound, so that the next save's first try fits too.
constexpr double kAim = 0.7;
/// The error is read at up to this share of the energy: well over the energy's round-off, and small
/// enough that a nonlinear energy is still quadratic in it.
constexpr double kLiftedShare = 1e-5;
/// An error that gives no finite energy counts as so many times the bound.
constexpr double kExcessWithNoReading = 64;

}  // namespace

double SaveFit::total(const Share& share) const { return comm_->all_reduce(share(), MPI_SUM); }

std::vector<double> SaveFit::distances_from_zero() const {
  std::vector<double> ends(2 * state_->size(), HUGE_VAL);
  state_->for_each([&](auto values, std::size_t array) {
    if (values.empty()) return;
    const auto [lowest, highest] = std::ranges::minmax(values);
    ends[2 * array] = lowest;
    ends[2 * array + 1] = -highest;
  });
  comm_->start_all_reduce(std::span(ends), MPI_MIN).wait();
  std::vector<double> distances(state_->size());
  for (std::size_t array = 0; array < distances.size(); ++array)
    distances[array] = std::max({ends[2 * array], ends[2 * array + 1], 0.0});
  return distances;
}

// With x the `real` state and x + e in the arrays, E(x + k e) + E(x - k e) - 2 E(x) is 2 k^2 times
// the energy of e, whatever the weights and any background. An energy may take the logarithm of a
// density, so an array of one sign keeps that.
double SaveFit::energy_of_error(const Share& share, const StateCopy& real, double energy,
                                double lift) const {
  const std::vector<double> distances = distances_from_zero();
  real.add_to_state(-1);
  const std::vector<double> errors = state_->largest();
  for (std::size_t array = 0; array < errors.size(); ++array) {
    if (distances[array] > 0 && errors[array] > 0)
      lift = std::clamp(distances[array] / errors[array] / 2, 1.0, lift);
  }
  real.merge_with_state([=](double error, double was) { return was + lift * error; });
  const double above = total(share) - energy;
  real.merge_with_state([](double now, double was) { return now == was ? was : 2 * was - now; });
  const double below = total(share) - energy;
  // The solver may sum in float, which hides so much.
  const double unseen = 2 * FLT_EPSILON * std::abs(energy);
  return (std::abs(above + below) + unseen) / 2 / base::square(lift);
}

bool SaveFit::find_unit(const StateCopy& real, double least_unit, double error_energy,
                        const std::function<std::optional<double>()>& read_error) {
  bool fits = false;
  for (int tries = 0; tries < kMostTries && !fits; ++tries) {
    checkpointer_->set_unit(least_unit * unit_factor_);
    const auto error = checkpointer_->round_trip(*comm_, error_energy) > 0 ? read_error() : 0;
    real.put_back();
    if (!error) break;
    const double excess = comm_->all_reduce(
        std::isfinite(*error) ? *error / error_energy : kExcessWithNoReading, MPI_MAX);
    fits = excess <= 1;
    if (!fits || excess < kAim) unit_factor_ = std::max(unit_factor_ * excess / kAim, 1.0);
  }
  if (!fits) unit_factor_ = 1;
  return fits;
}

bool SaveFit::fit(const Share& share, std::optional<double> known_energy, double least_unit,
                  double error_energy) {
  const double energy = known_energy ? *known_energy : total(share);
  const double lift = std::fmax(std::sqrt(kLiftedShare * std::abs(energy) / error_energy), 1);
  bool fits = false;
  // The copy's memory is free again before the piece is coded.
  checkpointer_->lend_memory(state_->bytes());
  {
    const StateCopy real(*state_, *checkpointer_);
    fits = find_unit(real, least_unit, error_energy, [&]() -> std::optional<double> {
      if (!comm_->all(std::abs(total(share) - energy) <= kMostChangeBySave * std::abs(energy)))
        return {};
      return energy_of_error(share, real, energy, lift);
    });
  }
  checkpointer_->lend_memory(0);
  return fits;
}

bool SaveFit::fit(Trial& trial, const Findings& findings, double price, double error_energy) {
  const double probe_energy = std::reduce(findings.shares.begin(), findings.shares.end());
  const double lift = std::sqrt(price * probe_energy) / std::sqrt(error_energy);
  const StateCopy& real = trial.real_state();
  return find_unit(real, findings.item_unit * findings.report_unit, error_energy, [&] {
    // As loud as a probe, it drowns any background that the energy takes away.
    real.merge_with_state(
        [=, &findings](double now, double was) { return (now - was) * lift * findings.amplitude; });
    return std::abs(trial.rough_energy(findings.amplitude)) / probe_energy * error_energy;
  });
}

}  // namespace sbx::run
