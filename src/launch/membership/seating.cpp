#include "launch/membership/seating.hpp"

#include <algorithm>
#include <bit>
#include <numeric>

namespace sbx::launch {
namespace {

constexpr int kNoSeat = -1;

/// Gives each seat its ranks in order, and the first seats those that are left over.
std::vector<int> spread(int ranks, const std::vector<int>& seats) {
  const int count = static_cast<int>(seats.size());
  std::vector<int> seat_of_rank;
  for (int place = 0; place < count; ++place) {
    seat_of_rank.insert(seat_of_rank.end(), ranks / count + (place < ranks % count ? 1 : 0),
                        seats[place]);
  }
  return seat_of_rank;
}

/// Gives each rank with no seat to one that has a single rank. A Run needs two machines, and may be
/// a pair of neighbours, or every second rank. So the two should be of no pair, and one be odd.
void hand_out(int seats, std::vector<int>& seat_of_rank) {
  const int ranks = static_cast<int>(seat_of_rank.size());
  std::vector<int> load(seats);
  for (const int seat : seat_of_rank) {
    if (seat != kNoSeat) ++load[seat];
  }
  const int end = static_cast<int>(std::bit_ceil(seat_of_rank.size()));
  for (int rank = 0; rank < ranks; ++rank) {
    int& own = seat_of_rank[rank];
    for (const int first_flip : {3, 2, 1}) {
      for (int flip = first_flip; own == kNoSeat && flip < end; flip += 2) {
        const int seat = (rank ^ flip) < ranks ? seat_of_rank[rank ^ flip] : kNoSeat;
        if (seat != kNoSeat && load[seat] == 1) ++load[own = seat];
      }
    }
  }
}

}  // namespace

Seating::Seating(const Settings& settings, const MemberSet& active) {
  const std::vector<MemberId> all = active.list();
  auto spare = std::lower_bound(all.begin(), all.end(), settings.machines());
  std::vector<int> homes;
  for (MemberId member = 0; member < settings.machines(); ++member) {
    const bool is_taken = active.contains(member) || spare != all.end();
    homes.push_back(is_taken ? seats() : kNoSeat);
    if (is_taken) members_.push_back(active.contains(member) ? member : *spare++);
  }
  for (; spare != all.end(); ++spare) {
    homes.push_back(seats());
    members_.push_back(*spare);
  }
  // A Run on some of the ranks reads only its own machines' stores. With so few ranks on each, a
  // shift by one would take it off most of them.
  if (settings.ranks >= 2 * seats()) std::erase(homes, kNoSeat);
  if (homes.empty()) return;
  seat_of_rank_ = spread(settings.ranks, homes);
  // The results go where rank 0 is, which stays the first seat.
  std::swap(seat_of_rank_[0], seat_of_rank_[first_rank(0)]);
  hand_out(seats(), seat_of_rank_);
}

// Neighbours often share a rack and its faults, which would pass for a bug in the ranks. So those
// move to the farthest seat round the ring. The first, which has the results, comes last.
Seating::Seating(const Settings& settings, const View& view) : Seating(settings, view.active) {
  // Under another number of spares, an old view's stand-ins mean nothing.
  std::vector<MemberId> seated(members_.size());
  std::iota(seated.begin(), seated.end(), 0);
  for (const auto& [seat, member] : view.stand_ins) {
    if (seat < seats()) seated[seat] = member;
  }
  MemberSet all;
  for (const MemberId member : seated) all.insert(member);
  if (all == view.active) members_ = std::move(seated);

  MemberSet taken = view.moved;
  for (const MemberId member : view.moved.list()) {
    const int own = seat_of(member);
    const auto distance = [&](int seat) {
      const int ahead = (seat - own + seats()) % seats();
      return seat == 0 ? 0 : std::min(ahead, seats() - ahead);
    };
    int farthest = kNoSeat;
    for (int turn = 1; own < seats() && turn < seats(); ++turn) {
      const int other = (own + turn) % seats();
      if (taken.contains(members_[other])) continue;
      if (farthest == kNoSeat || distance(other) > distance(farthest)) farthest = other;
    }
    if (farthest == kNoSeat) continue;
    taken.insert(members_[farthest]);
    std::swap(members_[own], members_[farthest]);
  }
}

bool has_lent_first_seat(const Settings& settings, const View& view, MemberId member) {
  if (view.moved.size() == 0) return false;
  const View unmoved{.active = view.active, .stand_ins = view.stand_ins};
  return Seating(settings, unmoved).member(0) == member &&
         Seating(settings, view).member(0) != member;
}

std::vector<StandIn> stand_ins_after(const Settings& settings, View last, const MemberSet& active) {
  const int seats = settings.machines();
  if (last.active.size() != seats || active.size() != seats) return {};
  last.moved = {};
  const Seating before(settings, last);
  std::vector<MemberId> newcomers = active.list();
  std::erase_if(newcomers, [&](MemberId member) { return last.active.contains(member); });
  std::vector<MemberId> seated(seats, kNobody);
  for (int seat = 0; seat < seats; ++seat) {
    if (active.contains(before.member(seat))) {
      seated[seat] = before.member(seat);
    } else if (std::erase(newcomers, seat) > 0) {
      seated[seat] = seat;
    }
  }
  const Seating in_order(settings, active);
  bool is_in_order = true;
  std::vector<StandIn> stand_ins;
  auto newcomer = newcomers.begin();
  for (int seat = 0; seat < seats; ++seat) {
    const MemberId member = seated[seat] == kNobody ? *newcomer++ : seated[seat];
    is_in_order &= member == in_order.member(seat);
    if (member != seat) stand_ins.push_back({seat, member});
  }
  return is_in_order ? std::vector<StandIn>() : stand_ins;
}

int Seating::seat_of(MemberId member) const {
  return static_cast<int>(std::ranges::find(members_, member) - members_.begin());
}

int Seating::first_rank(int seat) const {
  return static_cast<int>(std::ranges::find(seat_of_rank_, seat) - seat_of_rank_.begin());
}

MemberId Seating::member_of_rank(int rank) const {
  return members_[seat_of_rank_[std::clamp<std::size_t>(rank, 0, seat_of_rank_.size() - 1)]];
}

}  // namespace sbx::launch
