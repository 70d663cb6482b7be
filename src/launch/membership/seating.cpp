#include "launch/membership/seating.hpp"

#include <algorithm>

namespace sbx::launch {

Seating::Seating(const Settings& settings, const MemberSet& active) : ranks_(settings.ranks) {
  const std::vector<MemberId> all = active.list();
  auto spare = std::lower_bound(all.begin(), all.end(), settings.machines());
  for (MemberId member = 0; member < settings.machines(); ++member) {
    if (active.contains(member)) {
      members_.push_back(member);
    } else if (spare != all.end()) {
      members_.push_back(*spare++);
    }
  }
  members_.insert(members_.end(), spare, all.end());
  // Ranks 0 and 1, 2 and 3 and so on may each be a Run, which needs two machines.
  if (seats() < settings.machines() && ranks_ < 2 * seats()) first_fuller_ = 1;
}

int Seating::seat_of(MemberId member) const {
  return static_cast<int>(std::ranges::find(members_, member) - members_.begin());
}

int Seating::first_rank(int seat) const {
  return seat * (ranks_ / seats()) + std::clamp(seat - first_fuller_, 0, ranks_ % seats());
}

MemberId Seating::member_of_rank(int rank) const {
  int seat = 0;
  while (seat + 1 < seats() && first_rank(seat + 1) <= rank) ++seat;
  return members_[seat];
}

}  // namespace sbx::launch
