// Chooses the sizes of a block's tiles.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "codec/block/geometry.hpp"

namespace sbx::codec {

/// A tile's part of one axis: `count` pieces that are transformed apart. Only axis 2 has several.
struct Cut {
  std::int64_t start = 0;
  int length = 0;
  int count = 1;
};

/// Each combination of the three is a tile. An empty block has none.
std::array<std::vector<Cut>, 3> cut_into_tiles(const Geometry& geometry);

}  // namespace sbx::codec
