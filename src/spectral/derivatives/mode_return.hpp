// The return leg of a lossy round trip. The owner of a block works out its own share itself, so the
// owner of the lines need only return the edge modes of the rest. The noise of the way out then
// reaches the result only through those modes, and can be far larger.
//
// A derivative sums to 0, or a solver's mean would wander. The two ends' own shares of a block have
// different sums, though. So the lines' owner spreads its sum over one of the modes, whose mean the
// codec keeps, and the block's owner takes its own sum out of that mode again.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "spectral/derivatives/block_kernel.hpp"
#include "spectral/derivatives/faces.hpp"
#include "spectral/derivatives/sweep.hpp"
#include "spectral/derivatives/trip.hpp"

namespace sbx::spectral::by_axis {

template <class T>
class ModeReturn {
 public:
  /// `lines` is the array of `trip.lines`.
  ModeReturn(Context& context, const Term& term, const Trip& trip, std::span<T> lines);

  /// It has a block for each of `reverse(trip.out)`, in the same order.
  [[nodiscard]] const Layout& layout() const { return layout_; }
  [[nodiscard]] std::span<const T> from() const { return from_; }
  [[nodiscard]] std::span<T> to() { return received_; }

  /// Call it first in each use.
  void round();
  /// At the block's owner: writes its own share.
  void own_share(View<const T> in, View<T> out, Segment rows, Write how);
  /// At the lines' owner: differentiates them, and leaves in `from` what each block lacks.
  void find_modes(const Stage& stage, View<const T> lines, WholeLines<T>& whole);
  /// At the block's owner again, once `to` has arrived.
  void take_sums_out();
  void add_modes(View<T> out, Segment rows);

 private:
  ModeReturn(Context& context, int axis, const Trip& trip, std::span<T> lines, LineModel model);

  /// What can be found from the lines of a block of one size.
  struct Analysis {
    explicit Analysis(const BlockModel& block);

    Matrix<T> of_values;     ///< Their modes.
    Matrix<T> of_own_share;  ///< Minus the modes of their own share.
    std::int64_t carrier;    ///< The mode that carries sums.
    Matrix<T> sum;           ///< How much of it has the sum of their own share.
  };
  /// A block that comes to the lines' owner.
  struct Guest {
    std::int64_t start;
    Analysis* analysis;
    double sum = 0;
  };

  void find_modes(const Sheaf& sheaf, View<const T> lines, WholeLines<T>& whole);

  Context& context_;
  int axis_;
  BlockKernel<T> kernel_;
  std::map<std::int64_t, Analysis> analyses_;
  Analysis* own_;
  std::vector<Guest> guests_;
  Box whole_;
  /// A block's modes take the place of its first planes. Along z that would part the values of one
  /// plane, so there they need an array of their own.
  std::vector<T> own_array_;
  std::span<T> from_;
  Planes sent_;
  Planes home_;
  std::vector<T> received_;
  std::vector<T> sums_;  ///< One for each line of the home.
  Layout layout_;
  Batch<T> block_;
  Batch<T> modes_;
  std::vector<Lanes<T>> folded_;
};

}  // namespace sbx::spectral::by_axis
