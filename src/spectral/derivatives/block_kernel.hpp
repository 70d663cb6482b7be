// The arithmetic on a bundle of one block's lines: its own share of a derivative, and its modes.
#pragma once

#include <optional>
#include <vector>

#include "spectral/derivatives/line_model.hpp"
#include "spectral/lines/filter.hpp"
#include "spectral/lines/matrix.hpp"

namespace sbx::spectral::by_axis {

template <class T>
class BlockKernel {
 public:
  /// `shift` is added to the diagonal of the own share.
  BlockKernel(const AxisSymbol& symbol, const BlockModel& block, double shift);

  /// The length that a bundle needs.
  [[nodiscard]] std::int64_t room() const { return room_; }
  [[nodiscard]] std::int64_t modes() const { return analysis_.rows(); }

  /// Call it once for each use. See `Matrix::round`.
  void round();
  /// Replaces the lines by their own share. With `modes`, it first puts the lines' modes there.
  void own_share(Lanes<T>* lines, Lanes<T>* modes = nullptr);
  /// The lines that have these modes, and no others.
  void expand(const Lanes<T>* modes, Lanes<T>* lines) const;

 private:
  std::int64_t size_;
  std::int64_t room_;
  Matrix<T> analysis_;
  Matrix<T> synthesis_;
  Matrix<T> own_;  ///< Without a filter.
  std::optional<Filter<T>> filter_;
  std::vector<Lanes<T>> folded_;
};

}  // namespace sbx::spectral::by_axis
