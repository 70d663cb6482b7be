#include "codec/field/pins.hpp"

#include <algorithm>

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

}  // namespace

Box box_of_free_values(const Index3& extent, const Pins& pins) {
  Index3 low = extent;
  Index3 end{};
  for (std::int64_t row = 0; row < extent[0] * extent[1]; ++row) {
    std::int64_t first = 0;
    std::int64_t last = extent[2] - 1;
    while (first <= last && pins.has(row * extent[2] + first)) ++first;
    while (first <= last && pins.has(row * extent[2] + last)) --last;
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
                     base::ByteWriter& out) {
  const Box box = box_for(pins.count());
  std::vector<T> pinned(volume(box.extent));
  T* next = pinned.data();
  pins.for_each([&](std::int64_t place) { *next++ = values[place]; });
  put_part(lossy, out);
  put_part(pack_bytes(pins.bytes()), out);
  put_part(encode_field(Field<T>{{}, pinned, box.extent, box, Norm::lossless}, 0).bytes, out);
}

template <class T>
void decode_with_pins(const Header& header, base::ByteReader& in, const Box& box,
                      std::span<T> values) {
  // No exact segment is shorter than this allows, so a false count cannot exhaust the memory.
  constexpr std::int64_t kMostValuesToAByte = 4096;
  const auto& [origin, extent] = header.info.box;
  const auto lossy = in.get_bytes(in.get_varint());
  const Pins pins(unpack_bytes(in.get_bytes(in.get_varint())));
  const auto exact = in.get_bytes(in.get_varint());
  in.expect_end();
  const Box of_pinned = box_for(pins.count());
  if (!pins.fits(volume(extent)) || pins.count() > kMostValuesToAByte * std::ssize(exact) ||
      header_of(exact).info.box != of_pinned ||
      within(header_of(lossy).info.box, header.info.box) != box_of_free_values(extent, pins)) {
    in.fail("its parts do not fit its pins");
  }
  decode_field(lossy, box, values);
  std::vector<T> pinned(volume(of_pinned.extent));
  decode_field(exact, of_pinned, std::span(pinned));
  const T* next = pinned.data();
  pins.for_each([&, first = origin, size = extent](std::int64_t place) {
    const T value = *next++;
    Index3 at{place / size[2] / size[1], place / size[2] % size[1], place % size[2]};
    for (int a = 0; a < 3; ++a) {
      at[a] += first[a] - box.origin[a];
      if (at[a] < 0 || at[a] >= box.extent[a]) return;
    }
    values[(at[0] * box.extent[1] + at[1]) * box.extent[2] + at[2]] = value;
  });
}

template void write_with_pins(std::span<const std::byte>, std::span<const float>, const Pins&,
                              base::ByteWriter&);
template void write_with_pins(std::span<const std::byte>, std::span<const double>, const Pins&,
                              base::ByteWriter&);
template void decode_with_pins(const Header&, base::ByteReader&, const Box&, std::span<float>);
template void decode_with_pins(const Header&, base::ByteReader&, const Box&, std::span<double>);

}  // namespace sbx::codec::field
