// What a member tells its neighbours, and what it takes from their messages.
#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "launch/membership/membership.hpp"

namespace sbx::launch {
namespace {

constexpr int kVisitsPerHeartbeat = 32;
/// Enough for a member that has a record of its own. At worst a round is won twice.
constexpr int kSampledWitnesses = 32;

/// A step round the ring that comes to every member, and spreads any few over all racks.
int stride_for(int members) {
  int stride = members * 5 / 13;
  while (std::gcd(stride, members) != 1) ++stride;
  return stride;
}

}  // namespace

bool Membership::admits(MemberId from, const Gossip& gossip) {
  // The last job on these addresses may still be leaving. Its ending says nothing about this one.
  const bool knew_this_life = gossip.knew_you && gossip.echo.life == life_;
  if (gossip.leaving && !in_job_ && !born_in_job_ && !knew_this_life) return false;
  if (commands_.admits(from, gossip.command, in_job_ || (in_round_.answered && known_.running()))) {
    if (gossip.echo.life == life_) commands_.note(from, gossip.command);
    return true;
  }
  if (!leaving() && !std::exchange(named_other_command_, true)) {
    effects_.say(fmt::format(
        "ignoring {}, which was started with another command or in another folder than this job's",
        settings_.members[from]));
  }
  return false;
}

/// A store that another job left may have higher rounds than this job. Only they are taken from it,
/// and one restart then puts this job ahead.
void Membership::merge(MemberId from, const Gossip& gossip) {
  const Knowledge& theirs = *gossip.knowledge;
  const bool mid_job = last_job_seen_ == known_.view.job && !known_.view_is_history();
  const bool lives_it = gossip.job == theirs.view.job && !theirs.view_is_history();
  const bool follows = theirs.ending.job == last_job_seen_;
  const bool awaited = in_round_.answered && in_round_.round == theirs.view.round &&
                       theirs.view.round > known_.view.round && !theirs.view_is_history();
  if (!mid_job || follows || awaited || (lives_it && gossip.job != last_job_seen_)) {
    return changed(known_.merge(theirs));
  }
  Knowledge rest = theirs;
  const Round foreign = rest.drop_other_jobs(known_.view);
  changed(known_.merge(rest));
  if (foreign < known_.roll_call.round) return;
  report({.trouble = Trouble::lost,
          .cause = settings_.members[from] + " came with another job's votes"});
  known_.roll_call = {.round = foreign + 1};
  changed();
}

void Membership::learn(MemberId from, const Gossip& gossip) {
  const Knowledge& theirs = *gossip.knowledge;
  const Round last_ending = known_.ending.round;
  const std::tuple<Round, JobId, MemberSet, MemberSet, std::vector<StandIn>> last_view =
      known_.view.identity();
  merge(from, gossip);
  if (known_.view.round == std::get<Round>(last_view) && known_.view.identity() != last_view) {
    followed_ = 0;
    report({.trouble = Trouble::lost, .cause = "members have forgotten their votes"});
  }
  if (gossip.finished != 0 && gossip.echo.life == life_) {
    finishes_[from] = gossip.finished;
    if (gossip.knew_you) vouched_finish_ = gossip.finished;
  }
  const bool is_new = known_.ending.round > last_ending;
  const bool doubted = doubted_ > 0 && doubted_ == known_.ending.round;
  if ((is_new && ending_is_own()) ||
      (known_.view_is_history() && (doubted || (is_new && gossip.leaving)))) {
    take_ending();
  }
  // A vote of this member's that it does not remember is an earlier life's.
  if (theirs.votes.contains(self_)) voted_ = std::max(voted_, theirs.proposal.round);
  hear_witness(from, gossip);
}

void Membership::receive(MemberId from, const Gossip& gossip) {
  if (left_ || from == self_ || !admits(from, gossip)) return;
  environments_.hear(from, gossip, last_job_seen_);
  if (!leaving()) learn(from, gossip);
  busy_ |= leaving();

  const auto peer = watch_.peers().find(from);
  const bool stranger =
      peer != watch_.peers().end() && peer->second.stamp.life != gossip.stamp.life;
  const std::set<MemberId> askers = watch_.hear(from, gossip, now_);
  if (!gossip.wants_reply && !stranger && askers.empty() && gossip.asks.empty()) return;

  const Gossip plain = message();
  if (gossip.wants_reply || stranger) {
    Gossip reply = plain;
    reply.echo = gossip.stamp;
    effects_.send(from, reply);
  }
  Gossip vouch = plain;
  vouch.vouches = {from};
  for (const MemberId asker : askers) effects_.send(asker, vouch);
  Gossip probe = plain;
  probe.wants_reply = true;
  for (const MemberId suspect : gossip.asks) {
    if (watch_.take_errand(from, suspect, now_)) effects_.send(suspect, probe);
  }
}

void Membership::hear_witness(MemberId from, const Gossip& gossip) {
  if (votes_after_ || !gossip.witness || gossip.echo.life != life_) return;
  witnesses_.insert(from);
  // A bare majority can start only if each trusts its own disk. At worst a round is then won twice.
  const bool trusts_disk = born_with_history_ && now_ > settings_.patience / 2;
  if (2 * witnesses_.size() + (trusts_disk ? 1 : 0) > settings_.size() - 1 ||
      (born_with_history_ && witnesses_.size() >= kSampledWitnesses))
    votes_after_ = known_.roll_call.round;
}

/// Where the neighbours are less than half of the others, catching up takes calls on the rest.
void Membership::visit_witnesses() {
  const bool history = known_.view.round > 0;
  if (votes_after_ || !history || now_ < settings_.timeout / 2 || !watch_.in_touch(now_)) return;
  // A start that all have answered catches it up too, once its neighbours' links are up.
  if (known_.view.unanimous && called_for_view_ && known_.running() &&
      now_ < settings_.first_contact())
    return;
  Gossip question = message();
  question.wants_reply = true;
  const bool samples = born_with_history_ && settings_.size() > 2 * kSampledWitnesses;
  const int stride = samples ? stride_for(settings_.size()) : 1;
  // Those that have been asked may only be slow, or not have started yet.
  const int visits = samples ? (kSampledWitnesses - witnesses_.size() + 3) / 4 + 1
                             : std::min(kVisitsPerHeartbeat, settings_.size());
  for (int visit = 0; visit < visits; ++visit) {
    last_visited_ = (last_visited_ + stride) % settings_.size();
    if (last_visited_ != self_ && !witnesses_.contains(last_visited_)) {
      effects_.send(last_visited_, question);
    }
  }
}

Gossip Membership::message() const {
  return {.knowledge = std::make_shared<const Knowledge>(known_),
          .stamp = {life_, now_.count()},
          .ranks_of = ranks_up_ ? followed_ : 0,
          .witness = born_with_history_ || votes_after_.has_value(),
          .leaving = leaving(),
          .command = commands_.own(),
          .finished = own_finish_,
          .job = last_job_seen_,
          .environment = environments_.own()};
}

void Membership::gossip() {
  const bool heartbeat = now_ >= next_heartbeat_;
  if (!heartbeat && !news_) return;
  news_ = false;
  std::map<MemberId, std::vector<MemberId>> asks;
  if (heartbeat) {
    next_heartbeat_ = now_ + settings_.heartbeat();
    known_.activity.beat += ranks_up_ ? 1 : 0;
    visit_witnesses();
    for (const auto& [member, peer] : watch_.peers()) {
      if (peer.neighbour && known_.running() && known_.view.active.contains(member) &&
          watch_.doubtful(peer, now_)) {
        for (const MemberId helper : watch_.next_helpers(member, now_))
          asks[helper].push_back(member);
      }
    }
  }
  Gossip gossip = message();
  for (const auto& [member, peer] : watch_.peers()) {
    if (!peer.neighbour && !heartbeat) continue;
    gossip.echo = peer.stamp;
    gossip.knew_you = peer.lives_at_finish.contains(peer.stamp.life);
    gossip.wants_reply = !peer.neighbour;
    gossip.asks = asks.contains(member) ? asks.at(member) : std::vector<MemberId>{};
    effects_.send(member, gossip);
  }
}

}  // namespace sbx::launch
