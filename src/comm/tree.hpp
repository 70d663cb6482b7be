// The paths of the collectives that block. See journal/one-tree-for-collectives.md.
#pragma once

#include <optional>
#include <span>
#include <vector>

namespace sbx::comm {

/// One rank's view of a tree over all ranks, with rank 0 at its root. Only the first rank of each
/// machine has links to other machines. `machines` is as from `machine_of_each_rank`.
class Tree {
 public:
  /// For short messages: two hops between machines at most, up to 1,057 of them.
  static Tree wide(std::span<const int> machines, int rank);
  /// How many hops between machines it has from the root to the farthest, among that many.
  static int wide_depth(int machines);
  /// For long ones, which pass through it in chunks. A machine sends to two others at most. Their
  /// numbers differ from its own by a power of two, like those of a launcher's neighbours.
  static Tree narrow(std::span<const int> machines, int rank);

  [[nodiscard]] std::optional<int> parent() const { return toward(0); }
  /// In ascending order.
  [[nodiscard]] const std::vector<int>& children() const { return children_; }
  /// The next rank on the way to `goal`, unless this is it.
  [[nodiscard]] std::optional<int> toward(int goal) const;

 private:
  /// The parent of each of `count` members but the first.
  using Rule = std::vector<int> (*)(int count);
  Tree(std::span<const int> machines, int rank, Rule among_machines, Rule among_mates);

  int rank_;
  std::vector<int> parents_;
  std::vector<int> children_;
};

}  // namespace sbx::comm
