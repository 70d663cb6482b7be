// The reverse of `GroupEncoder`.
#pragma once

#include <cstdint>
#include <span>

#include "codec/block/groups/history.hpp"
#include "codec/block/groups/rice.hpp"

namespace sbx::codec {

/// Serves all tiles of a block in one step.
struct GroupDecoder {
  template <class W>
  void decode(std::span<const GroupShape> shapes, Strips<W> strips, std::uint64_t key,
              TileHistory& tile, bool revised);

  base::ByteReader side;  ///< All but the ranks.
  RiceDecoder& rice;
  const Spacings& spacings;
  double gain = 0;
  std::uint64_t digest = 0;
};

/// Fills the strips with the errors of rounding, on a spacing of `scale * spacings[shell]`.
void draw_noise(std::span<const GroupShape> shapes, std::span<const double> spacings, double scale,
                std::uint64_t key, Strips<float> strips);

}  // namespace sbx::codec
