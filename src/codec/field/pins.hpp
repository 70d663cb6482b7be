// A stream with pins: a lossy stream of the least box around the free values, and then the others.
#pragma once

#include "codec/field/segment_decoder.hpp"

namespace sbx::codec::field {

/// Within an array of this extent. It is empty if all values are pinned.
Box box_of_free_values(const Index3& extent, const Pins& pins);

/// What follows the header.
template <class T>
void write_with_pins(std::span<const std::byte> lossy, std::span<const T> values, const Pins& pins,
                     base::ByteWriter& out);
/// `values` is dense over `box`, which is in the grid.
template <class T>
void decode_with_pins(const Header& header, base::ByteReader& in, const Box& box,
                      std::span<T> values);

}  // namespace sbx::codec::field
