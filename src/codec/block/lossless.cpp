#include "codec/block/lossless.hpp"

#include <bit>

#include "codec/block/cursor.hpp"

namespace sbx::codec {
namespace {

template <class T>
using Bits = std::conditional_t<sizeof(T) == 4, std::uint32_t, std::uint64_t>;

// With the sign moved to the low end, values of like size are close as integers. The top bit is
// flipped so that signed order is the order of the exponents.
template <class T>
constexpr Bits<T> kTopBit = Bits<T>{1} << (8 * sizeof(T) - 1);

template <class T>
Bits<T> by_magnitude(T value) {
  return std::rotl(std::bit_cast<Bits<T>>(value), 1) ^ kTopBit<T>;
}

template <class T>
T from_magnitude(Bits<T> bits) {
  return std::bit_cast<T>(std::rotr<Bits<T>>(bits ^ kTopBit<T>, 1));
}

}  // namespace

template <class T>
void encode_lossless(View<const T> block, base::ByteWriter& out) {
  Run<T> values;
  Run<std::int32_t> words;
  for (Cursor cursor(block); const int count = cursor.next_count();) {
    cursor.read(values);
    for (std::size_t shift = 0; shift < 8 * sizeof(T); shift += 32) {
      for (int i = 0; i < kGroupSize; ++i) {
        words[i] = static_cast<std::int32_t>(by_magnitude(values[i]) >> shift);
      }
      write_run(words, count, out);
    }
  }
}

template <class T>
void decode_lossless(base::ByteReader& in, View<T> block) {
  Run<T> values;
  std::array<Run<std::int32_t>, sizeof(T) / 4> words;
  for (Cursor cursor(block); const int count = cursor.next_count();) {
    for (auto& part : words) read_run(in, count, part);
    for (int i = 0; i < kGroupSize; ++i) {
      Bits<T> bits = 0;
      for (std::size_t part = 0; part < words.size(); ++part) {
        bits |= Bits<T>{static_cast<std::uint32_t>(words[part][i])} << 32 * part;
      }
      values[i] = from_magnitude<T>(bits);
    }
    cursor.write(values);
  }
}

template void encode_lossless(View<const float>, base::ByteWriter&);
template void encode_lossless(View<const double>, base::ByteWriter&);
template void decode_lossless(base::ByteReader&, View<float>);
template void decode_lossless(base::ByteReader&, View<double>);

}  // namespace sbx::codec
