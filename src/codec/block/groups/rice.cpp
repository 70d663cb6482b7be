#include "codec/block/groups/rice.hpp"

#include <algorithm>
#include <array>
#include <bit>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/block/groups/rice.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "codec/block/groups/masks-inl.hpp"

// The values are handled as bytes. Of each 64, value `16 j + lane` is at place `4 lane + j`.
HWY_BEFORE_NAMESPACE();
namespace sbx::codec::HWY_NAMESPACE {
namespace {

constexpr int kMostSets = kGroupSize / kPlaces;

// A value's *head* is a byte with its quotient and at most this many of its low bits. A quotient
// that outlasts the rounds would not fit, and is an escape.
constexpr int kLowBitsInHead = 3;
constexpr int kMostRounds = 15;
constexpr std::uint32_t kLargestHead = 127;

// In a group's first byte, beside the number of low bits: a bit for each four places comes first.
constexpr unsigned kSparse = 32;
constexpr std::uint64_t kFirstOfFour = 0x1111111111111111;

using Sets = std::array<std::uint64_t, kMostSets>;

// One byte of each value, at its place.
struct Slice {
  std::int8_t* set(std::ptrdiff_t index) {
    return reinterpret_cast<std::int8_t*>(&words[index * kLanes]);
  }

  template <class ByteOf>
  HWY_INLINE void fill(const Run<std::uint32_t>& values, int sets, const ByteOf& byte_of) {
    for (std::ptrdiff_t index = 0; index < sets; ++index) {
      SBX_UNROLL for (std::ptrdiff_t lane = 0; lane < kLanes; lane += kN) {
        auto word = byte_of(load(&values[index * kPlaces + lane]));
        SBX_UNROLL for (int j = 1; j < 4; ++j) {
          const auto byte = byte_of(load(&values[index * kPlaces + j * kLanes + lane]));
          word = hn::Or(word, hn::ShiftLeftSame(byte, 8 * j));
        }
        store(word, &words[index * kLanes + lane]);
      }
    }
  }

  /// Calls `take(i, bytes)` for each vector of values.
  template <class Take>
  HWY_INLINE void spill(int sets, const Take& take) const {
    for (std::ptrdiff_t index = 0; index < sets; ++index) {
      SBX_UNROLL for (std::ptrdiff_t lane = 0; lane < kLanes; lane += kN) {
        const auto word = load(&words[index * kLanes + lane]);
        SBX_UNROLL for (int j = 0; j < 4; ++j) {
          take(index * kPlaces + j * kLanes + lane,
               hn::And(hn::ShiftRightSame(word, 8 * j), all(0xffU)));
        }
      }
    }
  }

  HWY_INLINE std::byte* put_planes(int planes, int sets, std::byte* out) {
    for (int plane = 0; plane < planes; ++plane) {
      const auto bit = hn::Set(kBytes, static_cast<std::int8_t>(1 << plane));
      for (int index = 0; index < sets; ++index, out += sizeof(std::uint64_t)) {
        const auto places = places_where(
            set(index), [bit](Bytes bytes) HWY_ATTR { return hn::TestBit(bytes, bit); });
        std::memcpy(out, &places, sizeof(places));
      }
    }
    return out;
  }

  HWY_INLINE const std::byte* get_planes(int planes, int sets, const std::byte* in) {
    SBX_UNROLL for (std::size_t i = 0; i < words.size(); i += kN) store(hn::Zero(kU), &words[i]);
    for (int plane = 0; plane < planes; ++plane) {
      const auto bit = hn::Set(kBytes, static_cast<std::int8_t>(1 << plane));
      for (int index = 0; index < sets; ++index, in += sizeof(std::uint64_t)) {
        std::uint64_t places = 0;
        std::memcpy(&places, in, sizeof(places));
        add_at(places, bit, set(index));
      }
    }
    return in;
  }

  HWY_INLINE std::uint64_t over(int index, int limit) {
    return places_where(set(index), [limit](Bytes bytes) HWY_ATTR {
      return hn::Gt(bytes, hn::Set(kBytes, static_cast<std::int8_t>(limit)));
    });
  }

