#include "spectral/lines/projection.hpp"

#include "codec/kernels/dispatch.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "spectral/lines/projection.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "spectral/lines/simd-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace sbx::spectral::HWY_NAMESPACE {

template <class T>
struct Matrix {
  const T* first;
  std::int64_t rows;
  std::int64_t row_stride;
  std::int64_t columns;
  std::int64_t column_stride;
};

/// Multiplies every second point of `in` into every second point of `out`, `kRows` at a time.
template <int kRows, class T>
HWY_INLINE void product(Matrix<T> matrix, const Point<T>* in, Point<T>* out) {
  for (; matrix.rows >= kRows; matrix.rows -= kRows, out += 2 * kRows) {
    for (std::int64_t line = 0; line < kBundleLines<T>; line += kN<T>) {
      Complex<T> sums[kRows];
#pragma GCC unroll 8
      for (auto& sum : sums) sum = {hn::Zero(Tag<T>{}), hn::Zero(Tag<T>{})};
      for (std::int64_t j = 0; j < matrix.columns; ++j) {
        const auto x = load(in[2 * j], line);
        const T* column = matrix.first + j * matrix.column_stride;
#pragma GCC unroll 8
        for (int i = 0; i < kRows; ++i)
          sums[i] = scale_add(x, column[i * matrix.row_stride], sums[i]);
      }
#pragma GCC unroll 8
      for (int i = 0; i < kRows; ++i) store(sums[i], out[2 * i], line);
    }
    matrix.first += kRows * matrix.row_stride;
  }
  if constexpr (kRows > 1) product<kRows - 1>(matrix, in, out);
}

template <class T>
void project(std::span<const T> halves, std::int64_t size, const Point<T>* block,
             const Point<T>* less, Point<T>* folded, Point<T>* modes) {
  const auto half = (size + 1) / 2;
  for (std::int64_t i = 0, j = size - 1; i <= j; ++i, --j) {
    for (std::int64_t line = 0; line < kBundleLines<T>; line += kN<T>) {
      const auto a = load(block[i], line) - load(less[i], line);
      const auto b = load(block[j], line) - load(less[j], line);
      store(i < j ? a + b : a, folded[2 * i], line);
      store(a - b, folded[2 * i + 1], line);
    }
  }
  for (const int odd : {0, 1}) {
    const auto count = (std::ssize(halves) / half + 1 - odd) / 2;
    product<6, T>({halves.data() + odd * half, count, 2 * half, half, 1}, folded + odd,
                  modes + odd);
  }
}

template <class T>
void expand(std::span<const T> halves, std::int64_t size, const Point<T>* modes, T scale,
            Point<T>* folded, Point<T>* block) {
  const auto half = (size + 1) / 2;
  for (const int odd : {0, 1}) {
    const auto count = (std::ssize(halves) / half + 1 - odd) / 2;
    product<6, T>({halves.data() + odd * half, half, 1, count, 2 * half}, modes + odd,
                  folded + odd);
  }
  for (std::int64_t i = 0, j = size - 1; i <= j; ++i, --j) {
    for (std::int64_t line = 0; line < kBundleLines<T>; line += kN<T>) {
      const auto even = load(folded[2 * i], line);
      const auto odd = load(folded[2 * i + 1], line);
      store(scale_add(even + odd, scale, load(block[i], line)), block[i], line);
      if (i < j) store(scale_add(even - odd, scale, load(block[j], line)), block[j], line);
    }
  }
}

SBX_INSTANTIATE_BOTH(project);
SBX_INSTANTIATE_BOTH(expand);

}  // namespace sbx::spectral::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace sbx::spectral {

using codec::for_type;

SBX_EXPORT_BOTH(project);
SBX_EXPORT_BOTH(expand);

template <class T>
Projection<T>::Projection(std::int64_t size, std::span<const double> vectors)
    : size_(size), modes_(std::ssize(vectors) / size), folded_(size + 1) {
  for (std::int64_t mode = 0; mode < modes_; ++mode) {
    for (const double value : vectors.subspan(mode * size, (size + 1) / 2))
      halves_.push_back(static_cast<T>(value));
  }
}

template <class T>
void Projection<T>::project(const Point<T>* block, const Point<T>* less, Point<T>* modes) {
  SBX_DISPATCH_FOR(T, project)(halves_, size_, block, less, folded_.data(), modes);
}

template <class T>
void Projection<T>::expand(const Point<T>* modes, T scale, Point<T>* block) {
  SBX_DISPATCH_FOR(T, expand)(halves_, size_, modes, scale, folded_.data(), block);
}

template class Projection<float>;
template class Projection<double>;

}  // namespace sbx::spectral
#endif
