// From a tile's values to its strips of coefficients, and back. `W` is the type to work in.
#pragma once

#include <cstdint>

#include "codec/block/tiling.hpp"
#include "codec/kernels/aligned.hpp"

namespace sbx::codec {

/// The work space for one tile, shared by all blocks of a thread.
template <class W>
struct TileSpace {
  static TileSpace& of_thread(const TileLayout& layout);

  AlignedVector<W> values;
  AlignedVector<W> strips;  ///< An empty one follows the tile's.
};

struct Moments {
  double sum = 0;
  double squares = 0;
};

/// Fills `space.values` with the tile times `gain`, and gives their moments.
template <class T, class W>
Moments load_tile(View<const T> tile, double gain, const TileLayout& layout, TileSpace<W>& space);

/// The reverse: it divides by `gain`.
template <class T, class W>
void store_tile(const TileSpace<W>& space, const TileLayout& layout, double gain, View<T> tile);

/// From `space.values` to `space.strips`, and back. Each clobbers its source. `key` must be new in
/// each step, for the round-off to have no bias.
template <class W>
void analyse(const TileLayout& layout, std::uint64_t key, TileSpace<W>& space);
template <class W>
void synthesise(const TileLayout& layout, std::uint64_t key, TileSpace<W>& space);

}  // namespace sbx::codec
