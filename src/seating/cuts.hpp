// Machines' blocks in straight rows and columns, and the ranks' boxes within them.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "sbx/box.hpp"

namespace sbx::seating {

struct Cuts {
  std::array<std::vector<std::int64_t>, 2> thickness{};  ///< Of each row, and of each column.
  std::array<std::int64_t, 2> least{};  ///< A thinner block would leave one of its ranks no box.
  std::vector<int> place{};             ///< Of each machine's block, in C order.

  /// The machine's row or column.
  [[nodiscard]] int line(int machine, int axis) const {
    const auto columns = static_cast<int>(thickness[1].size());
    return axis == 0 ? place[machine] / columns : place[machine] % columns;
  }
  [[nodiscard]] std::int64_t length(int axis) const;
  /// The mean thickness.
  [[nodiscard]] double even(int axis) const;
  /// Whether these, which may come from a file, can stand in for `other`.
  [[nodiscard]] bool can_replace(const Cuts& other) const;

  bool operator==(const Cuts&) const = default;
  static auto fields(auto& s) {
    return std::tie(s.thickness[0], s.thickness[1], s.least[0], s.least[1], s.place);
  }
};

/// Nothing unless each machine's boxes fill one block of such a mesh, and are whole along z.
/// Some of its ranks may have none.
std::optional<Cuts> cuts_of(const Index3& grid, std::span<const Box> boxes,
                            std::span<const int> machine_of_rank);

/// Each machine's `boxes`, which have the cuts `from`, as even parts of its block of `to`.
std::vector<Box> recut(std::span<const Box> boxes, std::span<const int> machine_of_rank,
                       const Cuts& from, const Cuts& to);

}  // namespace sbx::seating
