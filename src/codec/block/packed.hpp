// The cheap lossy method: round each value with dither, and bit-pack. It keeps no history.
#pragma once

#include <cstdint>
#include <optional>

#include "base/bytes.hpp"
#include "codec/coder.hpp"

namespace sbx::codec {

struct PackedErrors {
  double bound_rms = 0;
  double variance = 0;
};

/// Adds white noise of this rms, keeps the block's sum, and keeps to the order's `max_error` and
/// `strict`. Gives nothing, after writing part of the block, if it cannot.
template <class T>
std::optional<PackedErrors> encode_packed(View<const T> block, std::uint64_t key, double noise_rms,
                                          const Order& order, std::vector<std::byte>& payload);

template <class T>
void decode_packed(base::ByteReader& in, std::uint64_t key, View<T> block);

}  // namespace sbx::codec
