#include "codec/kernels/mirrored.hpp"

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/kernels/mirrored.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "codec/kernels/panels-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace sbx::codec::HWY_NAMESPACE {
namespace {

// Every other row, from `first` on.
template <class T>
HWY_INLINE Rows<T> alternate(Rows<T> rows, int first, std::ptrdiff_t column = 0) {
  return {rows.data + first * rows.stride + column, 2 * rows.stride};
}

// Half of a line for the even modes and half for the odd, in the nearest cache.
template <int kVectors>
struct Halves {
  static constexpr std::ptrdiff_t kStride = kVectors * kN;
  alignas(64) float values[2][kLongestMirrored / 2 * kStride];

  HWY_INLINE float* at(int parity, int row, int v = 0) {
    return &values[parity][row * kStride + v * kN];
  }
};

// Even modes see the sum of a row of `b` and its mirror image, and odd modes the difference.
template <int kVectors>
HWY_INLINE void fold_strip(Rows<const float> a, Rows<const float> b, Rows<float> c,
                           ProductShape shape, std::ptrdiff_t column) {
  const int size = shape.height;
  const auto overlap = std::max<std::ptrdiff_t>(column + kVectors * kN - shape.width, 0);
  Halves<kVectors> halves;
  for (int k = 0; 2 * k < size; ++k) {
    const float* near = b.data + k * b.stride + column;
    const float* far = b.data + (size - 1 - k) * b.stride + column;
    prefetch_ahead<kVectors>(near);
    prefetch_ahead<kVectors>(far);
    for (int v = 0; v < kVectors; ++v) {
      const auto at = v * kN - (v == kVectors - 1 ? overlap : 0);
      const auto first = hn::LoadU(kF, near + at);
      const auto second = hn::LoadU(kF, far + at);
      hn::Store(near == far ? first : first + second, kF, halves.at(0, k, v));
      hn::Store(first - second, kF, halves.at(1, k, v));
    }
  }
  for (int parity = 0; parity < 2; ++parity) {
    const int count = (size + 1 - parity) / 2;
    each_panel<kVectors>(count, [&](auto sums, int row) HWY_ATTR {
      const int mode = 2 * row + parity;
      sums.add(alternate(a, mode), {halves.at(parity, 0), halves.kStride}, count);
      sums.store(alternate(c, mode, column), overlap);
    });
  }
}

// A row of `c` is the even modes plus the odd ones, and its mirror image is their difference.
template <int kVectors>
HWY_INLINE void unfold_strip(Rows<const float> a, Rows<const float> b, Rows<float> c,
                             ProductShape shape, std::ptrdiff_t column) {
  const int size = shape.height;
  Halves<kVectors> halves;
  for (int parity = 0; parity < 2; ++parity) {
    each_panel<kVectors>((size + 1) / 2, [&](auto sums, int row) HWY_ATTR {
      sums.template add<2>({a.data + row * a.stride + parity, a.stride},
                           alternate(b, parity, column), (shape.depth + 1 - parity) / 2);
      sums.store({halves.at(parity, row), halves.kStride});
    });
  }
  for (int k = 0; 2 * k < size; ++k) {
    float* near = c.data + k * c.stride + column;
    float* far = c.data + (size - 1 - k) * c.stride + column;
    prefetch_ahead<kVectors>(near);
    prefetch_ahead<kVectors>(far);
    for (int v = 0; v < kVectors; ++v) {
      const auto even = hn::Load(kF, halves.at(0, k, v));
      const auto odd = hn::Load(kF, halves.at(1, k, v));
      hn::StoreU(even - odd, kF, far + v * kN);
      hn::StoreU(even + odd, kF, near + v * kN);
    }
  }
}

}  // namespace

void folding_product(Rows<const float> a, Rows<const float> b, Rows<float> c, ProductShape shape) {
  each_strip(shape.width, [&](auto vectors, std::ptrdiff_t column)
                              HWY_ATTR { fold_strip<vectors>(a, b, c, shape, column); });
}

void unfolding_product(Rows<const float> a, Rows<const float> b, Rows<float> c,
                       ProductShape shape) {
  each_strip(shape.width, [&](auto vectors, std::ptrdiff_t column)
                              HWY_ATTR { unfold_strip<vectors>(a, b, c, shape, column); });
}

}  // namespace sbx::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace sbx::codec {

HWY_EXPORT(folding_product);
HWY_EXPORT(unfolding_product);

void multiply_folding(Rows<const float> a, Rows<const float> b, Rows<float> c, ProductShape shape) {
  HWY_DYNAMIC_DISPATCH(folding_product)(a, b, c, shape);
}

void multiply_unfolding(Rows<const float> a, Rows<const float> b, Rows<float> c,
                        ProductShape shape) {
  HWY_DYNAMIC_DISPATCH(unfolding_product)(a, b, c, shape);
}

}  // namespace sbx::codec
#endif
