#include "spectral/layout/bricks.hpp"

#include <algorithm>
#include <cmath>
#include <tuple>

namespace sbx::spectral {
namespace {

// Times are in bytes that a rank's link would carry meanwhile, as for pencils.
constexpr double kMatrixBytes = 0.012;  // A value's way to its block's modes and back.
constexpr double kCopyBytes = 0.03;     // A mode's value through shared memory.
constexpr double kCodecBytes = 0.1;     // The same through the codec.

/// What one line of a block sends to another block of its row.
struct Coupling {
  double modes;
  double bytes;
};
constexpr Coupling kToNeighbour{10, 2.5};
constexpr Coupling kToFarBlock{4, 0.2};

/// Every way to write `count` as a product of three.
std::vector<Index3> factorisations(std::int64_t count) {
  std::vector<Index3> all;
  for (std::int64_t x = count; x >= 1; --x) {
    for (std::int64_t y = count / x; count % x == 0 && y >= 1; --y) {
      if (count / x % y == 0) all.push_back({x, y, count / x / y});
    }
  }
  return all;
}

Index3 unravel(std::int64_t index, const Index3& extent) {
  return {index / extent[2] / extent[1], index / extent[2] % extent[1], index % extent[2]};
}

/// A grid of ranks, whose positions run through one tile after another.
struct RankGrid {
  Index3 tiles;
  Index3 tile;

  [[nodiscard]] Index3 parts() const {
    return {tiles[0] * tile[0], tiles[1] * tile[1], tiles[2] * tile[2]};
  }
  [[nodiscard]] Box home(const Index3& grid, int position) const {
    const auto outer = unravel(position / volume(tile), tiles);
    const auto inner = unravel(position % volume(tile), tile);
    Box box{{}, grid};
    for (int axis = 0; axis < 3; ++axis) {
      const auto at = outer[axis] * tile[axis] + inner[axis];
      box = cut(box, axis, at, at + 1, parts()[axis]);
    }
    return box;
  }
};

bool allowed(const Index3& grid, const Index3& parts, Shape shape) {
  for (int axis = 0; axis < 3; ++axis) {
    if (parts[axis] > 1 && grid[axis] / parts[axis] < kLeastPlanesForEdges) return false;
  }
  if (shape == Shape::automatic || volume(parts) == 1) return true;
  return parts[2] == 1 && (parts[1] > 1) == (shape == Shape::pencils);
}

struct Estimate {
  double cost = 0;
  Load load{};
};

/// For a mean rank with the largest brick, taking each tile for a machine.
Estimate estimate(const Index3& grid, const RankGrid& ranks, double message_bytes) {
  const auto brick = ranks.home(grid, 0).extent;
  Estimate total{.cost = 0.08 * static_cast<double>(volume(brick))};
  for (int axis = 0; axis < 3; ++axis) {
    const auto row = static_cast<double>(ranks.parts()[axis]);
    if (row == 1) continue;
    const auto near = static_cast<double>(ranks.tile[axis]);
    const auto lines = static_cast<double>(volume(brick)) / static_cast<double>(brick[axis]);
    const bool hubs = row > kMostRanksWithoutHubs;
    const double far = std::min(std::max(row - 3, 0.0), 4.0);
    const double remote_neighbours = near < row ? 2 / near : 0;
    const double remote_far = far * std::min((row - near) / std::max(row - 3, 1.0), 1.0);
    const double remote = remote_neighbours * kToNeighbour.modes + remote_far * kToFarBlock.modes;
    const double messages = (row - near) * (hubs ? 2 : 1);
    // Lines along z must be turned before they can be worked on side by side.
    total.cost += kMatrixBytes * static_cast<double>(volume(brick)) * (axis == 2 ? 1.5 : 1);
    total.cost += lines * (remote_neighbours * kToNeighbour.bytes + remote_far * kToFarBlock.bytes +
                           remote * kCodecBytes +
                           (2 * kToNeighbour.modes + far * kToFarBlock.modes) * kCopyBytes);
    // Messages hide behind the own share, in part.
    total.cost += messages * message_bytes / 8;
    total.load.blocks += (row - 1) * (hubs ? 2 : 1);
    total.load.messages += messages * static_cast<double>(volume(ranks.tile));
    total.load.values += lines * remote;
    if (near < row) total.load.exchanges = std::max(total.load.exchanges, hubs ? 2 : 1);
  }
  return total;
}

}  // namespace

std::optional<Division> divide_into_bricks(const Index3& grid, const Starts& machines,
                                           const DecompositionOptions& options) {
  // Among unequal machines, a tile is the divisor of the rank count that comes nearest to one.
  const int ranks = machines.back();
  int tile_size = static_cast<int>(divide_up(ranks, std::ssize(machines) - 1));
  while (ranks % tile_size != 0) --tile_size;

  std::optional<RankGrid> best;
  Estimate least{.cost = HUGE_VAL};
  for (const auto& tiles : factorisations(ranks / tile_size)) {
    for (const auto& tile : factorisations(tile_size)) {
      const RankGrid candidate{tiles, tile};
      if (!allowed(grid, candidate.parts(), options.shape)) continue;
      const auto found = estimate(grid, candidate, options.message_bytes);
      if (found.cost < least.cost) std::tie(least, best) = std::tie(found, candidate);
    }
  }
  if (!best) return std::nullopt;
  Division division{.homes = {}, .parts = best->parts(), .load = least.load};
  for (int position = 0; position < ranks; ++position) {
    division.homes.push_back(best->home(grid, position));
  }
  return division;
}

}  // namespace sbx::spectral
