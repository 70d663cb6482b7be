// The blocks of a lossy step: neighbouring boxes of one machine act as one. It knows nothing of
// MPI.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "spectral/layout/mesh.hpp"

namespace sbx::spectral {

struct Blocks {
  /// A block for each box.
  static Blocks apart(const Mesh& boxes);
  /// Takes out each cut that parts no two machines, as far as the `bands` keep a block's cores
  /// busy. `cores` has those of each rank's machine. Boxes that are all on one machine stay apart.
  static Blocks joined(const Mesh& boxes, std::span<const int> machines, std::span<const int> cores,
                       std::int64_t bands);

  /// A place in `mesh.ranks`, unless the rank has no box.
  [[nodiscard]] std::optional<std::size_t> block_of(int rank) const;
  [[nodiscard]] bool joins_any() const;

  Mesh mesh;  ///< Its ranks are the blocks' first workers.
  /// By block, ascending: the ranks whose boxes it has, and those of them that work on its bands.
  std::vector<std::vector<int>> ranks{};
  std::vector<std::vector<int>> workers{};
  int threads = 1;  ///< Of each worker.
};

}  // namespace sbx::spectral
