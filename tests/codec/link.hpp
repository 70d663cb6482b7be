// Test data, and an encoder joined to its decoder.
#pragma once

#include <cmath>
#include <numbers>
#include <numeric>
#include <random>
#include <vector>

#include "codec/block/block_codec.hpp"
#include "codec/block/views.hpp"

namespace sbx::codec {

/// Plane waves of unit total power, with at least three points to a wave and 25 steps to a period.
class Waves {
 public:
  explicit Waves(unsigned seed) {
    std::mt19937 random(seed);
    std::uniform_real_distribution<double> uniform(-1, 1);
    for (auto& wave : waves_) {
      for (auto& number : wave) number = uniform(random);
    }
  }

  template <class T>
  [[nodiscard]] std::vector<T> at(const Index3& extent, double step, double amplitude = 1) const {
    std::vector<T> values(volume(extent));
    for (std::int64_t n = 0; n < volume(extent); ++n) {
      const Index3 node{n / extent[2] / extent[1], n / extent[2] % extent[1], n % extent[2]};
      double sum = 0;
      for (const auto& [kx, ky, kz, phase] : waves_) {
        sum += std::cos(kx * node[0] + ky * node[1] + kz * node[2] + 3 * phase -
                        0.14 * std::hypot(kx, ky, kz) * step);
      }
      values[n] = static_cast<T>(amplitude * sum / std::sqrt(waves_.size() / 2));
    }
    return values;
  }

 private:
  std::array<std::array<double, 4>, 8> waves_{};
};

struct Errors {
  double rms = 0;
  double largest = 0;
  double mean = 0;
};

template <class T>
Errors errors_of(const std::vector<T>& delivered, const std::vector<T>& sent) {
  long double squares = 0;
  long double sum = 0;
  double largest = 0;
  for (std::size_t i = 0; i < sent.size(); ++i) {
    const long double error = static_cast<long double>(delivered[i]) - sent[i];
    squares += error * error;
    sum += error;
    largest = std::max(largest, static_cast<double>(std::abs(error)));
  }
  return {static_cast<double>(std::sqrt(squares / sent.size())), largest,
          static_cast<double>(sum / sent.size())};
}

/// An order with the same noise for all of a block.
struct Request {
  Effort effort = Effort::full;
  Noise noise;
  double max_error = INFINITY;
  std::int64_t memory_bytes = 0;
  bool strict = false;
};

template <class T>
View<T> dense_view(std::span<T> values, const Index3& extent) {
  return {values.data(), extent, dense_strides(extent)};
}

template <class T>
struct Link {
  explicit Link(const Geometry& geometry, std::uint64_t dither_seed = 7)
      : extent(geometry.extent),
        seed(dither_seed),
        encoder(geometry),
        decoder(geometry),
        delivered(volume(extent)) {}
  explicit Link(const Index3& block_extent) : Link(Geometry{block_extent}) {}

  void encode(View<const T> values, const Order& order) {
    payload.clear();
    charges = {};
    bound_rms = encoder.encode(values, {++step, seed}, order, charges, payload);
    if (!bound_rms) {
      each_row([&](const T* from, T* to) { std::copy_n(from, extent[2], to); }, values,
               dense_view<T>(delivered, extent));
    }
  }
  void encode(const std::vector<T>& values, const Request& request) {
    const std::vector noise(kShells, request.noise);
    encode(dense_view<const T>(values, extent),
           {request.effort, noise, request.max_error, request.memory_bytes, request.strict});
  }
  void decode() {
    if (bound_rms) decoder.decode(payload, {step, seed}, dense_view<T>(delivered, extent));
  }
  Errors send(const std::vector<T>& values, const Request& request) {
    encode(values, request);
    decode();
    return errors_of(delivered, values);
  }

  [[nodiscard]] Method method() const {
    return bound_rms ? static_cast<Method>(payload[0]) : Method::lossless;
  }
  [[nodiscard]] double bits() const {
    return 8.0 * static_cast<double>(payload.size()) / static_cast<double>(delivered.size());
  }
  /// As a variance.
  [[nodiscard]] double charge() const {
    return std::reduce(charges.begin(), charges.end()) / static_cast<double>(delivered.size());
  }

  Index3 extent;
  std::uint64_t seed;
  BlockEncoder<T> encoder;
  BlockDecoder<T> decoder;
  std::uint64_t step = 0;
  std::optional<double> bound_rms;  ///< Empty if the block went raw.
  std::array<double, kShells> charges{};
  std::vector<std::byte> payload;
  std::vector<T> delivered;
};

/// Wavenumbers that rise from the `first`, on a line of 160.
inline Axis spectral_axis(std::int64_t count, std::int64_t first = 0) {
  Axis axis{Axis::Kind::spectral};
  for (auto i = first; i < first + count; ++i) {
    axis.wavenumbers.push_back(std::numbers::pi * static_cast<double>(i) / 80);
  }
  return axis;
}

/// The spectral second derivative on a periodic line of `n` points.
inline std::vector<double> second_derivative(int n) {
  std::vector<double> taps(n);
  for (int i = 0; i < n; ++i) {
    for (int mode = -(n - 1) / 2; mode <= n / 2; ++mode) {
      const double k = 2 * std::numbers::pi * mode / n;
      taps[i] -= k * k * std::cos(k * i) / n;
    }
  }
  return taps;
}

}  // namespace sbx::codec
