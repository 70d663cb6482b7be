// A stream with pins: a lossy stream of the least box around the free values, and then the others.
#pragma once

#include "codec/field/segment_decoder.hpp"

namespace sbx::codec::field {

/// Of the box around them. A rounded value takes about a third of an exact one's bits.
inline constexpr std::int64_t kMostNodesToATie = 3;

/// The least box around the values of an array that are `pinned`, or that are not. It may be empty.
Box box_around(const Index3& extent, const Pins& pins, bool pinned);

/// That of the rounded values, and of a difference's and a sum's round-off.
template <class T>
double most_error_of(std::span<const T> values, const Ties& ties);

/// What follows the header.
template <class T>
void write_with_pins(std::span<const std::byte> lossy, std::span<const T> values, const Pins& pins,
                     const Ties* ties, base::ByteWriter& out);
/// `values` is dense over `box`, which is in the grid.
template <class T>
void decode_with_pins(const Header& header, base::ByteReader& in, const Box& box,
                      std::span<T> values);

}  // namespace sbx::codec::field
