#include "codec/field/pins.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

namespace sbx::codec::field {
namespace {

/// The pinned values are an array of their own, in whole planes of a brick.
Box box_for(std::int64_t count) { return {{}, {(count + 1023) / 1024, 32, 32}}; }

void put_part(std::span<const std::byte> bytes, base::ByteWriter& out) {
  out.put_varint(bytes.size());
  out.put_bytes(bytes);
}

Header header_of(std::span<const std::byte> stream) {
  base::ByteReader in(stream, kStreamName);
  const Header header = read_header(in);
  if (header.has_pins) in.fail("a part of it has pins of its own");
  return header;
}

Index3 node_at(std::int64_t place, const Index3& extent) {
  return {place / extent[2] / extent[1], place / extent[2] % extent[1], place % extent[2]};
}

/// Negative if the node lies outside.
std::int64_t place_in(const Box& box, Index3 node) {
  for (int a = 0; a < 3; ++a) {
    if ((node[a] -= box.origin[a]) < 0 || node[a] >= box.extent[a]) return -1;
  }
  return (node[0] * box.extent[1] + node[1]) * box.extent[2] + node[2];
}

/// Turns the differences among the `pinned` values into values.
template <class T>
void add_ties(const Box& piece, const Pins& pins, base::ByteReader& in, std::span<T> pinned) {
  const Pins ties(unpack_bytes(in.get_bytes(in.get_varint())));
  const auto stream = in.get_bytes(in.get_varint());
  if (!ties.fits(volume(piece.extent))) in.fail("its ties do not fit it");
  const Box box = box_around(piece.extent, ties, true);
  const Box stored = header_of(stream).info.box;
  if (within(stored, piece) != box || volume(box.extent) > kMostNodesToATie * pins.count())
    in.fail("its rounded ties do not fit them");
  std::vector<T> rounded(volume(box.extent));
  decode_field(stream, stored, std::span(rounded));
  T* next = pinned.data();
  pins.for_each([&](std::int64_t place) {
    if (ties.has(place)) *next += rounded[place_in(box, node_at(place, piece.extent))];
    ++next;
  });
}

}  // namespace

template <class T>
double most_error_of(std::span<const T> values, const Ties& ties) {
  double largest = 0;
  const double* leaders = ties.values.data();
  ties.places->for_each([&](std::int64_t place) {
    largest = std::max(largest, std::abs(values[place]) + std::abs(*leaders++));
  });
  const double rounded = ties.rounded.max_error;
  return rounded + std::numeric_limits<T>::epsilon() * (largest + rounded) +
         std::numeric_limits<T>::min();
}

template double most_error_of(std::span<const float>, const Ties&);
template double most_error_of(std::span<const double>, const Ties&);

Box box_around(const Index3& extent, const Pins& pins, bool pinned) {
  Index3 low = extent;
  Index3 end{};
  for (std::int64_t row = 0; row < extent[0] * extent[1]; ++row) {
    std::int64_t first = 0;
    std::int64_t last = extent[2] - 1;
    while (first <= last && pins.has(row * extent[2] + first) != pinned) ++first;
    while (first <= last && pins.has(row * extent[2] + last) != pinned) --last;
    if (first > last) continue;
    const Index3 from{row / extent[1], row % extent[1], first};
    const Index3 to{from[0] + 1, from[1] + 1, last + 1};
    std::ranges::transform(low, from, low.begin(), std::ranges::min);
    std::ranges::transform(end, to, end.begin(), std::ranges::max);
  }
  return end[0] == 0 ? Box{} : Box{low, {end[0] - low[0], end[1] - low[1], end[2] - low[2]}};
}

template <class T>
void write_with_pins(std::span<const std::byte> lossy, std::span<const T> values, const Pins& pins,
                     const Ties* ties, base::ByteWriter& out) {
  const Box box = box_for(pins.count());
  std::vector<T> pinned(volume(box.extent));
  T* next = pinned.data();
  const double* leaders = ties != nullptr ? ties->values.data() : nullptr;
  pins.for_each([&](std::int64_t place) {
    const bool is_tied = ties != nullptr && ties->places->has(place);
    *next++ = is_tied ? static_cast<T>(values[place] - *leaders++) : values[place];
  });
  put_part(lossy, out);
  put_part(pack_bytes(pins.bytes()), out);
  put_part(encode_field(Field<T>{{}, pinned, box.extent, box, Norm::lossless}, 0).bytes, out);
  out.put<std::uint8_t>(ties != nullptr ? 1 : 0);
  if (ties == nullptr) return;
  put_part(pack_bytes(ties->places->bytes()), out);
  put_part(ties->rounded.bytes, out);
}

template <class T>
void decode_with_pins(const Header& header, base::ByteReader& in, const Box& box,
                      std::span<T> values) {
  // No exact segment is shorter than this allows, so a false count cannot exhaust the memory.
  constexpr std::int64_t kMostValuesToAByte = 4096;
  const Index3& extent = header.info.box.extent;
  const auto lossy = in.get_bytes(in.get_varint());
  const Pins pins(unpack_bytes(in.get_bytes(in.get_varint())));
  const auto exact = in.get_bytes(in.get_varint());
  const Box of_pinned = box_for(pins.count());
  if (!pins.fits(volume(extent)) || pins.count() > kMostValuesToAByte * std::ssize(exact) ||
      header_of(exact).info.box != of_pinned ||
      within(header_of(lossy).info.box, header.info.box) != box_around(extent, pins, false)) {
    in.fail("its parts do not fit its pins");
  }
  decode_field(lossy, box, values);
  std::vector<T> pinned(volume(of_pinned.extent));
  decode_field(exact, of_pinned, std::span(pinned));
  if (in.get<std::uint8_t>() != 0) add_ties<T>(header.info.box, pins, in, pinned);
  in.expect_end();
  const Box wanted = within(box, header.info.box);
  const T* next = pinned.data();
  pins.for_each([&](std::int64_t place) {
    if (const auto at = place_in(wanted, node_at(place, extent)); at >= 0) values[at] = *next;
    ++next;
  });
}

template void write_with_pins(std::span<const std::byte>, std::span<const float>, const Pins&,
                              const Ties*, base::ByteWriter&);
template void write_with_pins(std::span<const std::byte>, std::span<const double>, const Pins&,
                              const Ties*, base::ByteWriter&);
template void decode_with_pins(const Header&, base::ByteReader&, const Box&, std::span<float>);
template void decode_with_pins(const Header&, base::ByteReader&, const Box&, std::span<double>);

}  // namespace sbx::codec::field
