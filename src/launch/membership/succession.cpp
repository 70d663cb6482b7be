// How a member offers the places of those that are gone, and follows who holds them.
#include <fmt/format.h>

#include "launch/membership/decision.hpp"
#include "launch/membership/membership.hpp"
#include "sbx/error.hpp"

namespace sbx::launch {

/// A place's last holder may have pieces that the run needs, and gets no ranks without a place.
/// So a machine gets one only from ranks that step, or from a job that cannot start without it, and
/// knows of its last save. Its own pieces count for nothing, since they may be old or another
/// run's.
bool Membership::takes_newcomer() const {
  if (leaving() || outlived_since_ || stop_requested_ || known_.view.round == 0) return false;
  if (known_.running()) {
    // It may be the one that is cut off.
    if (watch_.mostly_silent(now_)) return false;
    const Activity& activity = known_.activity;
    return in_job_ && now_ - job_seen_ < settings_.timeout && activity.position.step > 0 &&
           !activity.misses_holders();
  }
  if (!in_round_.answered || !quorate() || now_ - in_round_.grew < settings_.timeout) return false;
  if (known_.roll_call.holders.common(known_.view.active) == 0) return false;
  const auto proposal = decide(settings_, known_, life_);
  return !proposal || awaits_relief(proposal->view);
}

/// Ranks that step may have yet to open the Run that lacks pieces. It can lack none while fewer
/// members are missing than it has copies, and it makes new copies once it is open.
bool Membership::can_spare_the_missing() const {
  const Activity& activity = known_.activity;
  MemberSet here = known_.roll_call.present;
  if (known_.running()) {
    if (activity.position.runs < known_.view.best.runs) return false;
    here.merge(activity.standby);
  }
  int missing = settings_.size() - here.size();
  for (const auto& [member, peer] : watch_.peers()) {
    if (!peer.neighbour) continue;
    const bool is_silent = watch_.silent(peer, now_);
    if (here.contains(member)) {
      missing += is_silent ? 1 : 0;
    } else if (known_.view.drained.contains(member) && peer.met && !is_silent) {
      --missing;  // It came after the roll call, and stands by only after its probation.
    }
  }
  return missing < settings_.machines_for(known_.roll_call.copies);
}

/// No wait is long enough for every holder to return. So one that has lost its place still brings
/// its pieces, as an idle member would.
void Membership::ask_for_guest(const std::string& address) {
  std::erase_if(guests_,
                [&](const auto& guest) { return now_ - guest.second > settings_.timeout; });
  guests_[address] = now_;
  if (left_ || leaving() || !known_.running() || !known_.activity.misses_holders() ||
      !disk_works() || asks_ >= kMostAsks ||
      std::ranges::binary_search(known_.roll_call.guests, address)) {
    return;
  }
  ++asks_;
  report({.trouble = Trouble::missing_holders,
          .cause = address + " has no place, and may hold pieces that the run needs"});
}

void Membership::list_guests() {
  const bool lacks_pieces = known_.view.widened || known_.activity.misses_holders();
  for (const auto& [address, heard] : guests_) {
    if (lacks_pieces && now_ - heard <= settings_.timeout) known_.roll_call.add_guest(address);
  }
}

Offer Membership::answer(const Knock& knock) {
  if (knock.has_pieces) ask_for_guest(knock.address);
  Offer offer{known_.successors};
  if (!takes_newcomer()) return offer;
  const Time kept_for = can_spare_the_missing() ? Time{0} : settings_.patience;
  const MemberSet& needed = known_.running() ? known_.view.active : known_.roll_call.present;
  MemberSet last_active;
  for (const auto& [member, peer] : watch_.peers()) {
    const bool has_room =
        known_.successors.contains(member) || known_.successors.list().size() < kMaxSuccessors;
    if (peer.neighbour && has_room && !needed.contains(member) &&
        now_ - peer.heard > std::max(watch_.patience(peer), kept_for)) {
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

/// Listed machines that come back wiped know only each other, and would start a job of their own.
void Membership::call_listed_machine() {
  if (holder_.generation == 0 || !has_synced_ || now_ < next_call_) return;
  next_call_ = now_ + settings_.call_gap();
  effects_.turn_away({self_});
}

/// Whether this node may be one of those, and have yet to get its call.
bool Membership::awaits_call() const {
  return settings_.may_be_replaced && settings_.size() > 2 && !born_with_history_ &&
         known_.roll_call.survivors.size() == 0 && now_ < 3 * settings_.call_gap();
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
