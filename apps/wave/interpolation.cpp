#include "interpolation.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <utility>

namespace wave {
namespace {

/// Of the filter that resamples a wavelet, in samples or steps.
constexpr double kRadius = 16;

}  // namespace

double windowed_sinc(double distance, double radius, double shape) {
  if (distance == 0) return 1;
  if (std::abs(distance) >= radius) return 0;
  const double angle = std::numbers::pi * distance;
  const double inside = std::sqrt(1 - (distance / radius) * (distance / radius));
  return std::sin(angle) / angle * std::cyl_bessel_i(0, shape * inside) /
         std::cyl_bessel_i(0, shape);
}

double SampledWavelet::end_s(double dt_s) const {
  return first_s + interval_s * std::ssize(samples) + kRadius * std::max(dt_s, interval_s);
}

double SampledWavelet::at(double time_s, double dt_s) const {
  // Within 2e-5 up to 0.8 of the Nyquist frequency.
  constexpr double kShape = 10;
  constexpr double kRoundOff = 1e-6;
  const double centre = (time_s - first_s) / interval_s;
  const double width = std::max(dt_s / interval_s, 1.0);
  const bool is_sample = width < 1 + kRoundOff && std::abs(centre - std::round(centre)) < kRoundOff;
  const double reach = is_sample ? 0.5 : kRadius * width;
  const double first = std::max(std::ceil(centre - reach), 0.0);
  const double last = std::min<double>(std::floor(centre + reach), std::ssize(samples) - 1);
  if (!(first <= last)) return 0;
  if (is_sample) return samples[std::llround(first)];
  double sum = 0;
  for (auto i = std::llround(first); i <= std::llround(last); ++i)
    sum += samples[i] * windowed_sinc((i - centre) / width, kRadius, kShape);
  return sum / width;
}

double SampledWavelet::peak() const {
  const auto [least, most] = std::ranges::minmax(samples);
  return std::max(-least, most);
}

double SampledWavelet::typical_hz() const {
  const double unit = peak();
  double squares = 0;
  double changes = 0;
  for (double before = 0; const double sample : samples) {
    squares += std::pow(sample / unit, 2);
    changes += std::pow((sample - std::exchange(before, sample)) / unit, 2);
  }
  return std::sqrt(changes / squares) / (2 * std::numbers::pi * interval_s);
}

}  // namespace wave