  alignas(64) std::array<std::uint32_t, kGroupSize / 4> words;
};

// Calls `visit` with the index of the value at each of these places.
template <class Visit>
HWY_INLINE void each_value(const Sets& places, int sets, const Visit& visit) {
  for (int index = 0; index < sets; ++index) {
    for (auto left = places[index]; left != 0; left &= left - 1) {
      const int place = std::countr_zero(left);
      visit(index * kPlaces + place % 4 * kLanes + place / 4);
    }
  }
}

// As many as leave quotients of about 1.
HWY_INLINE int low_bits_for(const Run<std::uint32_t>& values, int count) {
  auto sum = hn::Zero(kU);
  auto any = hn::Zero(kU);
#pragma GCC unroll 4
  for (std::ptrdiff_t i = 0; i < count; i += kN) {
    sum += load(&values[i]);
    any = hn::Or(any, load(&values[i]));
  }
  // Where the sum may have wrapped, a few bits more hardly matter.
  if (!hn::AllTrue(kU, hn::Eq(hn::ShiftRight<22>(any), hn::Zero(kU)))) {
    return std::bit_width(max_of(any)) - 3;
  }
  return std::bit_width((folded_sum(sum) + count / 3) / count / 2);
}

// Narrows `alive` to the fours of places that hold a value, if a map of those pays.
HWY_INLINE bool put_map(Slice& heads, int sets, Sets& alive, BitWriter& bits) {
  Sets fours;
  int count = 0;
  for (int index = 0; index < sets; ++index) {
    auto places = heads.over(index, 0);
    places |= places >> 1;
    fours[index] = (places | places >> 2) & kFirstOfFour;
    count += std::popcount(fours[index]);
  }
  if (4 * count + kPlaces / 4 * sets >= kPlaces * sets) return false;
  for (int index = 0; index < sets; ++index) {
    bits.put(extract_bits(fours[index], kFirstOfFour), kPlaces / 4);
    alive[index] = fours[index] * 15;
  }
  return true;
}

// `Count` is a constant for a whole group, so that its loops are unrolled.
template <class Count>
HWY_INLINE std::byte* put_group(const Run<std::uint32_t>& values, Count sets, std::byte* out) {
  const int low_bits = low_bits_for(values, sets * kPlaces);
  const int in_head = std::min(low_bits, kLowBitsInHead);
  const int in_tail = low_bits - in_head;
  std::byte& first = *out++ = static_cast<std::byte>(low_bits);
  Slice slice;
  for (int done = 0; done < in_tail; done += 8) {
    slice.fill(values, sets, [shift = hn::Set(kU, done)](Words value) HWY_ATTR {
      return hn::And(value >> shift, all(0xffU));
    });
    out = slice.put_planes(std::min(in_tail - done, 8), sets, out);
  }
  slice.fill(values, sets, [shift = hn::Set(kU, in_tail)](Words value) HWY_ATTR {
    return hn::Min(value >> shift, all(kLargestHead));
  });
  BitWriter bits(slice.put_planes(in_head, sets, out));
  Sets alive;
  alive.fill(~0ULL);
  if (low_bits == 0 && put_map(slice, sets, alive, bits)) first |= std::byte{kSparse};
  for (int round = 1; round <= kMostRounds; ++round) {
    std::uint64_t any = 0;
    for (int index = 0; index < sets; ++index) {
      const auto next = slice.over(index, (round << in_head) - 1);
      bits.put(extract_bits(next, alive[index]), std::popcount(alive[index]));
      any |= alive[index] = next;
    }
    if (any == 0) return bits.end();
  }
  each_value(alive, sets, [&](int i) HWY_ATTR {
    const std::uint64_t head = values[i] >> in_tail;
    const int width = std::bit_width(head) - 1;
    bits.put(width | (head ^ 1ULL << width) << 5, 5 + width);
  });
  return bits.end();
}

template <class Count>
HWY_INLINE const std::byte* get_group(const std::byte* in, Count sets, Run<std::uint32_t>& values) {
  const auto first = static_cast<unsigned>(*in++);
  const int low_bits = first % kSparse;
  const int in_head = std::min(low_bits, kLowBitsInHead);
  const int in_tail = low_bits - in_head;
  Run<std::uint32_t> tails;
  Slice slice;
  for (int done = 0; done < in_tail; done += 8) {
    in = slice.get_planes(std::min(in_tail - done, 8), sets, in);
    slice.spill(sets, [&](std::ptrdiff_t i, Words byte) HWY_ATTR {
      store(done == 0 ? byte : hn::Or(load(&tails[i]), hn::ShiftLeftSame(byte, done)), &tails[i]);
    });
  }
  BitReader bits(slice.get_planes(in_head, sets, in));
  Sets alive;
  alive.fill(~0ULL);
  for (int index = 0; first >= kSparse && index < sets; ++index) {
    alive[index] = deposit_bits(bits.take(kPlaces / 4), kFirstOfFour) * 15;
  }
  const auto unit = hn::Set(kBytes, static_cast<std::int8_t>(1 << in_head));
  std::uint64_t any = 1;
  for (int round = 1; round <= kMostRounds && any != 0; ++round) {
    any = 0;
    for (int index = 0; index < sets; ++index) {
      any |= alive[index] = deposit_bits(bits.take(std::popcount(alive[index])), alive[index]);
      add_at(alive[index], unit, slice.set(index));
    }
  }
  slice.spill(sets, [&, shift = hn::Set(kU, in_tail)](std::ptrdiff_t i, Words head) HWY_ATTR {
    store(in_tail == 0 ? head : hn::Or(head << shift, load(&tails[i])), &values[i]);
  });
  if (any == 0) return bits.end();
  each_value(alive, sets, [&](int i) HWY_ATTR {
    const unsigned width = bits.take(5) % 32;
    const std::uint32_t head = 1U << width | (bits.take(width) & ((1U << width) - 1));
    values[i] = in_tail == 0 ? head : head << in_tail | tails[i];
  });
  return bits.end();
}

using AllSets = std::integral_constant<int, kMostSets>;

}  // namespace

std::byte* encode_group(const Run<std::uint32_t>& values, int count, std::byte* out) {
  return count == kGroupSize ? put_group(values, AllSets(), out)
                             : put_group(values, std::min(count / kPlaces, kMostSets), out);
}

const std::byte* decode_group(const std::byte* in, int count, Run<std::uint32_t>& values) {
  return count == kGroupSize ? get_group(in, AllSets(), values)
                             : get_group(in, std::min(count / kPlaces, kMostSets), values);
}

}  // namespace sbx::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace sbx::codec {

