#include "verify/residual.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <memory>
#include <numeric>
#include <optional>
#include <utility>

#include "base/checksum.hpp"
#include "record/allotment.hpp"
#include "verify/step_checks.hpp"

namespace sbx::run {
namespace {

/// The checksums of the operators' inputs, while a step is heard.
thread_local std::vector<std::uint64_t>* heard_inputs = nullptr;

/// Whether the operators of `step` have inputs, and all are among the arrays that it began with.
/// Only those count whose `round_off` is known.
bool reads_only(State& state, std::span<const double> round_off,
                const std::function<void()>& step) {
  std::vector<std::uint64_t> arrays;
  state.for_each([&](auto values, std::size_t array) {
    if (round_off[array] > 0) arrays.push_back(base::checksum(std::as_bytes(values)));
  });
  std::vector<std::uint64_t> inputs;
  const auto stop = [](auto* /*heard*/) { heard_inputs = nullptr; };
  const std::unique_ptr<decltype(inputs), decltype(stop)> hearing(heard_inputs = &inputs, stop);
  step();
  const auto is_array = [&](std::uint64_t input) { return std::ranges::count(arrays, input) > 0; };
  return !inputs.empty() && std::ranges::all_of(inputs, is_array);
}

/// The highest mean square of any line through this rank's box, or of any plane.
template <class T>
double loudest_part(std::span<T> values, const Part& part, bool of_planes) {
  if (part.indices) return HUGE_VAL;
  const Index3& extent = part.box.extent;
  double loudest = 0;
  for (std::size_t axis = 0; axis < 3 && !values.empty(); ++axis) {
    Index3 parts = extent;
    for (std::size_t other = 0; other < 3; ++other) {
      if ((other == axis) != of_planes) parts.at(other) = 1;
    }
    if (!of_planes && part.grid.at(axis) == 1) continue;
    Index3 stride = dense_strides(parts);
    std::ranges::transform(stride, parts, stride.begin(),
                           [](auto apart, auto count) { return count > 1 ? apart : 0; });
    std::vector<double> sums(volume(parts));
    for (std::int64_t row = 0; row < extent[0] * extent[1]; ++row) {
      double* sum = &sums[row / extent[1] * stride[0] + row % extent[1] * stride[1]];
      const auto line = values.subspan(row * extent[2], extent[2]);
      const auto square = [](double value) { return value * value; };
      if (stride[2] == 0) {
        *sum += std::transform_reduce(line.begin(), line.end(), 0.0, std::plus{}, square);
      } else {
        for (const double value : line) *sum++ += square(value);
      }
    }
    loudest = std::max(loudest, std::ranges::max(sums) * static_cast<double>(sums.size()) /
                                    static_cast<double>(values.size()));
  }
  return loudest;
}

}  // namespace

Residual::Residual(Trial& trial, const Identity& identity, const Findings& findings, std::int64_t n,
                   std::vector<double> amplitudes)
    : trial_(&trial),
      identity_(&identity),
      findings_(&findings),
      n_(n),
      amplitudes_(std::move(amplitudes)) {
  if (findings.linear_in_sources) trial.silence(identity.typical_step);
}

void Residual::note_input(std::span<const std::byte> values) {
  if (heard_inputs != nullptr) heard_inputs->push_back(base::checksum(values));
}

bool Residual::read_the_state() const { return trial_->subject().comm->all(has_read_the_state_); }

void Residual::load_real_state(double scale) {
  trial_->load_real_state();
  trial_->state().scale(scale);
}

void Residual::take_real_step() {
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

  load_real_state(low);
  has_read_the_state_ = reads_only(state, findings_->round_off, [this] { take_real_step(); });
  foreseen_round_off_ =
      findings_->report_unit *
      subject.comm->all_reduce(state.highest_squares(findings_->round_off), MPI_SUM);
  std::optional<StateCopy> sum = trial_->copy_state();

  // It is aside once more, so that the next step has the same noise.
  trial_->exchanger().aside([&] {
    allotment.inject(noise, Allotment::Shaped::yes);
    load_real_state(high);
    take_real_step();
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
    const double size = std::max(amplitude_reaching(state.largest(), *identity_, *findings_),
                                 noise / std::sqrt(probe));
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

// A transform spreads its round-off over whole lines or planes, by the mean square of each. The
// findings have that of a state in which all are alike.
double Residual::most_by_whole_blocks() {
  State& state = trial_->state();
  const bool of_planes = std::ranges::all_of(findings_->costs, [&](const UseCost& cost) {
    return trial_->exchanger().census(cost.plan).stands_for_fft;
  });
  double most = 0;
  state.for_each([&](auto values, std::size_t array) {
    const double weight =
        findings_->round_off[array] * static_cast<double>(volume(state[array].grid));
    if (weight > 0) most = std::max(most, weight * loudest_part(values, state[array], of_planes));
  });
  const comm::Communicator& comm = *trial_->subject().comm;
  return most / comm.all_reduce(state.highest_squares(findings_->round_off), MPI_SUM);
}

double Residual::energy() { return energy_of_state(*trial_, *identity_, *findings_); }

}  // namespace sbx::run
