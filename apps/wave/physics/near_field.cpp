#include "physics/near_field.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>
#include <numeric>

namespace wave {
namespace {

constexpr std::int64_t kTerms = NearFieldSeries::kTerms;

/// Turns a series in `omega^2` into one in `(2 sin(omega interval / 2))^2`, which is minus a second
/// difference.
NearFieldSeries::Terms in_differences(const NearFieldSeries::Terms& terms, double interval_s) {
  constexpr NearFieldSeries::Terms kSquaredAngle{0, 1, 1.0 / 12, 1.0 / 90, 1.0 / 560};
  NearFieldSeries::Terms sum{};
  for (auto n = kTerms - 1; n >= 0; --n) {
    NearFieldSeries::Terms next{terms[n]};
    for (std::int64_t i = 0; i < kTerms; ++i) {
      for (std::int64_t j = 1; i + j < kTerms; ++j)
        next[i + j] += sum[i] * kSquaredAngle[j] / (interval_s * interval_s);
    }
    sum = next;
  }
  return sum;
}

/// Minus the second difference, applied to the middle of `values` 0, 1, 2 and more times.
NearFieldSeries::Terms even_differences(std::array<double, 2 * kTerms - 1> values) {
  NearFieldSeries::Terms all{};
  for (std::int64_t n = 0; n < kTerms; ++n) {
    const auto middle = kTerms - 1 - n;
    all[n] = values[middle];
    for (std::int64_t i = 0; i < 2 * middle - 1; ++i)
      values[i] = 2 * values[i + 1] - values[i] - values[i + 2];
  }
  return all;
}

}  // namespace

NearField::NearField(const Problem& problem, std::span<const double> source_speeds,
                     std::span<const double> receiver_speeds,
                     const std::function<void()>& still_working)
    : problem_(problem) {
  if (problem.sources.empty() || problem.receivers.empty()) return;
  constexpr double kStrideCells = 0.5;
  const double slowest =
      std::min(std::ranges::min(source_speeds), std::ranges::min(receiver_speeds));
  constexpr double kMostSteps = 1e12;
  const double steps = kStrideCells * widest_cell_m(problem) / slowest / problem.dt_s;
  stride_ = std::llround(std::ceil(std::min(steps, kMostSteps)));
  NearFieldSeries series(problem);
  for (auto speed = source_speeds.begin(); const Source& source : problem.sources) {
    const double c = *speed++;
    still_working();
    for (std::int64_t number = 0; number < std::ssize(problem.receivers); ++number) {
      const Point& receiver = problem.receivers[number];
      if (!series.reaches(source.point, receiver)) continue;
      const auto terms = in_differences(
          series.between(source, c, receiver, receiver_speeds[number]), stride_ * problem.dt_s);
      auto& weights = weights_[{source.peak_hz, source.delay_s}][number];
      for (std::int64_t n = 0; n < kTerms; ++n) weights[n] += source.amplitude / (c * c) * terms[n];
    }
  }
}

void NearField::add_to(sbx::TraceTable& table, const sbx::TraceWindow& window) const {
  for (const auto& [wavelet, receivers] : weights_) {
    const auto first = receivers.lower_bound(window.first_receiver);
    const auto end = receivers.lower_bound(window.first_receiver + table.receivers);
    const Source unit{.peak_hz = wavelet.first, .delay_s = wavelet.second, .amplitude = 1};
    for (std::int64_t row = 0; first != end && row < table.steps; ++row) {
      std::array<double, 2 * kTerms - 1> values{};
      // A row has the field after its step.
      for (auto step = window.first_step + row + 1 - kTerms * stride_; double& value : values)
        value = problem_.wavelets({&unit, 1}, step += stride_)[0];
      const auto differences = even_differences(values);
      if (differences == Terms{}) continue;
      for (auto receiver = first; receiver != end; ++receiver) {
        const auto& [number, weights] = *receiver;
        table.samples[row * table.receivers + number - window.first_receiver] +=
            std::inner_product(weights.begin(), weights.end(), differences.begin(), 0.0);
      }
    }
  }
}

bool keeps_false_event(const Problem& problem, const Point& source, const Point& receiver) {
  if (problem.between_nodes) return coincide(problem, source, receiver);
  constexpr double kBesideLineCells = 3.5;
  const auto apart_m = problem.apart_m(source, receiver);
  int axes_apart = 0;
  for (int axis = 0; axis < 3; ++axis)
    axes_apart += apart_m[axis] > kBesideLineCells * problem.spacing_m[axis] ? 1 : 0;
  return axes_apart <= 1;
}

}  // namespace wave
