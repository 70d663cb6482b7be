// Strings of bits, and the bits of a word at the places of a mask.
#if defined(SBX_MASKS_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SBX_MASKS_INL
#undef SBX_MASKS_INL
#else
#define SBX_MASKS_INL
#endif

#include <bit>
#include <cstring>

#include "codec/block/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace sbx::codec::HWY_NAMESPACE {

// `extract_bits` moves the bits at the places of `mask` to the low end, and `deposit_bits` back.
#if HWY_ARCH_X86_64 && HWY_TARGET <= HWY_AVX2

HWY_INLINE std::uint64_t extract_bits(std::uint64_t bits, std::uint64_t mask) {
  return _pext_u64(bits, mask);
}

HWY_INLINE std::uint64_t deposit_bits(std::uint64_t bits, std::uint64_t mask) {
  return _pdep_u64(bits, mask);
}

#else

HWY_INLINE std::uint64_t extract_bits(std::uint64_t bits, std::uint64_t mask) {
  if (mask == ~0ULL) return bits;
  std::uint64_t dense = 0;
  for (int n = 0; mask != 0; mask &= mask - 1) dense |= (bits >> std::countr_zero(mask) & 1) << n++;
  return dense;
}

HWY_INLINE std::uint64_t deposit_bits(std::uint64_t bits, std::uint64_t mask) {
  if (mask == ~0ULL) return bits;
  std::uint64_t spread = 0;
  for (; mask != 0; mask &= mask - 1, bits >>= 1) spread |= (bits & 1) << std::countr_zero(mask);
  return spread;
}

#endif

/// The most bits that move with one load or store, wherever in a byte they start.
inline constexpr int kBitsAtOnce = 56;

/// Lays strings end to end, from the low bit of each byte. It writes up to 8 bytes past them.
class BitWriter {
 public:
  explicit BitWriter(std::byte* out) : out_(out) {}

  /// `bits` has no more than `count` bits.
  HWY_INLINE void put(std::uint64_t bits, unsigned count) {
    if (count > kBitsAtOnce) [[unlikely]] {
      append(bits & 0xffffffff, 32);
      bits >>= 32;
      count -= 32;
    }
    append(bits, count);
  }

  /// Only while all so far have been whole bytes.
  template <class Bytes>
  HWY_INLINE void put_whole(const Bytes& bytes) {
    std::memcpy(out_, &bytes, sizeof(bytes));
    out_ += sizeof(bytes);
  }

  [[nodiscard]] std::byte* end() const { return out_ + (used_ + 7) / 8; }

 private:
  HWY_INLINE void append(std::uint64_t bits, unsigned count) {
    open_ |= bits << used_;
    std::memcpy(out_, &open_, sizeof(open_));
    used_ += count;
    out_ += used_ / 8;
    open_ >>= used_ & kBitsAtOnce;
    used_ %= 8;
  }

  std::byte* out_;
  std::uint64_t open_ = 0;
  unsigned used_ = 0;
};

/// It reads up to 12 bytes past the bits that it is asked for.
class BitReader {
 public:
  explicit BitReader(const std::byte* in) : in_(in) {}

  /// The next `count` bits are the lowest of the result, and the others are arbitrary.
  HWY_INLINE std::uint64_t take(unsigned count) {
    auto bits = peek(position_);
    if (count > kBitsAtOnce) [[unlikely]] {
      bits = (bits & 0xffffffff) | peek(position_ + 32) << 32;
    }
    position_ += count;
    return bits;
  }

  /// Only while all so far have been whole bytes.
  template <class Bytes>
  HWY_INLINE void take_whole(Bytes& bytes) {
    std::memcpy(&bytes, in_ + position_ / 8, sizeof(bytes));
    position_ += 8 * sizeof(bytes);
  }

  [[nodiscard]] const std::byte* end() const { return in_ + (position_ + 7) / 8; }

 private:
  [[nodiscard]] HWY_INLINE std::uint64_t peek(std::size_t position) const {
    std::uint64_t word = 0;
    std::memcpy(&word, in_ + position / 8, sizeof(word));
    return word >> position % 8;
  }

  const std::byte* in_;
  std::size_t position_ = 0;
};

}  // namespace sbx::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
