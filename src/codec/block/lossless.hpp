// The method that keeps every bit.
#pragma once

#include "base/bytes.hpp"
#include "sbx/box.hpp"

namespace sbx::codec {

/// Drops the exponent bits that a run of values has in common. A noisy mantissa cannot shrink.
template <class T>
void encode_lossless(View<const T> block, base::ByteWriter& out);
template <class T>
void decode_lossless(base::ByteReader& in, View<T> block);

}  // namespace sbx::codec
