// Transposes rows that lie anywhere into strips, and back. The loads and stores of 16 bytes do the
// part that crosses a vector's blocks, which leaves two cheap shuffles for each vector.
#if defined(SBX_TRANSPOSE_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SBX_TRANSPOSE_INL
#undef SBX_TRANSPOSE_INL
#else
#define SBX_TRANSPOSE_INL
#endif

#include "codec/block/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace sbx::codec::HWY_NAMESPACE {

/// The values in a block of a vector.
template <class W>
inline constexpr int kBlock = std::min<int>(kWidth<W>, 16 / sizeof(W));

/// Block `b` of the vector comes from `base + rows[b * kBlock]`.
template <class D, class W>
HWY_INLINE auto load_blocks(D d, const W* base, const std::ptrdiff_t* rows) {
#if HWY_TARGET != HWY_SCALAR
  if constexpr (hn::MaxLanes(D()) > kBlock<W>) {
    const hn::Half<D> half;
    return hn::Combine(d, load_blocks(half, base, rows + hn::MaxLanes(half)),
                       load_blocks(half, base, rows));
  } else
#endif
  {
    return hn::LoadU(d, base + rows[0]);
  }
}

template <class V, class W>
HWY_INLINE void store_blocks(V values, W* base, const std::ptrdiff_t* rows) {
#if HWY_TARGET != HWY_SCALAR
  if constexpr (hn::MaxLanes(hn::DFromV<V>()) > kBlock<W>) {
    const hn::Half<hn::DFromV<V>> half;
    store_blocks(hn::LowerHalf(half, values), base, rows);
    store_blocks(hn::UpperHalf(half, values), base, rows + hn::MaxLanes(half));
  } else
#endif
  {
    hn::StoreU(values, hn::DFromV<V>(), base + rows[0]);
  }
}

template <class W>
HWY_INLINE void transpose_blocks([[maybe_unused]] Vector<W> (&square)[kBlock<W>]) {
#if HWY_TARGET != HWY_SCALAR
  constexpr int kHalfBlock = kBlock<W> / 2;
  SBX_UNROLL for (int round = 1; round < kBlock<W>; round *= 2) {
    Vector<W> old[kBlock<W>];
    SBX_UNROLL for (int i = 0; i < kBlock<W>; ++i) old[i] = square[i];
    SBX_UNROLL for (int i = 0; i < kHalfBlock; ++i) {
      square[2 * i] = hn::InterleaveLower(Tag<W>(), old[i], old[i + kHalfBlock]);
      square[2 * i + 1] = hn::InterleaveUpper(Tag<W>(), old[i], old[i + kHalfBlock]);
    }
  }
#endif
}

/// Moves `kLanes` rows of `length` values to as many strips, or back. A row's last block overlaps
/// the one before. Of a row that is shorter than a block, a whole block is moved.
template <bool kToStrips, class W>
HWY_INLINE void transpose(W* values, const std::int32_t* starts, int length, W* strips) {
  const std::ptrdiff_t last = std::max(length - kBlock<W>, 0);
  for (std::ptrdiff_t lane = 0; lane < kLanes; lane += kWidth<W>) {
    std::ptrdiff_t rows[kWidth<W>];
    SBX_UNROLL for (int i = 0; i < kWidth<W>; ++i) rows[i] = starts[lane + i];
    for (std::ptrdiff_t next = 0; next < length; next += kBlock<W>) {
      const auto at = std::min(next, last);
      W* strip = strips + at * kLanes + lane;
      Vector<W> square[kBlock<W>];
      SBX_UNROLL for (int i = 0; i < kBlock<W>; ++i) {
        square[i] =
            kToStrips ? load_blocks(Tag<W>(), values + at, rows + i) : load(strip + i * kLanes);
      }
      transpose_blocks<W>(square);
      SBX_UNROLL for (int i = 0; i < kBlock<W>; ++i) {
        if constexpr (kToStrips) {
          store(square[i], strip + i * kLanes);
        } else {
          store_blocks(square[i], values + at, rows + i);
        }
      }
    }
  }
}

}  // namespace sbx::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
