#include "codec/block/run.hpp"

#include <algorithm>
#include <bit>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/block/run.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "codec/block/bitpack-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace sbx::codec::HWY_NAMESPACE {

Range range_of(const Run<std::int32_t>& run) {
  auto low = hn::Load(kI, run.data());
  auto high = low;
#pragma GCC unroll 4
  for (std::ptrdiff_t i = 0; i < kGroupSize; i += kN) {
    low = hn::Min(low, hn::Load(kI, &run[i]));
    high = hn::Max(high, hn::Load(kI, &run[i]));
  }
  const std::uint32_t span = static_cast<std::uint32_t>(max_of(high)) - min_of(low);
  return {min_of(low), static_cast<int>(std::bit_width(span))};
}

void pack_excess(const std::int32_t* values, Range range, std::byte* out) {
  const auto excess = [values, least = range.least](std::ptrdiff_t i) HWY_ATTR {
    return hn::BitCast(kU, hn::Load(kI, values + i)) - hn::Set(kU, least);
  };
  pack<32>(range.width, excess, out);
}

void unpack_excess(const std::byte* in, Range range, std::int32_t* values) {
  const auto add = [values, least = range.least](std::ptrdiff_t i, Words excess) HWY_ATTR {
    hn::Store(hn::BitCast(kI, excess + hn::Set(kU, least)), kI, values + i);
  };
  unpack<32>(range.width, in, add);
}

}  // namespace sbx::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace sbx::codec {

HWY_EXPORT(range_of);
HWY_EXPORT(pack_excess);
HWY_EXPORT(unpack_excess);

namespace {

struct alignas(64) PackedRun : std::array<std::byte, packed_bytes(32)> {};

}  // namespace

void pack_run(const Run<std::int32_t>& run, int count, Range range, std::byte* out) {
  if (count == kGroupSize) return HWY_DYNAMIC_DISPATCH(pack_excess)(run.data(), range, out);
  PackedRun whole;
  pack_run(run, kGroupSize, range, whole.data());
  std::copy_n(whole.data(), packed_bytes(range.width, count), out);
}

void unpack_run(const std::byte* in, int count, Range range, Run<std::int32_t>& run) {
  if (count == kGroupSize) return HWY_DYNAMIC_DISPATCH(unpack_excess)(in, range, run.data());
  PackedRun whole{};
  std::copy_n(in, packed_bytes(range.width, count), whole.data());
  unpack_run(whole.data(), kGroupSize, range, run);
}

void write_run(const Run<std::int32_t>& run, int count, base::ByteWriter& out) {
  const Range range = HWY_DYNAMIC_DISPATCH(range_of)(run);
  out.put(static_cast<std::uint8_t>(range.width));
  out.put(range.least);
  PackedRun packed;
  pack_run(run, kGroupSize, range, packed.data());
  out.put_bytes(std::span(packed).first(packed_bytes(range.width, count)));
}

void read_run(base::ByteReader& in, int count, Run<std::int32_t>& run) {
  const int width = in.get<std::uint8_t>();
  if (width > 32) in.fail("a run is over 32 bits wide");
  const Range range{in.get<std::int32_t>(), width};
  unpack_run(in.get_bytes(packed_bytes(width, count)).data(), count, range, run);
}

}  // namespace sbx::codec
#endif
