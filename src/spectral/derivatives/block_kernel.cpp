#include "spectral/derivatives/block_kernel.hpp"

#include <algorithm>

#include "codec/kernels/dispatch.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "spectral/derivatives/block_kernel.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "spectral/lines/simd-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace sbx::spectral::HWY_NAMESPACE {

/// Turns each value and its mirror image into their sum, and their difference in the image's place.
/// Even modes then see only the first half of a line, and odd modes the second. `out` may be `in`.
template <class T>
void fold_twins(const Twins<T> in, const Twins<T> out, std::int64_t length, Write how) {
  const Tag<T> tag;
  for (int twin = 0; twin < (out.twin != 0 ? 2 : 1); ++twin) {
    const T* from = in.first + twin * in.twin;
    T* to = out.first + twin * out.twin;
    for (std::int64_t i = 0, image = length - 1; i <= image; ++i, --image) {
      for (std::int64_t line = 0; line < kBundleLines<T>; line += kN<T>) {
        const auto a = hn::Load(tag, from + i * in.stride + line);
        const auto b = hn::Load(tag, from + image * in.stride + line);
        write(i < image ? hn::Add(a, b) : a, to + i * out.stride + line, kN<T>, how);
        if (i < image) write(hn::Sub(a, b), to + image * out.stride + line, kN<T>, how);
      }
    }
  }
}

SBX_INSTANTIATE_BOTH(fold_twins);

}  // namespace sbx::spectral::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace sbx::spectral {
namespace {

using codec::for_type;

SBX_EXPORT_BOTH(fold_twins);

/// The matrix that does to folded lines what `matrix` does to plain ones.
Dense for_folded_input(const Dense& matrix) {
  Dense result = matrix;
  for (std::int64_t row = 0; row < matrix.rows(); ++row) {
    for (std::int64_t i = 0, image = matrix.columns() - 1; i < image; ++i, --image) {
      result[row][i] = (matrix[row][i] + matrix[row][image]) / 2;
      result[row][image] = (matrix[row][i] - matrix[row][image]) / 2;
    }
  }
  return result;
}

/// The matrix whose result, once folded, is that of `matrix`.
Dense for_folded_output(const Dense& matrix) {
  return for_folded_input(matrix.transposed()).transposed();
}

}  // namespace

namespace by_axis {

template <class T>
BlockKernel<T>::BlockKernel(const AxisSymbol& symbol, const BlockModel& block, double shift)
    : size_(block.size()),
      room_(std::max(size_, block.period + 2)),
      analysis_(for_folded_input(block.modes)),
      synthesis_(for_folded_output(block.modes.transposed())),
      folded_(size_ + 1) {
  if (block.period > 0) {
    auto gains = symbol.gains(block.period);
    for (auto& gain : gains) gain += shift;
    filter_.emplace(gains, size_, block.period);
    return;
  }
  Dense own(size_, size_);
  for (std::int64_t i = 0; i < size_; ++i) {
    for (std::int64_t j = 0; j < size_; ++j) own[i][j] = codec::circulant(block.own_taps, i, j);
    own[i][i] += shift;
  }
  own_ = Matrix<T>(for_folded_output(for_folded_input(own)));
}

template <class T>
void BlockKernel<T>::round(std::uint64_t key, Rounding how) {
  for (auto* matrix : {&analysis_, &synthesis_, &own_}) matrix->round(how);
  if (filter_) filter_->round(key);
}

template <class T>
void BlockKernel<T>::apply(const Twins<T>& lines, const Twins<T>& modes, Parts parts) {
  const auto fold = SBX_DISPATCH_FOR(T, fold_twins);
  Twins<T> folded = twins(folded_.data());
  if (lines.twin == 0) folded.twin = 0;
  const bool filters = parts.own_share && filter_;
  const bool multiplies = parts.own_share && !filter_;

  if (parts.find_modes || multiplies) fold(lines, folded, size_, Write::replace);
  if (parts.find_modes) analysis_.apply(folded, modes);
  if (filters) {
    for (int twin = 0; twin < (lines.twin != 0 ? 2 : 1); ++twin)
      filter_->filter(reinterpret_cast<Point<T>*>(lines.first + twin * lines.twin));
    if (!parts.add_modes) return;
    synthesis_.apply(modes, folded);
    return fold(folded, lines, size_, Write::add);
  }
  if (multiplies) own_.apply(folded, lines);
  if (parts.add_modes) synthesis_.apply(modes, lines, multiplies ? Write::add : Write::replace);
  if (parts.writes()) fold(lines, lines, size_, Write::replace);
}

template class BlockKernel<float>;
template class BlockKernel<double>;

}  // namespace by_axis
}  // namespace sbx::spectral
#endif
