// All that a block's coupled modes are made from, side by side in the nearest cache.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "spectral/layout/mesh.hpp"
#include "spectral/lines/bundle.hpp"

namespace sbx::spectral::star {

/// Where the modes of a block and of its neighbours lie in a line. A line of under three blocks
/// leaves some empty.
struct Neighbourhood {
  /// Input `3 m` is the block's own mode `m`, and the next two are those of `after` and `before`.
  static constexpr std::int64_t kSides = 3;

  /// The inputs that come from modes. The far blocks' moments follow.
  [[nodiscard]] std::int64_t inputs() const {
    return kSides * std::max({own.size, after.size, before.size});
  }

  Range own{};
  Range after{};
  Range before{};
  /// The neighbours are equally thick, so their couplings mirror each other. Their sum and their
  /// difference then take their places, and each reaches only the even modes or only the odd.
  bool folded = false;

  static auto fields(auto& s) { return std::tie(s.own, s.after, s.before, s.folded); }
};

/// Lists the inputs of two lines. `places` says where the block's moments lie in `moments`.
template <class R>
void gather(const Neighbourhood& around, const Twins<R>& modes, const Point<R>* moments,
            std::span<const std::int64_t> places, Point<R>* inputs);

}  // namespace sbx::spectral::star
