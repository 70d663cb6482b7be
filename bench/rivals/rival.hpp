// Fits a codec with no history and one noise into the pipeline, so that only the codec differs.
#pragma once

#include <cmath>
#include <random>

#include "codec/coder.hpp"

namespace sbx::bench {

/// It charges the noise that it was allowed: measuring its error would cost it time.
template <class T>
class Rival : public codec::Codec<T> {
 public:
  /// Appends to `payload`. `noise_rms` is positive.
  virtual void encode(View<const T> block, double noise_rms, std::vector<std::byte>& payload) = 0;
  virtual void decode(std::span<const std::byte> payload, View<T> block) = 0;

  std::unique_ptr<codec::Encoder<T>> encoder(const codec::Site& /*site*/) final {
    return std::make_unique<Coder>(*this);
  }
  std::unique_ptr<codec::Decoder<T>> decoder(const codec::Site& /*site*/) final {
    return std::make_unique<Coder>(*this);
  }
  void add_noise(const codec::Site& /*site*/, codec::Step step, std::span<const double> rms,
                 View<T> values) final {
    std::mt19937_64 random(step.seed + step.number);
    std::uniform_real_distribution<double> noise(-std::sqrt(3.0) * rms[0], std::sqrt(3.0) * rms[0]);
    for (std::int64_t i = 0; i < values.extent[0]; ++i) {
      for (std::int64_t j = 0; j < values.extent[1]; ++j) {
        for (T& value : std::span(values.row(i, j), values.extent[2])) value += noise(random);
      }
    }
  }

 private:
  class Coder final : public codec::Encoder<T>, public codec::Decoder<T> {
   public:
    explicit Coder(Rival& rival) : rival_(&rival) {}

    std::optional<double> encode(View<const T> values, codec::Step /*step*/,
                                 const codec::Order& order, std::span<double> squared_errors,
                                 std::vector<std::byte>& payload) override {
      if (order.effort == codec::Effort::lossless) return std::nullopt;
      const double rms = order.noise[0].rms;
      rival_->encode(values, rms, payload);
      if (payload.size() > volume(values.extent) * sizeof(T)) return std::nullopt;
      squared_errors[0] += rms * rms * static_cast<double>(volume(values.extent));
      return rms;
    }
    void decode(std::span<const std::byte> payload, codec::Step /*step*/, View<T> values) override {
      rival_->decode(payload, values);
    }

   private:
    Rival* rival_;
  };
};

}  // namespace sbx::bench
