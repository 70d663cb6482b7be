#pragma once

#include <vector>

#include "launch/membership/knowledge.hpp"

namespace sbx::launch {

/// Which member runs which ranks. A seat is a machine's place among those that run any.
class Seating {
 public:
  /// A spare takes the seat of a machine that is gone, so the others keep their ranks and pieces.
  Seating(const Settings& settings, const MemberSet& active);
  /// With the view's changes of seats.
  Seating(const Settings& settings, const View& view);

  [[nodiscard]] int seats() const { return static_cast<int>(members_.size()); }
  [[nodiscard]] MemberId member(int seat) const { return members_.at(seat); }
  /// `seats()` if the member is idle.
  [[nodiscard]] int seat_of(MemberId member) const;
  [[nodiscard]] const std::vector<int>& seat_of_rank() const { return seat_of_rank_; }
  /// Its lowest. For `seat == seats()`, the number of ranks.
  [[nodiscard]] int first_rank(int seat) const;
  [[nodiscard]] MemberId member_of_rank(int rank) const;

 private:
  std::vector<MemberId> members_;
  std::vector<int> seat_of_rank_;
};

/// Whether `member` would run rank 0 but for the view's changes of seats.
bool has_lent_first_seat(const Settings& settings, const View& view, MemberId member);

/// For the view after `last`. While all seats are taken, no member that stays changes its seat,
/// whose box may have been cut for its speed.
std::vector<StandIn> stand_ins_after(const Settings& settings, View last, const MemberSet& active);

}  // namespace sbx::launch
