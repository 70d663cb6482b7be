#include "launch/membership/watch.hpp"

#include <algorithm>
#include <utility>

namespace sbx::launch {
namespace {

/// Up to here a full mesh takes no more links than the ring's chords do at 1,000 members.
constexpr int kFullMesh = 20;
constexpr std::size_t kMaxPeers = 96;
constexpr std::size_t kHelpers = 3;
/// More suspects than this at once are a mass failure, which needs no second opinions.
constexpr std::size_t kMaxErrands = 24;

}  // namespace

std::vector<MemberId> neighbours(MemberId self, int members) {
  std::set<MemberId> found;
  for (int distance = 1; distance <= members / 2; distance += members <= kFullMesh ? 1 : distance) {
    found.insert((self + distance) % members);
    found.insert((self + members - distance) % members);
  }
  return {found.begin(), found.end()};
}

Watch::Watch(const Settings& settings, MemberId self, std::uint64_t life)
    : self_(self),
      life_(life),
      timeout_(settings.timeout),
      doubt_after_(std::min(settings.timeout, settings.timeout_of_a_halt) / 2),
      heartbeat_(settings.heartbeat()),
      first_contact_(settings.first_contact()),
      members_(settings.size()) {
  for (const MemberId member : neighbours(self, settings.size())) peers_[member].neighbour = true;
}

void Watch::depend_on(MemberId member, Time now) {
  if (member == self_ || (peers_.size() >= kMaxPeers && !peers_.contains(member))) return;
  peers_.try_emplace(member, Peer{.heard = now}).first->second.needed = now;
}

void Watch::lose_patience(MemberId member, Time enough, Time now) {
  Peer& peer = peers_.at(member);
  if (!peer.neighbour || peer.fresh || now - std::max(peer.heard, peer.vouched) <= enough) return;
  peer.heard = peer.vouched = std::min(peer.heard, now - timeout_ - Time{1});
}

void Watch::renew(MemberId member, Time now) {
  const auto found = peers_.find(member);
  if (found != peers_.end()) found->second = {.neighbour = found->second.neighbour, .heard = now};
}

void Watch::expire(Time now) {
  std::erase_if(peers_, [&](const auto& entry) {
    const Peer& peer = entry.second;
    // A cut link stays on the list, so that the next roll calls still know of it.
    const bool settled = !doubtful(peer, now) || now - peer.needed > 60 * timeout_;
    return !peer.neighbour && now - peer.needed > timeout_ && settled;
  });
  std::erase_if(errands_, [&](const auto& entry) { return now - entry.second.since > timeout_; });
}

std::set<MemberId> Watch::hear(MemberId from, const Gossip& gossip, Time now) {
  const bool echoes = gossip.echo.life == life_;
  if (const auto found = peers_.find(from); found != peers_.end()) {
    Peer& peer = found->second;
    if (gossip.stamp.life != peer.stamp.life || gossip.stamp.time_ms > peer.stamp.time_ms) {
      peer.stamp = gossip.stamp;
    }
    peer.lives.insert(gossip.stamp.life);
    peer.ending = std::max(peer.ending, gossip.knowledge->ending.round);
    if (gossip.ranks_of > peer.ranks_of) {
      peer.ranks_of = gossip.ranks_of;
      peer.ranks_life = gossip.stamp.life;
    } else if (gossip.ranks_of == peer.ranks_of && gossip.stamp.life != peer.ranks_life) {
      peer.started_twice = peer.ranks_of;
    }
    if (echoes) {
      // The echo dates the link, so a peer that sends but cannot hear counts as silent.
      peer.heard = std::max(peer.heard, std::min(now, Time{gossip.echo.time_ms} + heartbeat_));
      if (std::exchange(peer.fresh, false)) peer.heard = now;
      peer.met = true;
    }
  }
  for (const MemberId member : gossip.vouches) {
    if (const auto found = peers_.find(member); found != peers_.end()) found->second.vouched = now;
  }
  const auto errand = errands_.find(from);
  if (errand == errands_.end() || !echoes || Time{gossip.echo.time_ms} < errand->second.since) {
    return {};
  }
  return std::move(errands_.extract(errand).mapped().askers);
}

bool Watch::take_errand(MemberId asker, MemberId suspect, Time now) {
  if (errands_.size() >= kMaxErrands && !errands_.contains(suspect) && !peers_.contains(suspect))
    return false;
  errands_.try_emplace(suspect, Errand{.askers = {}, .since = now})
      .first->second.askers.insert(asker);
  return true;
}

bool Watch::refused(MemberId member, Time now) {
  const auto found = peers_.find(member);
  if (found == peers_.end() || !found->second.met) return false;
  // A firewall refuses too, so the helpers still get a heartbeat's time to reach it.
  found->second.heard = std::min(found->second.heard, now - timeout_ + heartbeat_);
  found->second.vouched = std::min(found->second.vouched, found->second.heard);
  found->second.met = false;
  return true;
}

std::set<MemberId> Watch::next_helpers(MemberId suspect, Time now) const {
  std::vector<MemberId> willing;
  for (const auto& [member, peer] : peers_) {
    if (peer.neighbour && !doubtful(peer, now)) willing.push_back(member);
  }
  std::vector<MemberId> common;
  std::ranges::set_intersection(willing, neighbours(suspect, members_), std::back_inserter(common));
  std::set<MemberId> helpers;
  const auto turn = kHelpers * static_cast<std::size_t>(now / heartbeat_);
  for (const auto& choice : {common, willing}) {
    for (std::size_t i = 0; i < choice.size() && helpers.size() < kHelpers; ++i)
      helpers.insert(choice[(turn + i) % choice.size()]);
  }
  return helpers;
}

bool Watch::met_all() const {
  return std::ranges::all_of(peers_, [](const auto& entry) { return entry.second.met; });
}

bool Watch::mostly_silent(Time now) const {
  const auto is_silent = [&](const auto& entry) { return silent(entry.second, now); };
  return 2 * std::ranges::count_if(peers_, is_silent) > std::ssize(peers_);
}

bool Watch::in_touch(Time now) const {
  const auto answers = [&](const auto& entry) {
    return entry.second.met && !silent(entry.second, now);
  };
  return peers_.empty() || std::ranges::any_of(peers_, answers);
}

}  // namespace sbx::launch
