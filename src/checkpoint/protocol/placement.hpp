// Which machines hold each piece.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "store/format/records.hpp"

namespace sbx::checkpoint {

/// The least machines in a group. See `Placement::next_in_group`.
inline constexpr int kGroupSize = 4;

struct Machine {
  std::string name;
  std::string rack;        ///< Empty if unknown.
  std::vector<int> ranks;  ///< Rising. The first keeps the machine's records and log.
  int member = 0;  ///< Its place in a launcher's list, where a spare's is not that of its ranks.
};

/// The losses of two machines that a checkpoint's parent would not survive. A piece that lies on
/// just such a pair needs a third copy. Empty, it asks for none.
class Fallback {
 public:
  /// The machines that have a good copy of one of the parent's files.
  void add(std::vector<int> holders);
  void add(const Manifest& parent);

  bool is_lost_with(const std::vector<int>& holders) const;

 private:
  std::set<std::vector<int>> needs_;  ///< Sorted, and of two machines at most.
};

class Placement {
 public:
  explicit Placement(std::vector<Machine> machines);

  const std::vector<Machine>& machines() const { return machines_; }
  int rank_count() const { return static_cast<int>(machine_of_rank_.size()); }
  int machine_of(int rank) const { return machine_of_rank_[rank]; }
  /// Whether the same ranks share a machine as when `set` was saved. Its holders must be the
  /// save's.
  bool groups_ranks_as(const PieceSet& set) const;

  /// Takes a machine off the ring. Its ranks' first copies go to the next one.
  void exclude(int machine);
  bool is_excluded(int machine) const;

  /// The rank that reads and writes a piece on a machine.
  int handler(int saving_rank, int machine) const;

  /// A piece's second copy goes `shift` places round the ring from its first. One shift for all
  /// pieces loads every machine alike, and leaves the next checkpoint a shift with other partners.
  /// This one shares the fewest partners with `parent`, and then crosses the most racks.
  int shift_unlike(const PieceSet& parent) const;
  /// The shift that best fits the copies that `set` still has.
  int shift_like(const PieceSet& set) const;

  /// The other machines that hold a piece with this one: in a checkpoint with these sets, the state
  /// first, or in the next one's state.
  std::set<int> partners_of(int machine, std::span<const PieceSet> sets) const;

  /// Whether the holders are all in one rack, though a machine in another has not `failed`.
  bool could_leave_rack(const std::vector<int>& holders, const std::set<int>& failed) const;
  /// The machine for a piece's next copy: its rank's own, then those from `shift` places on. It is
  /// in another rack if the copies so far could leave theirs.
  std::optional<int> next_holder(int saving_rank, int shift, const std::vector<int>& holders,
                                 const std::set<int>& failed) const;
  /// The same for a set that is to outlive the loss of many machines. Its copies fill the group of
  /// its rank's seat, whose seats lie a quarter of all apart. Few groups make few ways to lose a
  /// piece, and a spare joins the group of the machine that it replaces, so restarts add none.
  std::optional<int> next_in_group(int saving_rank, int shift, const std::vector<int>& holders,
                                   const std::set<int>& failed) const;

 private:
  int best_shift(const PieceSet& set, int cost_of_shared_partners) const;
  int after(int machine, std::size_t places) const;

  std::vector<Machine> machines_;
  std::vector<int> machine_of_rank_;
  std::vector<int> ring_;           ///< The machines, with each rack spread evenly.
  std::vector<int> place_on_ring_;  ///< For an excluded machine, that of the next.
  bool has_racks_ = false;
};

}  // namespace sbx::checkpoint
