// Which machines hold each piece. The one rule is `Placement::meets`, and only
// `Placement::next_holder` chooses. See journal/one-rule-for-copies.md.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "store/quota.hpp"

namespace sbx::checkpoint {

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

  /// The same once these machines' copies are gone.
  Fallback without(const std::set<int>& failed) const;

  bool is_lost_with(const std::vector<int>& holders) const;

 private:
  std::set<std::vector<int>> needs_;  ///< Each is sorted.
};

/// What `Placement::next_holder` aims at for one piece.
struct Aim {
  int saving_rank = 0;
  int copies = 2;
  int shift = 0;  ///< Of a state's second copy. With none, the copies share the ring evenly.
  bool in_group = false;  ///< For a set that is to outlive the loss of many machines.
};

class Placement {
 public:
  explicit Placement(std::vector<Machine> machines);
  /// The same with only these machines on the ring, for a run that has fewer than the job.
  Placement among(std::vector<int> seats) const;

  const std::vector<Machine>& machines() const { return machines_; }
  int rank_count() const { return static_cast<int>(machine_of_rank_.size()); }
  int machine_of(int rank) const { return machine_of_rank_[rank]; }
  /// Whether the same ranks share a machine as when `set` was saved. Its holders must be the
  /// save's.
  bool groups_ranks_as(const PieceSet& set) const;

  /// Takes a machine off the ring. Its ranks' first copies go to the next one.
  void exclude(int machine);
  bool is_excluded(int machine) const;
  /// The machines that the run has, rising.
  const std::vector<int>& seats() const { return seats_; }
  /// The machines that are not excluded, with each rack spread evenly.
  const std::vector<int>& ring() const { return ring_; }
  /// For full disks, which have no room for a copy that only neighbours call for.
  void trust_neighbours() { fears_neighbours_ = false; }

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

  /// Whether one rack has all the holders or, with no racks, a row of under N/2 - 1 neighbours,
  /// though a copy on a machine that has not `failed` would end that.
  bool is_exposed(const std::vector<int>& holders, const std::set<int>& failed) const;
  /// The same for racks alone. One failure can take such a piece, so it still lacks its second
  /// copy.
  bool is_in_one_rack(const std::vector<int>& holders, const std::set<int>& failed = {}) const {
    return has_racks_ && is_exposed(holders, failed);
  }
  /// The rule for every stored piece: it has its copies, and is not exposed.
  bool meets(int copies, const std::vector<int>& holders, const std::set<int>& failed = {}) const;
  /// The machine for a piece's next copy, whoever makes it. The seats of its group come first, then
  /// its rank's own machine, then those from `shift` or the holders' widest gap on. No machine gets
  /// the last copy if that leaves the piece exposed. Only a group is filled regardless, since an
  /// added copy opens no new way to lose the piece, and a moved one does.
  std::optional<int> next_holder(const Aim& aim, const std::vector<int>& holders,
                                 const std::set<int>& failed) const;

 private:
  void arrange_ring();
  /// The machine that would run the rank.
  int home_of(int saving_rank) const;
  /// The fewest neighbours that may take all copies of a piece.
  int shortest_row() const;
  /// Between two holders that follow each other on the ring: its start, counted from `origin`, and
  /// its length.
  std::pair<int, int> widest_gap(const std::vector<int>& holders, int origin) const;
  bool lie_apart(const std::vector<int>& holders) const;
  bool would_part(std::vector<int> holders, int machine) const;
  /// Its seats lie a quarter of all apart. Few groups make few ways to lose a piece, and a spare
  /// joins the group of the machine that it replaces, so restarts add none.
  std::vector<int> group_of(int home) const;
  int best_shift(const PieceSet& set, int cost_of_shared_partners) const;
  int after(int machine, std::size_t places) const;

  std::vector<Machine> machines_;
  std::vector<int> machine_of_rank_;
  std::vector<int> seats_;
  std::vector<int> ring_;
  std::vector<int> place_on_ring_;  ///< For an excluded machine, that of the next.
  bool has_racks_ = false;
  bool fears_neighbours_ = true;
};

}  // namespace sbx::checkpoint
