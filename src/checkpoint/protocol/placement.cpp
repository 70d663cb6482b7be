#include "checkpoint/protocol/placement.hpp"

#include <algorithm>
#include <map>
#include <numeric>

namespace sbx::checkpoint {
namespace {

/// Shifts are tried from half the ring down, since neighbours in a list of machines tend to fail
/// together. The ring interleaves the racks, so a few are enough.
constexpr int kShiftsTried = 8;

/// Machines that hold a piece in common, both ways round. A piece with an extra copy ties no pair.
std::set<std::pair<int, int>> partners_in(const PieceSet& set) {
  const auto has_extra = [](const PieceEntry& piece) { return piece.holders.size() > 2; };
  const bool mixed = !std::ranges::all_of(set.pieces, has_extra);
  std::set<std::pair<int, int>> partners;
  for (const PieceEntry& piece : set.pieces) {
    if (mixed && has_extra(piece)) continue;
    for (const int a : piece.holders) {
      for (const int b : piece.holders) partners.emplace(a, b);
    }
  }
  return partners;
}

}  // namespace

void Fallback::add(std::vector<int> holders) {
  std::ranges::sort(holders);
  if (holders.size() <= 2) needs_.insert(std::move(holders));
}

void Fallback::add(const Manifest& parent) {
  for (const PieceSet& set : parent.sets) {
    for (const PieceEntry& piece : set.pieces) add(piece.holders);
  }
}

bool Fallback::is_lost_with(const std::vector<int>& holders) const {
  if (holders.size() != 2) return false;
  const auto [a, b] = std::minmax(holders[0], holders[1]);
  return needs_.contains({}) || needs_.contains({a}) || needs_.contains({b}) ||
         needs_.contains({a, b});
}

Placement::Placement(std::vector<Machine> machines)
    : machines_(std::move(machines)), ring_(machines_.size()), place_on_ring_(machines_.size()) {
  std::map<std::string, double> rack_size;
  for (const Machine& machine : machines_) ++rack_size[machine.rack];
  has_racks_ = rack_size.size() > 1;

  std::map<std::string, double> seen;
  std::vector<double> angle(machines_.size());
  std::iota(ring_.begin(), ring_.end(), 0);
  std::ranges::stable_sort(ring_, {}, [&](int m) { return machines_[m].member; });
  for (const int m : ring_) {
    const Machine& machine = machines_[m];
    angle[m] = (seen[machine.rack]++ + 0.5) / rack_size[machine.rack];
    machine_of_rank_.resize(std::max(rank_count(), machine.ranks.back() + 1));
    for (const int rank : machine.ranks) machine_of_rank_[rank] = m;
  }
  std::ranges::stable_sort(ring_, {}, [&](int m) { return std::tie(angle[m], machines_[m].rack); });
  for (int place = 0; place < std::ssize(ring_); ++place) place_on_ring_[ring_[place]] = place;
}

void Placement::exclude(int machine) {
  const int gap = place_on_ring_[machine];
  ring_.erase(ring_.begin() + gap);
  for (int& place : place_on_ring_) place -= place > gap ? 1 : 0;
}

bool Placement::is_excluded(int machine) const {
  return ring_.empty() || after(machine, 0) != machine;
}

int Placement::handler(int saving_rank, int machine) const {
  const int heir = saving_rank % rank_count();
  if (machine_of(heir) == machine) return heir;
  const auto& ranks = machines_[machine].ranks;
  return ranks[saving_rank % ranks.size()];
}

int Placement::after(int machine, std::size_t places) const {
  return ring_[(place_on_ring_[machine] + places) % ring_.size()];
}

int Placement::best_shift(const PieceSet& set, int cost_of_shared_partners) const {
  const auto partners = partners_in(set);
  const auto costs = [&](int shift) {
    std::pair<int, int> sums;
    for (const int m : ring_) {
      sums.first += partners.contains({m, after(m, shift)}) ? cost_of_shared_partners : 0;
      sums.second += machines_[m].rack == machines_[after(m, shift)].rack ? 1 : 0;
    }
    return sums;
  };
  const int longest = std::max(static_cast<int>(ring_.size()) / 2, 1);
  int best = longest;
  for (int shift = longest - 1; shift > std::max(longest - kShiftsTried, 0); --shift) {
    if (costs(shift) < costs(best)) best = shift;
  }
  return best;
}

int Placement::shift_unlike(const PieceSet& parent) const { return best_shift(parent, 1); }
int Placement::shift_like(const PieceSet& set) const { return best_shift(set, -1); }

std::set<int> Placement::partners_of(int machine, std::span<const PieceSet> sets) const {
  std::set<int> partners;
  for (const PieceSet& set : sets) {
    for (const PieceEntry& piece : set.pieces) {
      if (std::ranges::count(piece.holders, machine) > 0)
        partners.insert(piece.holders.begin(), piece.holders.end());
    }
  }
  const int shift = sets.empty() ? shift_unlike({}) : shift_unlike(sets.front());
  if (!ring_.empty())
    partners.insert({after(machine, shift), after(machine, ring_.size() - shift)});
  partners.erase(machine);
  return partners;
}

bool Placement::could_leave_rack(const std::vector<int>& holders,
                                 const std::set<int>& failed) const {
  if (!has_racks_ || holders.empty()) return false;
  const auto is_outside = [&](int m) { return machines_[m].rack != machines_[holders[0]].rack; };
  return std::ranges::none_of(holders, is_outside) &&
         std::ranges::any_of(ring_, [&](int m) { return is_outside(m) && !failed.contains(m); });
}

// A piece goes first to its own rank's machine.
bool Placement::groups_ranks_as(const PieceSet& set) const {
  if (std::ssize(set.pieces) != rank_count()) return false;
  std::map<int, int> now;
  std::map<int, int> before;
  for (int rank = 0; rank < rank_count(); ++rank) {
    const auto& holders = set.pieces[rank].holders;
    if (holders.empty()) return false;
    if (now.try_emplace(machine_of(rank), rank).first->second !=
        before.try_emplace(holders.front(), rank).first->second)
      return false;
  }
  return true;
}

std::optional<int> Placement::next_holder(int saving_rank, int shift,
                                          const std::vector<int>& holders,
                                          const std::set<int>& failed) const {
  const int home = machine_of(saving_rank % rank_count());
  const bool leaves_rack = could_leave_rack(holders, failed);
  for (std::size_t tried = 0; !ring_.empty() && tried <= ring_.size(); ++tried) {
    const int machine = after(home, tried == 0 ? 0 : shift + tried - 1);
    if (leaves_rack && machines_[machine].rack == machines_[holders[0]].rack) continue;
    if (!failed.contains(machine) && std::ranges::count(holders, machine) == 0) return machine;
  }
  return std::nullopt;
}

std::optional<int> Placement::next_in_group(int saving_rank, int shift,
                                            const std::vector<int>& holders,
                                            const std::set<int>& failed) const {
  const int seats = static_cast<int>(machines_.size());
  const int groups = std::max(seats / kGroupSize, 1);
  const int home = machine_of(saving_rank % rank_count());
  const int group = home % groups;
  const int size = (seats - group + groups - 1) / groups;
  const bool leaves_rack = could_leave_rack(holders, failed);
  for (int tried = 0; tried < size; ++tried) {
    // 0, 1, -1, 2: the opposite seat comes last, since a state's second copy lies near it.
    const int turn = tried % 2 == 1 ? (tried + 1) / 2 : size - tried / 2;
    const int machine = group + groups * ((home / groups + turn) % size);
    if (leaves_rack && machines_[machine].rack == machines_[holders[0]].rack) continue;
    if (is_excluded(machine) || failed.contains(machine)) continue;
    if (std::ranges::count(holders, machine) == 0) return machine;
  }
  return next_holder(saving_rank, shift, holders, failed);
}

}  // namespace sbx::checkpoint
