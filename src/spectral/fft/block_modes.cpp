#include "spectral/fft/block_modes.hpp"

#include <algorithm>
#include <cfloat>
#include <numeric>

#include "codec/modes/edge_modes.hpp"

namespace sbx::spectral::fft {
namespace {

codec::Modes modes_between(const Family& on_line, const Family& on_block, double cut) {
  const auto n = std::ssize(on_line.front());
  const auto size = std::ssize(on_block.front());
  std::vector<double> weights;
  for (const auto& taps : on_line) weights.push_back(1 / std::max(codec::norm_of(taps), DBL_MIN));
  const auto fill = [&](std::int64_t column, std::span<double> values) {
    const auto member = column / n;
    const auto from = column % n;
    codec::coupling(on_line[member], {0, size}, {0, n}).fill(from, values);
    for (std::int64_t i = 0; i < size; ++i) {
      const double alone = from < size ? codec::circulant(on_block[member], i, from) : 0;
      values[i] = (values[i] - alone) * weights[member];
    }
  };
  return codec::mirrored_modes({size, n * std::ssize(on_line), fill}, cut, 1);
}

}  // namespace

template <class R>
BlockModes<R>::BlockModes(const Family& on_line, const Family& on_block, double cut, double scale)
    : folded_(on_block.front().size()) {
  const auto modes = modes_between(on_line, on_block, cut);
  // The even modes go first, as each kind sees only one half of a folded block.
  Dense rows(modes.count(), modes.size);
  for (const std::int64_t odd : {0, 1}) {
    for (auto mode = odd; mode < modes.count(); mode += 2) {
      std::ranges::copy(modes[mode], rows[count()].begin());
      sums_.push_back(std::reduce(modes[mode].begin(), modes[mode].end()));
    }
  }
  analysis_ = Matrix<R>(for_folded_input(rows));
  for (std::int64_t mode = 0; mode < count(); ++mode) {
    for (double& value : rows[mode]) value *= scale;
  }
  synthesis_ = Matrix<R>(for_folded_output(rows.transposed()));
}

template <class R>
void BlockModes<R>::round() {
  analysis_.round();
  synthesis_.round();
}

template <class R>
void BlockModes<R>::project(const Point<R>* block, const Point<R>* less, Point<R>* modes) {
  fold<R>(block, folded_.data(), std::ssize(folded_), 1, Write::replace);
  fold<R>(less, folded_.data(), std::ssize(folded_), -1, Write::add);
  analysis_.apply(folded_.data(), modes);
}

template <class R>
void BlockModes<R>::expand(const Point<R>* modes, Point<R>* block) {
  synthesis_.apply(modes, folded_.data());
  fold<R>(folded_.data(), block, std::ssize(folded_), 1, Write::add);
}

template class BlockModes<float>;
template class BlockModes<double>;

}  // namespace sbx::spectral::fft
