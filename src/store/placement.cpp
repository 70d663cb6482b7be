#include "store/placement.hpp"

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
  needs_.insert(std::move(holders));
}

void Fallback::add(const Manifest& parent) {
  for (const PieceSet& set : parent.sets) {
    for (const PieceEntry& piece : set.pieces) add(piece.holders);
  }
}

Fallback Fallback::without(const std::set<int>& failed) const {
  Fallback rest;
  for (std::vector<int> holders : needs_) {
    std::erase_if(holders, [&](int machine) { return failed.contains(machine); });
    rest.needs_.insert(std::move(holders));
  }
  return rest;
}

bool Fallback::is_lost_with(const std::vector<int>& holders) const {
  if (holders.size() != 2) return false;
  const auto [a, b] = std::minmax(holders[0], holders[1]);
  return needs_.contains({}) || needs_.contains({a}) || needs_.contains({b}) ||
         needs_.contains({a, b});
}

Placement::Placement(std::vector<Machine> machines)
    : machines_(std::move(machines)), seats_(machines_.size()) {
  std::iota(seats_.begin(), seats_.end(), 0);
  for (const int m : seats_) {
    for (const int rank : machines_[m].ranks) {
      machine_of_rank_.resize(std::max(rank_count(), rank + 1));
      machine_of_rank_[rank] = m;
    }
  }
  arrange_ring();
}

Placement Placement::among(std::vector<int> seats) const {
  Placement part = *this;
  part.seats_ = std::move(seats);
  std::ranges::sort(part.seats_);
  part.arrange_ring();
  return part;
}

void Placement::arrange_ring() {
  std::map<std::string, double> rack_size;
  for (const int m : seats_) ++rack_size[machines_[m].rack];
  has_racks_ = rack_size.size() > 1;

  std::map<std::string, double> seen;
  std::vector<double> angle(machines_.size());
  ring_ = seats_;
  std::ranges::stable_sort(ring_, {}, [&](int m) { return machines_[m].member; });
  for (const int m : ring_) {
    const std::string& rack = machines_[m].rack;
    angle[m] = (seen[rack]++ + 0.5) / rack_size[rack];
  }
  std::ranges::stable_sort(ring_, {}, [&](int m) { return std::tie(angle[m], machines_[m].rack); });
  place_on_ring_.assign(machines_.size(), 0);
  for (int place = 0; place < std::ssize(ring_); ++place) place_on_ring_[ring_[place]] = place;
}

int Placement::home_of(int saving_rank) const {
  if (seats_.size() < machines_.size()) return seats_[saving_rank % seats_.size()];
  return machine_of(saving_rank % rank_count());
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
  const int shortest = std::max({longest - kShiftsTried + 1, shortest_row() - 1, 1});
  int best = longest;
  for (int shift = longest - 1; shift >= shortest; --shift) {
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

int Placement::shortest_row() const {
  return fears_neighbours_ && !has_racks_ ? static_cast<int>(ring_.size() + 1) / 2 - 1 : 0;
}

std::pair<int, int> Placement::widest_gap(const std::vector<int>& holders, int origin) const {
  const auto size = static_cast<int>(ring_.size());
  std::vector<int> places;
  places.reserve(holders.size() + 1);
  for (const int m : holders)
    places.push_back((place_on_ring_[m] - place_on_ring_[origin] + size) % size);
  std::ranges::sort(places);
  places.push_back(places.front() + size);
  std::pair<int, int> widest;
  for (std::size_t i = 0; i < holders.size(); ++i) {
    const int length = places[i + 1] - places[i];
    if (length > widest.second) widest = {places[i], length};
  }
  return widest;
}

bool Placement::lie_apart(const std::vector<int>& holders) const {
  const auto is_outside = [&](int m) { return machines_[m].rack != machines_[holders[0]].rack; };
  if (has_racks_) return std::ranges::any_of(holders, is_outside);
  return std::ssize(ring_) - widest_gap(holders, holders[0]).second + 1 >= shortest_row();
}

bool Placement::would_part(std::vector<int> holders, int machine) const {
  holders.push_back(machine);
  return lie_apart(holders);
}

bool Placement::is_exposed(const std::vector<int>& holders, const std::set<int>& failed) const {
  if (holders.empty() || ring_.empty() || lie_apart(holders)) return false;
  for (std::size_t tried = 0; tried < ring_.size(); ++tried) {
    const int machine = after(holders[0], ring_.size() / 2 + tried);
    if (!failed.contains(machine) && would_part(holders, machine)) return true;
  }
  return false;
}

bool Placement::meets(int copies, const std::vector<int>& holders,
                      const std::set<int>& failed) const {
  return std::ssize(holders) >= std::min<int>(copies, std::ssize(seats_)) &&
         (copies < 2 || !is_exposed(holders, failed));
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

std::vector<int> Placement::group_of(int home) const {
  const int seats = static_cast<int>(seats_.size());
  const auto seat = static_cast<int>(std::ranges::lower_bound(seats_, home) - seats_.begin());
  const int groups = std::max(seats / kGroupSize, 1);
  const int group = seat % groups;
  const int size = (seats - group + groups - 1) / groups;
  std::vector<int> machines(size);
  for (int i = 0; i < size; ++i) {
    // 0, 1, -1, 2: the opposite seat comes last, since a state's second copy lies near it.
    const int turn = i % 2 == 1 ? (i + 1) / 2 : size - i / 2;
    machines[i] = seats_[group + groups * ((seat / groups + turn) % size)];
  }
  return machines;
}

std::optional<int> Placement::next_holder(const Aim& aim, const std::vector<int>& holders,
                                          const std::set<int>& failed) const {
  if (ring_.empty()) return std::nullopt;
  const int home = home_of(aim.saving_rank);
  const int missing = aim.copies - static_cast<int>(holders.size());
  const bool must_part = missing <= 1 && is_exposed(holders, failed);
  const auto is_free = [&](int m) {
    return !is_excluded(m) && !failed.contains(m) && std::ranges::count(holders, m) == 0;
  };
  const auto fits = [&](int m) { return is_free(m) && (!must_part || would_part(holders, m)); };
  for (const int machine : aim.in_group ? group_of(home) : std::vector<int>()) {
    if (missing > 0 ? is_free(machine) : fits(machine)) return machine;
  }
  if (fits(after(home, 0))) return after(home, 0);
  int first = aim.shift;
  if (!holders.empty() && (aim.shift == 0 || holders != std::vector{after(home, 0)})) {
    const auto [start, length] = widest_gap(holders, home);
    first = start + length / (std::max(missing, 1) + 1);
  }
  for (std::size_t tried = 0; tried < ring_.size(); ++tried) {
    if (const int machine = after(home, first + tried); fits(machine)) return machine;
  }
  return std::nullopt;
}

}  // namespace sbx::checkpoint
