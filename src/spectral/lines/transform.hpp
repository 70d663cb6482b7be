// Discrete Fourier transforms of a bundle of lines, of any length and with no bias. As in FFTW,
// `forward` has the sign -1, and `backward` after it gives `n` times the input.
#pragma once

#include <complex>
#include <cstdint>
#include <span>
#include <vector>

#include "spectral/lines/bundle.hpp"
#include "spectral/lines/passes.hpp"

namespace sbx::spectral {

/// The time for `n` complex points, in rough units; infinite if a prime factor is over `kMaxRadix`.
double direct_cost(std::int64_t n);

/// The length from `least` on whose transform is quickest.
std::int64_t quickest_length(std::int64_t least);

/// One line's transform, for making tables.
std::vector<std::complex<double>> transformed(std::span<const std::complex<double>> line,
                                              Direction direction);

template <class T>
class Transform {
 public:
  explicit Transform(std::int64_t n);

  [[nodiscard]] std::int64_t size() const { return n_; }

  /// `in` and `out` may be the same.
  void run(Direction direction, const Point<T>* in, Point<T>* out);
  void forward(const Point<T>* in, Point<T>* out) { run(Direction::forward, in, out); }
  void backward(const Point<T>* in, Point<T>* out) { run(Direction::backward, in, out); }

 private:
  void run_passes(Direction direction, const Point<T>* in, Point<T>* out);

  std::int64_t n_;
  std::vector<Pass<T>> passes_;
  std::vector<Point<T>> scratch_;  ///< As long as the passes' transform.

  /// With a large prime factor, the transform is a longer convolution with a chirp (Bluestein).
  std::vector<ComplexConstant<T>> chirp_;
  std::vector<ComplexConstant<T>> chirp_spectrum_;
  std::vector<Point<T>> padded_;
};

/// Between `n` real values and the wavenumbers from 0 to `n / 2`, in place.
template <class T>
class RealTransform {
 public:
  explicit RealTransform(std::int64_t n);

  [[nodiscard]] std::int64_t size() const { return n_; }
  [[nodiscard]] std::int64_t wavenumbers() const { return n_ / 2 + 1; }

  /// `bundle` has `wavenumbers()` points, whose `as_lanes` start with the real values.
  void forward(Point<T>* bundle);
  /// Ignores the imaginary parts that the spectrum of real values cannot have.
  void backward(Point<T>* bundle);

 private:
  std::int64_t n_;
  Transform<T> complex_;  ///< An even line is taken as half as many complex values.
  std::vector<ComplexConstant<T>> forward_twiddles_;
  std::vector<ComplexConstant<T>> backward_twiddles_;
  std::vector<Point<T>> whole_;  ///< An odd line, as complex values.
};

}  // namespace sbx::spectral
