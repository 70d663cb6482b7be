#pragma once

#include <zfp.h>

#include <cmath>
#include <cstring>
#include <memory>
#include <vector>

#include "bench/rivals/rival.hpp"

namespace sbx::bench {

/// zfp in fixed-accuracy mode, on the block as a 3D array or plane by plane.
template <class T>
class ZfpRival final : public Rival<T> {
 public:
  ZfpRival(int dimensions, double scale) : dimensions_(dimensions), scale_(scale) {}

  void encode(View<const T> block, double noise_rms, std::vector<std::byte>& payload) override {
    const double gain = by_planes(block.extent) ? kToleranceOverRms2d : kToleranceOverRms3d;
    const Header exponent = next_exponent(gain * scale_ * noise_rms);
    const auto stream = open(exponent, block.extent);
    for_each_field(block, [&](zfp_field* field) { zfp_compress(zfp_.get(), field); });
    const auto header = std::as_bytes(std::span(&exponent, 1));
    const auto body = std::as_bytes(std::span(words_)).first(stream_size(stream.get()));
    payload.insert(payload.end(), header.begin(), header.end());
    payload.insert(payload.end(), body.begin(), body.end());
  }

  void decode(std::span<const std::byte> payload, View<T> block) override {
    Header exponent = 0;
    std::memcpy(&exponent, payload.data(), sizeof exponent);
    const auto stream = open(exponent, block.extent);
    std::memcpy(words_.data(), &payload[sizeof exponent], payload.size() - sizeof exponent);
    for_each_field(block, [&](zfp_field* field) { zfp_decompress(zfp_.get(), field); });
  }

 private:
  using Header = std::int16_t;
  using Stream = std::unique_ptr<bitstream, decltype(&stream_close)>;

  // A first guess, from noise. The benchmark corrects `scale` from the error of a run.
  static constexpr double kToleranceOverRms2d = 13;
  static constexpr double kToleranceOverRms3d = 24.5;

  /// zfp rounds its tolerance down to a power of two, which would waste up to a bit. So blocks take
  /// turns at the powers on either side, in the mix that has the wanted variance.
  Header next_exponent(double tolerance) {
    const int below = std::ilogb(tolerance);
    const double excess = std::ldexp(tolerance, -below);
    turn_ += (excess * excess - 1) / 3;
    const double up = std::floor(turn_);
    turn_ -= up;
    return static_cast<Header>(below + static_cast<int>(up));
  }

  Stream open(Header exponent, const Index3& extent) {
    // zfp pads each axis to a multiple of 4, and stores under two words for each value.
    const auto most =
        static_cast<std::size_t>(2 * volume({extent[0] + 3, extent[1] + 3, extent[2] + 3}));
    words_.resize(std::max(words_.size(), most));
    Stream stream(stream_open(words_.data(), most * sizeof(std::uint64_t)), stream_close);
    zfp_stream_set_bit_stream(zfp_.get(), stream.get());
    zfp_stream_set_accuracy(zfp_.get(), std::ldexp(1.0, exponent));
    return stream;
  }

  /// A block of one or two planes would be mostly padding in 3D, so it goes plane by plane too.
  bool by_planes(const Index3& extent) const {
    return dimensions_ == 2 || std::min(extent[0], extent[1]) <= 2;
  }

  template <class Value, class Code>
  void for_each_field(View<Value> block, Code code) const {
    const auto [n0, n1, n2] = block.extent;
    zfp_field field{};
    zfp_field_set_type(&field, sizeof(T) == 4 ? zfp_type_float : zfp_type_double);
    const auto code_at = [&](Value* first) {
      zfp_field_set_pointer(&field, const_cast<T*>(first));
      code(&field);
    };
    if (!by_planes(block.extent)) {
      zfp_field_set_size_3d(&field, n2, n1, n0);
      zfp_field_set_stride_3d(&field, 1, block.stride[1], block.stride[0]);
      return code_at(block.data);
    }
    const std::size_t thin = n0 <= n1 ? 0 : 1;
    zfp_field_set_size_2d(&field, n2, block.extent[1 - thin]);
    zfp_field_set_stride_2d(&field, 1, block.stride[1 - thin]);
    for (std::int64_t i = 0; i < block.extent[thin]; ++i)
      code_at(block.data + i * block.stride[thin]);
  }

  int dimensions_;
  double scale_;
  double turn_ = 0;
  std::vector<std::uint64_t> words_;
  std::unique_ptr<zfp_stream, decltype(&zfp_stream_close)> zfp_{zfp_stream_open(nullptr),
                                                                zfp_stream_close};
};

}  // namespace sbx::bench
