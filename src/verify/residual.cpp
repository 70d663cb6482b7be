#include "verify/residual.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <optional>
#include <utility>

#include "record/allotment.hpp"
#include "verify/step_checks.hpp"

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

double Residual::take(int draw, double allowance, bool is_rough) {
  State& state = trial_->state();
  const Subject& subject = trial_->subject();
  const double noise = std::sqrt(allowance / findings_->report_unit);
  // Neither factor has few digits, which would round alike.
  const double nudge = 0.7 * std::sqrt(subject.precision);
  const double low = 1 + 2.3 * draw * nudge;
  const double high = low + nudge;
  Allotment allotment(trial_->exchanger(), findings_->costs);

  take_real_step(low);
  foreseen_round_off_ =
      findings_->report_unit *
      subject.comm->all_reduce(state.highest_squares(findings_->round_off), MPI_SUM);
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
  // Of so small a part, this share is a sixth of the whole state's last digit.
  trial_->rough_step(may_be_odd && !findings_->linear_in_sources ? n_ : identity_->typical_step,
                     is_rough ? std::sqrt(subject.precision) / 4 : 0);
  allotment.inject(0);
  state.scale(-1 / boost);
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
