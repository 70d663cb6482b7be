// How a member offers the places of those that are gone, and follows who holds them.
#include <fmt/format.h>

#include "launch/membership/decision.hpp"
#include "launch/membership/membership.hpp"
#include "sbx/error.hpp"

namespace sbx::launch {

/// A place's last holder may have pieces that the run needs, and cannot bring them without a place.
/// So an empty machine gets one only from ranks that have resumed, or from a job that cannot start
/// without it, and knows of its last save.
bool Membership::takes_newcomer(const Knock& knock) const {
  if (leaving() || outlived_since_ || stop_requested_ || known_.view.round == 0) return false;
  if (known_.running()) {
    // It may be the one that is cut off.
    if (watch_.mostly_silent(now_)) return false;
    const Activity& activity = known_.activity;
    return in_job_ && now_ - job_seen_ < settings_.timeout &&
           (knock.holds_pieces || (activity.position.step > 0 && !activity.misses_holders()));
  }
  if (!in_round_.answered || !quorate() || now_ - in_round_.grew < settings_.timeout) return false;
  if (knock.holds_pieces) return true;
  if (known_.roll_call.holders.common(known_.view.active) == 0) return false;
  const auto proposal = decide(settings_, known_, life_);
  return !proposal || awaits_relief(proposal->view);
}

Offer Membership::answer(const Knock& knock) const {
  Offer offer{known_.successors};
  if (!takes_newcomer(knock)) return offer;
  const MemberSet& needed = known_.running() ? known_.view.active : known_.roll_call.present;
  MemberSet last_active;
  for (const auto& [member, peer] : watch_.peers()) {
    const bool has_room =
        known_.successors.contains(member) || known_.successors.list().size() < kMaxSuccessors;
    if (peer.neighbour && has_room && !needed.contains(member) &&
        now_ - peer.heard > watch_.patience(peer)) {
      (known_.view.active.contains(member) ? last_active : offer.vacant).insert(member);
    }
  }
  if (offer.vacant.size() == 0) offer.vacant = last_active;
  return offer;
}

void Membership::hear_of(const Successors& successors) {
  if (left_) return;
  const std::vector<MemberId> places = known_.successors.merge(successors);
  if (places.empty()) return;
  if (const Holder holder = known_.successors.of(self_); holder != holder_) {
    if (std::exchange(ranks_up_, false)) effects_.stop_ranks(false);
    return leave({.exit_code = static_cast<std::uint8_t>(Exit::halted),
                  .cause = fmt::format("{} has taken this node's place", holder.address)});
  }
  for (const MemberId place : places) {
    commands_.forget(place);
    environments_.forget(place);
    watch_.renew(place, now_);
  }
  // A place has one vote a round, and its last holder's may be among these. The rest come again.
  known_.votes = {};
  effects_.readdress(known_.successors);
  changed();
}

/// Only a sender that knows of every successor is heard. So a newcomer's witnesses, which are most
/// of the others, pass on no word of its place's last holder.
bool Membership::shares_successors(MemberId from, const Gossip& gossip) {
  const Successors& theirs = gossip.knowledge->successors;
  hear_of(theirs);
  if (left_) return false;
  if (theirs.of(from) != known_.successors.of(from)) effects_.turn_away(theirs.of(from));
  return theirs == known_.successors;
}

}  // namespace sbx::launch
