#include "physics/near_field.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>
#include <numeric>

#include "stopwatch.hpp"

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

/// The steps that the slower wave takes over half a cell.
std::int64_t stride_of(const Problem& problem, double source_speed, double receiver_speed) {
  constexpr double kStrideCells = 0.5;
  constexpr double kMostSteps = 1e12;
  const double slower = std::min(source_speed, receiver_speed);
  const double steps = kStrideCells * widest_cell_m(problem) / slower / problem.dt_s;
  return std::llround(std::ceil(std::min(steps, kMostSteps)));
}

double slowest(std::span<const double> speeds) {
  return speeds.empty() ? HUGE_VAL : std::ranges::min(speeds);
}

/// A wavelet from a file is dear to interpolate, and each step's value is wanted many times.
class WaveletTable {
 public:
  /// It keeps the values of `count` steps from `first`.
  WaveletTable(const Problem& problem, const Source& source, std::int64_t first, std::int64_t count)
      : problem_(problem), source_(source), first_(first), values_(count, NAN) {}

  double at(std::int64_t step) {
    double unkept = NAN;
    const bool is_kept = step >= first_ && step - first_ < std::ssize(values_);
    double& value = is_kept ? values_[step - first_] : unkept;
    if (std::isnan(value)) value = problem_.wavelets({&source_, 1}, step)[0];
    return value;
  }

 private:
  const Problem& problem_;
  Source source_;
  std::int64_t first_;
  std::vector<double> values_;
};

}  // namespace

NearField::NearField(const Problem& problem, std::span<const double> source_speeds,
                     std::span<const double> receiver_speeds)
    : problem_(problem),
      source_speeds_(source_speeds.begin(), source_speeds.end()),
      receiver_speeds_(receiver_speeds.begin(), receiver_speeds.end()),
      series_(problem),
      end_step_(problem.last_firing_step() +
                kTerms * stride_of(problem, slowest(source_speeds), slowest(receiver_speeds))) {}

bool NearField::prepare_for(double seconds) {
  const Problem& problem = problem_;
  for (const Stopwatch watch; sources_done_ < problem.sources.size(); ++sources_done_) {
    if (watch.seconds() > seconds) return false;
    const Source& source = problem.sources[sources_done_];
    const double c = source_speeds_[sources_done_];
    for (std::int64_t number = 0; number < std::ssize(problem.receivers); ++number) {
      const Point& receiver = problem.receivers[number];
      if (!series_.reaches(source.point, receiver)) continue;
      const auto stride = stride_of(problem, c, receiver_speeds_[number]);
      const auto terms = in_differences(
          series_.between(source, c, receiver, receiver_speeds_[number]), stride * problem.dt_s);
      auto& weights = weights_[{source.peak_hz, source.delay_s}][stride][number];
      for (std::int64_t n = 0; n < kTerms; ++n) weights[n] += source.amplitude / (c * c) * terms[n];
    }
  }
  return true;
}

void NearField::add_to(sbx::TraceTable& table, const sbx::TraceWindow& window) {
  if (has_ended(window.first_step)) return;
  prepare_for(HUGE_VAL);
  // A row has the field after its step.
  const auto first_step = window.first_step + 1;
  for (const auto& [wavelet, strides] : weights_) {
    const auto margin = (kTerms - 1) * std::min(strides.rbegin()->first, table.steps);
    WaveletTable unit(problem_,
                      {.peak_hz = wavelet.first, .delay_s = wavelet.second, .amplitude = 1},
                      first_step - margin, table.steps + 2 * margin);
    for (const auto& [stride, receivers] : strides) {
      const auto first = receivers.lower_bound(window.first_receiver);
      const auto end = receivers.lower_bound(window.first_receiver + table.receivers);
      for (std::int64_t row = 0; first != end && row < table.steps; ++row) {
        std::array<double, 2 * kTerms - 1> values{};
        for (auto step = first_step + row - kTerms * stride; double& value : values)
          value = unit.at(step += stride);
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
