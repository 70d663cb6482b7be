#include "spectral/derivatives/block_kernel.hpp"

#include <algorithm>

namespace sbx::spectral::by_axis {

template <class T>
BlockKernel<T>::BlockKernel(const AxisSymbol& symbol, const BlockModel& block, double shift)
    : size_(block.size()),
      room_(std::max(size_, block.period + 2)),
      analysis_(for_folded_input(block.modes)),
      synthesis_(for_folded_output(block.modes.transposed())),
      folded_(size_) {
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
void BlockKernel<T>::round() {
  for (auto* matrix : {&analysis_, &synthesis_, &own_}) matrix->round();
}

template <class T>
void BlockKernel<T>::own_share(Lanes<T>* lines, Lanes<T>* modes) {
  if (modes != nullptr || !filter_) fold(lines, folded_.data(), size_);
  if (modes != nullptr) analysis_.apply(folded_.data(), modes);
  if (filter_) return filter_->filter(as_points(lines));
  own_.apply(folded_.data(), lines);
  fold(lines, lines, size_);
}

template <class T>
void BlockKernel<T>::expand(const Lanes<T>* modes, Lanes<T>* lines) const {
  synthesis_.apply(modes, lines);
  fold(lines, lines, size_);
}

template class BlockKernel<float>;
template class BlockKernel<double>;

}  // namespace sbx::spectral::by_axis
