#include "run/checks/unit_gauge.hpp"

#include <algorithm>
#include <cmath>

namespace sbx::run {
namespace {

constexpr std::uint64_t kSeed = 3;

}  // namespace

// Two definitions of one energy differ most for a rough state, and too high a unit only costs bits.
double safe_unit(double ratio) { return ratio > 0.25 && ratio < 1.02 ? 1 : ratio; }

// The client may have no step past those that it has taken, so the last of them stands in.
UnitGauge::UnitGauge(Trial& trial, std::span<const double> sizes, std::int64_t steps_done)
    : comm_(trial.subject().comm), state_(&trial.state()), due_step_(steps_done + 1) {
  const auto step = [&](std::int64_t n) { trial.step(std::min(n, trial.subject().last_step - 1)); };
  trial.load_real_state();
  step(steps_done);
  energy_ = trial.energy();
  sketch_ = state_->sketch();
  if (energy_ != 0) return;

  const Shelf after_one = trial.shelve();
  step(due_step_);
  const Shelf after_two = trial.shelve();
  // The faintest marker whose energy the client's sums can hold.
  for (const double amplitude : {0x1p-400, 0x1p-100, 0x1p-56, 0x1p-44}) {
    if (amplitude < 0x1p-100 && trial.subject().precision > 1e-10) continue;
    marker_.assign(sizes.begin(), sizes.end());
    for (double& size : marker_) size *= amplitude;
    after_one.put_back();
    state_->add_white(marker_, kSeed);
    step(due_step_);
    energy_ = trial.energy();
    if (energy_ != 0) break;
  }
  ++due_step_;
  sketch_ = state_->sketch();
  after_two.add_to_state(-1);
  marker_after_step_.emplace(trial.shelve());
}

void UnitGauge::prepare(std::int64_t steps_done) const {
  if (marker_after_step_ && steps_done + 1 == due_step_) state_->add_white(marker_, kSeed);
}

double UnitGauge::read(double share) const {
  constexpr double kMostMisfit = 0.02;
  const bool foretold = alike(sketch_, state_->sketch(), kMostMisfit);
  if (marker_after_step_) marker_after_step_->add_to_state(-1);
  const double unit = comm_->all_reduce(share, MPI_SUM) / energy_;
  if (!foretold || !(unit > 0) || !std::isfinite(unit)) return 0;
  return safe_unit(unit);
}

}  // namespace sbx::run
