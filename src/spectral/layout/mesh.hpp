// Pencils in straight rows and columns, which is what a 3D FFT needs.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "spectral/layout/cuts.hpp"

namespace sbx::spectral {

inline constexpr int kX = 0;
inline constexpr int kY = 1;
inline constexpr int kZ = 2;

struct Range {
  std::int64_t start = 0;
  std::int64_t size = 0;

  static auto fields(auto& s) { return std::tie(s.start, s.size); }
};

struct Mesh {
  /// Nothing unless the boxes that are not empty are whole along z, and tile the grid in that way.
  static std::optional<Mesh> of(const Index3& grid, std::span<const Box> boxes);

  /// Whether every line of ranks along `axis` is within one machine.
  [[nodiscard]] bool stays_local(int axis, std::span<const int> machine_of_rank) const;
  /// The share of a rank's line along `axis` that lies on other machines, in the mean over ranks.
  [[nodiscard]] double remote_share(int axis, std::span<const int> machine_of_rank) const;
  [[nodiscard]] Mesh transposed() const;
  /// At that place in `ranks`.
  [[nodiscard]] std::array<Range, 2> block(std::size_t place) const {
    return {cuts[kX][place / cuts[kY].size()], cuts[kY][place % cuts[kY].size()]};
  }

  std::array<std::vector<Range>, 2> cuts;
  std::vector<int> ranks;  ///< In C order.
};

/// Ranks get no box only if no mesh of them all fits the grid.
Division divide_into_mesh(const Index3& grid, const Starts& machines, bool coded,
                          const DecompositionOptions& options);

}  // namespace sbx::spectral
