#include "run/checks/residual.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <optional>
#include <utility>

#include "run/allotment.hpp"
#include "run/checks/step_checks.hpp"

namespace sbx::run {

Residual::Residual(Trial& trial, const Identity& identity, const Findings& findings, std::int64_t n,
                   std::vector<double> amplitudes)
    : trial_(&trial),
      identity_(&identity),
      findings_(&findings),
      n_(n),
      amplitudes_(std::move(amplitudes)) {
  if (findings.linear_in_sources) trial.silence(identity.typical_step);
}

void Residual::take_real_step(double scale) {
  trial_->load_real_state();
  trial_->state().scale(scale);
  findings_->linear_in_sources ? trial_->advance(amplitudes_) : trial_->step(n_);
}

void Residual::take_exact_step(double scale) {
  take_real_step(scale);
  const double own = trial_->state().highest_squares(findings_->round_off);
  foreseen_round_off_ = findings_->report_unit * trial_->subject().comm->all_reduce(own, MPI_SUM);
}

double Residual::take(int draw, double allowance) {
  State& state = trial_->state();
  const Subject& subject = trial_->subject();
  const double noise = std::sqrt(allowance / findings_->report_unit);
  // Neither factor has few digits, which would round alike.
  const double nudge = 0.7 * std::sqrt(subject.precision);
  const double low = 1 + 2.3 * draw * nudge;
  const double high = low + nudge;
  Allotment allotment(trial_->exchanger(), findings_->costs);

  take_exact_step(low);
  std::optional<StateCopy> sum = trial_->copy_state();

  // It is aside once more, so that the next step has the same noise.
  trial_->exchanger().aside([&] {
    allotment.inject(noise, Allotment::Shaped::yes);
    take_real_step(high);
  });
  sum->add_to_state(-1);
  sum.emplace(state, *subject.checkpointer);

  trial_->load_real_state();
  state.for_each([&]<class T>(std::span<T> values, std::size_t /*array*/) {
    for (T& value : values) value = static_cast<T>(value * high) - static_cast<T>(value * low);
  });
  // A `step(n)` cannot be silenced, so its sources are drowned.
  double boost = 1;
  if (!findings_->linear_in_sources) {
    const double probe = std::reduce(findings_->shares.begin(), findings_->shares.end());
    const double size = std::max(amplitude(), noise / std::sqrt(probe));
    if (std::isnormal(size)) boost = power_of_two_above(findings_->amplitude / size);
  }
  state.scale(boost);
  allotment.inject(boost * noise, Allotment::Shaped::yes);
  const bool may_be_odd = findings_->period > 1 || n_ < findings_->first_lossy_step;
  trial_->step(may_be_odd && !findings_->linear_in_sources ? n_ : identity_->typical_step);
  allotment.inject(0);
  state.scale(-1 / boost);
  sum->add_to_state(1);
  return energy();
}

// The step is linear, so the exact step of a scaled state is known, and the noise can go through a
// state at rest, whose blocks send nothing. The scaling rounds too, which only raises the result.
double Residual::take_from_above(double allowance) {
  State& state = trial_->state();
  const Subject& subject = trial_->subject();
  const double noise = std::sqrt(allowance / findings_->report_unit);
  // It is the same number in either type.
  const double high = static_cast<float>(1 + std::max(0.7 * std::sqrt(subject.precision), 1.3e-5));
  Allotment allotment(trial_->exchanger(), findings_->costs);

  take_exact_step(1);
  std::optional<StateCopy> sum = trial_->copy_state();
  std::vector<double> amplitudes = amplitudes_;
  for (double& amplitude : amplitudes) amplitude *= high;
  allotment.inject(noise, Allotment::Shaped::yes);
  trial_->exchanger().aside([&] {
    trial_->load_real_state();
    state.scale(high);
    trial_->advance(amplitudes);
  });
  sum->merge_with_state([=](double noisy, double exact) { return high * exact - noisy; });
  sum.emplace(state, *subject.checkpointer);

  trial_->load_rest();
  trial_->advance(std::vector<double>(amplitudes.size()));
  allotment.inject(0);
  sum->add_to_state(1);
  return energy();
}

double Residual::energy() {
  const double size = amplitude();
  if (!std::isfinite(size)) return size;
  if (!std::isnormal(size)) return 0;
  const double unit = power_of_two_above(size);
  return findings_->report_unit * std::abs(trial_->rough_energy(unit)) * unit * unit;
}

double Residual::amplitude() {
  return amplitude_reaching(trial_->state().largest(), *identity_, *findings_);
}

}  // namespace sbx::run
