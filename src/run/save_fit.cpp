#include "run/save_fit.hpp"

#include <algorithm>
#include <cmath>

#include "base/square.hpp"

namespace sbx::run {
namespace {

/// Of the energy, by promise 2.
constexpr double kMostChangeBySave = 1e-3;
constexpr int kMostTries = 4;
/// A try aims at this share of the bound, so that the next save's first try fits too.
constexpr double kAim = 0.7;
/// The error is read at this share of the energy: far over the energy's round-off, and small enough
/// that a nonlinear energy is still quadratic in it.
constexpr double kLiftedShare = 1e-4;
/// An error that gives no finite energy counts as so many times the bound.
constexpr double kExcessWithNoReading = 64;

// With x the `real` state and x + e in the arrays, E(x + k e) + E(x - k e) - 2 E(x) is 2 k^2 times
// the energy of e, whatever the weights and any background. It spoils the arrays.
double energy_of_error(const SaveFit::TotalEnergy& total, const StateCopy& real, double energy,
                       double lift) {
  const auto change_with_error_times = [&](double factor) {
    real.merge_with_state(
        [=](double now, double was) { return now == was ? was : was + factor * (now - was); });
    return total() - energy;
  };
  const double above = change_with_error_times(lift);
  const double below = change_with_error_times(-1);
  return std::abs(above + below) / 2 / base::square(lift);
}

}  // namespace

bool SaveFit::fit(const TotalEnergy& total, double energy, double least_unit, double error_energy) {
  const double lift = std::fmax(std::sqrt(kLiftedShare * std::abs(energy) / error_energy), 1);
  bool fits = false;
  // The copy's memory is free again before the piece is coded.
  checkpointer_->lend_memory(state_->bytes());
  {
    const StateCopy real(*state_, *checkpointer_);
    for (int tries = 0; tries < kMostTries && !fits; ++tries) {
      checkpointer_->set_unit(least_unit * unit_factor_);
      double excess = 0;
      if (checkpointer_->round_trip(*comm_, error_energy) > 0) {
        if (!comm_->all(std::abs(total() - energy) <= kMostChangeBySave * std::abs(energy))) break;
        excess = energy_of_error(total, real, energy, lift) / error_energy;
        excess = comm_->all_reduce(std::isfinite(excess) ? excess : kExcessWithNoReading, MPI_MAX);
      }
      fits = excess <= 1;
      if (!fits) real.put_back();
      if (!fits || excess < kAim) unit_factor_ = std::max(unit_factor_ * excess / kAim, 1.0);
    }
    real.put_back();
  }
  checkpointer_->lend_memory(0);
  if (!fits) unit_factor_ = 1;
  return fits;
}

}  // namespace sbx::run
