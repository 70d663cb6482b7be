// Covers a matrix product with panels whose sums fit in the registers.
#if defined(SBX_PANELS_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SBX_PANELS_INL
#undef SBX_PANELS_INL
#else
#define SBX_PANELS_INL
#endif

#include <type_traits>

#include "codec/kernels/matrix.hpp"
#include "codec/kernels/simd-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace sbx::codec::HWY_NAMESPACE {

/// With three vectors across, this many rows of sums fill three quarters of the registers.
inline constexpr int kTallestPanel = kN == kLanes ? 8 : 4;

/// The sums of `kHeight` rows by `kVectors` vectors of a product. They start at zero.
template <int kHeight, int kVectors>
class Panel {
 public:
  HWY_INLINE Panel() {
    for (auto& row : sums_) {
      for (auto& sum : row) sum = hn::Zero(kF);
    }
  }

  /// Adds `a b`, taking every `kStep`th column of `a`. Unless `kPortable`, a CPU that cannot fuse
  /// rounds twice.
  template <int kStep = 1, bool kPortable = false>
  HWY_INLINE void add(Rows<const float> a, Rows<const float> b, int depth) {
    for (std::ptrdiff_t k = 0; k < depth; ++k) {
      Floats from_b[kVectors];
      for (int v = 0; v < kVectors; ++v) from_b[v] = hn::LoadU(kF, b.data + k * b.stride + v * kN);
      for (int i = 0; i < kHeight; ++i) {
        const auto weight = hn::Set(kF, a.data[i * a.stride + kStep * k]);
        for (int v = 0; v < kVectors; ++v) {
          sums_[i][v] = kPortable ? fused(weight, from_b[v], sums_[i][v])
                                  : hn::MulAdd(weight, from_b[v], sums_[i][v]);
        }
      }
    }
  }

  /// The last vector of each row goes `overlap` places to the left.
  HWY_INLINE void store(Rows<float> c, std::ptrdiff_t overlap = 0) const {
#pragma GCC unroll 8
    for (int i = 0; i < kHeight; ++i) {
      for (int v = 0; v < kVectors; ++v) {
        float* to = c.data + i * c.stride + v * kN - (v == kVectors - 1 ? overlap : 0);
        hn::StoreU(sums_[i][v], kF, to);
      }
    }
  }

 private:
  Floats sums_[kHeight][kVectors];
};

/// Calls `visit(vectors, column)` for each strip of columns. `vectors` is a constant.
template <class Visit>
HWY_INLINE void each_strip(int width, const Visit& visit) {
  width = round_up(width, kN);
  std::ptrdiff_t column = 0;
  for (; column + 3 * kN <= width && column + 4 * kN != width; column += 3 * kN)
    visit(std::integral_constant<int, 3>(), column);
  for (; column + 2 * kN <= width; column += 2 * kN)
    visit(std::integral_constant<int, 2>(), column);
  if (column < width) visit(std::integral_constant<int, 1>(), column);
}

/// Calls `visit(panel, row)` down a strip, with the tallest panels that fit.
template <int kVectors, int kHeight = kTallestPanel, class Visit>
HWY_INLINE void each_panel(int height, const Visit& visit, int row = 0) {
  for (; row + kHeight <= height; row += kHeight) visit(Panel<kHeight, kVectors>(), row);
  if constexpr (kHeight > 1) {
    if (row < height) each_panel<kVectors, kHeight - 1>(height, visit, row);
  }
}

/// Asks for what a strip further on will need. The planes of a brick are more streams than the
/// hardware follows.
template <int kVectors>
HWY_INLINE void prefetch_ahead(const float* at) {
  for (std::ptrdiff_t i = 0; i < kVectors * kN; i += kLanes)
    __builtin_prefetch(at + 3 * kLanes + i);
}

}  // namespace sbx::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