HWY_EXPORT(encode_group);
HWY_EXPORT(decode_group);

namespace {

constexpr std::byte kSkipped{255};

// Even a malformed group has at most 31 low bits for a value, 16 in the rounds, and 36 as escape.
constexpr std::size_t kMostGroupBytes = kGroupSize * 11;

[[noreturn]] void fail(std::string_view reason) { base::ByteReader({}, "block").fail(reason); }

}  // namespace

std::byte* RiceEncoder::make_room() {
  if (bytes_.size() < size_ + kMostGroupBytes) bytes_.resize(size_ + 4 * kMostGroupBytes);
  return &bytes_[size_];
}

std::size_t RiceEncoder::put(const Run<std::uint32_t>& values, int count) {
  std::byte* start = make_room();
  const std::size_t taken = HWY_DYNAMIC_DISPATCH(encode_group)(values, count, start) - start;
  size_ += taken;
  return taken;
}

void RiceEncoder::skip() {
  *make_room() = kSkipped;
  ++size_;
}

void RiceDecoder::start(base::ByteReader& in) {
  size_ = in.rest().size();
  position_ = 0;
  bytes_.resize(std::max(bytes_.size(), size_ + kMostGroupBytes));
  std::ranges::copy(in.get_bytes(size_), bytes_.begin());
}

bool RiceDecoder::get(Run<std::uint32_t>& values, int count) {
  const std::byte* start = &bytes_[position_];
  const bool sent = *start != kSkipped;
  position_ += sent ? HWY_DYNAMIC_DISPATCH(decode_group)(start, count, values) - start : 1;
  if (position_ > size_) fail("its coded values end early");
  return sent;
}

void RiceDecoder::finish() const {
  if (position_ != size_) fail("its coded values do not end where they should");
}

}  // namespace sbx::codec
#endif
