// Values between samples, in space and in time, by a sinc under a Kaiser window.
#pragma once

#include <cstdint>
#include <vector>

namespace wave {

/// The weight of a sample that is `distance` intervals away, which is 0 from `radius` on. A higher
/// `shape` has less ripple, over a narrower band.
double windowed_sinc(double distance, double radius, double shape);

/// A wavelet from a file. It is 0 beyond its samples.
struct SampledWavelet {
  double first_s = 0;
  double interval_s = 0;
  std::vector<double> samples{};

  /// Without the frequencies that steps of `dt_s` cannot hold.
  [[nodiscard]] double at(double time_s, double dt_s) const;
  /// After this time `at` gives 0.
  [[nodiscard]] double end_s(double dt_s) const;
  [[nodiscard]] double peak() const;
  /// The root mean square of its frequencies.
  [[nodiscard]] double typical_hz() const;
};

}  // namespace wave
