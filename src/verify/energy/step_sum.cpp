#include "verify/energy/step_sum.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/square.hpp"
#include "verify/local_steps.hpp"
#include "verify/step_checks.hpp"

namespace sbx::run {
namespace {

using base::square;

double energy_of_state(Trial& trial, const Identity& identity, const Findings& findings) {
  const double size = amplitude_reaching(trial.state().largest(), identity, findings);
  if (!std::isnormal(size)) return size;
  const double unit = power_of_two_above(size);
  return findings.report_unit * std::abs(trial.rough_energy(unit)) * unit * unit;
}

}  // namespace

StepSum::StepSum(const Subject& subject, std::int64_t steps_done)
    : state_(subject.state),
      first_(*subject.state, *subject.checkpointer),
      first_step_(steps_done),
      sums_(state_->size()) {
  state_->for_each([&]<class T>(std::span<T> values, std::size_t array) {
    sums_[array] = std::vector<T>(values.size());
  });
}

void StepSum::add(std::span<const double> amplitudes, double allowance, const Findings& findings) {
  constexpr std::int64_t kStepsBetweenTerms = 16;
  state_->for_each([&]<class T>(std::span<T> values, std::size_t array) {
    auto& sum = std::get<std::vector<T>>(sums_[array]);
    std::ranges::transform(sum, values, sum.begin(), std::plus{});
  });
  amplitudes_.resize(amplitudes.size());
  std::ranges::transform(amplitudes_, amplitudes, amplitudes_.begin(), std::plus{});
  allowances_ += allowance;
  highest_allowance_ = std::max(highest_allowance_, allowance);
  if (steps_++ % kStepsBetweenTerms == 0) note_terms(findings);
}

void StepSum::note_terms(const Findings& findings) {
  constexpr double kUnshaped = 0.01;  // The coder rounds the errors that it keeps.
  for (const UseCost& cost : findings.costs) {
    for (const auto& [sensitivity, first, second, harm] : cost.groups) {
      summed_gain_ = std::max(summed_gain_, (square(1 + first + second) + kUnshaped) / harm);
      end_gain_ = std::max(end_gain_, 2 * (1 + square(1 + first) + square(second)) / harm);
    }
  }
  double round_off = state_->highest_squares(findings.round_off);
  for (std::size_t array = 0; array < sums_.size(); ++array) {
    const auto squares = [](const auto& sum) {
      return std::transform_reduce(sum.begin(), sum.end(), 0.0, std::plus{},
                                   [](double value) { return value * value; });
    };
    if (findings.round_off[array] > 0)
      round_off += findings.round_off[array] * std::visit(squares, sums_[array]);
  }
  round_off_ = std::max(round_off_, findings.report_unit * round_off);
}

void StepSum::subtract_state(double factor) {
  state_->for_each([&]<class T>(std::span<T> values, std::size_t array) {
    auto& sum = std::get<std::vector<T>>(sums_[array]);
    std::ranges::transform(sum, values, sum.begin(), [=](double total, double value) {
      return static_cast<T>(total - factor * value);
    });
  });
}

// Real exchanges are needed only where the source has reached one.
void StepSum::subtract_later_sources(Trial& trial, const Identity& identity,
                                     const Findings& findings) {
  const LocalSteps local(trial, identity, findings);
  const auto end = std::min(first_step_ + steps_, findings.end_of_sources);
  for (auto n = first_step_ + 1; n < end; ++n) {
    trial.load_rest();
    const bool is_silent = local.locally(0, [&] { trial.step(n); }).silent;
    if (trial.subject().comm->all_reduce(is_silent ? 1 : 0, MPI_MIN) == 0) {
      trial.load_rest();
      trial.step(n);
    }
    subtract_state(1);
  }
}

Jump StepSum::check(Trial& trial, const Identity& identity, const Findings& findings,
                    double budget) {
  const auto steps = static_cast<double>(steps_);
  // A `step(n)` gets the whole sum, so that its own source counts once.
  const double factor = findings.linear_in_sources ? steps : 1;
  // The results' sum is that of the states, with the last in place of the first.
  first_.add_to_state(-1);
  state_->for_each([&]<class T>(std::span<T> values, std::size_t array) {
    auto& sum = std::get<std::vector<T>>(sums_[array]);
    for (std::size_t i = 0; i < values.size(); ++i)
      sum[i] += std::exchange(values[i], static_cast<T>(sum[i] / factor));
  });
  for (double& amplitude : amplitudes_) amplitude /= factor;
  findings.linear_in_sources ? trial.advance(amplitudes_) : trial.step(first_step_);
  subtract_state(factor);
  if (!findings.linear_in_sources) subtract_later_sources(trial, identity, findings);
  state_->for_each([&]<class T>(std::span<T> values, std::size_t array) {
    std::ranges::copy(std::get<std::vector<T>>(sums_[array]), values.begin());
  });

  const double energy = energy_of_state(trial, identity, findings);
  const double round_off =
      steps * trial.subject().comm->all_reduce(std::isfinite(round_off_) ? round_off_ : 0, MPI_SUM);
  const double luck = 2 * square(1 + 4 * findings.spread);
  const double noise = summed_gain_ * allowances_ + end_gain_ * highest_allowance_;
  return {.first_step = first_step_,
          .last_step = first_step_ + steps_,
          .imbalance = energy,
          .limit = luck * (std::max(noise, budget) + round_off)};
}

double StepSum::error_by_replay(Trial& trial, const Identity& identity,
                                const Findings& findings) const {
  trial.load_real_state();
  const StateCopy last = trial.copy_state();
  first_.put_back();
  for (std::int64_t n = first_step_; n < first_step_ + steps_; ++n) trial.step(n);
  last.add_to_state(-1);
  return energy_of_state(trial, identity, findings);
}

}  // namespace sbx::run
