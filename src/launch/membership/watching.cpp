// How a member notices trouble, and keeps its neighbours informed.
#include <fmt/format.h>

#include <numeric>

#include "launch/membership/decision.hpp"
#include "launch/membership/membership.hpp"
#include "launch/membership/seating.hpp"
#include "sbx/error.hpp"

namespace sbx::launch {
namespace {

constexpr int kVisitsPerHeartbeat = 32;
/// Enough for a member that has a record of its own. At worst a round is won twice.
constexpr int kSampledWitnesses = 32;
constexpr int kProbesPerSample = 3;
/// With more, a sweep would outlast the stall, and its new links would slow those that the ranks
/// need.
constexpr int kMostSweptMembers = 128;
/// However busy its ranks seem, a stop ends after so long with no step, save or work of sbx's.
constexpr Time kStopDeadline = std::chrono::hours(1);

/// A step round the ring that comes to every member, and spreads any few over all racks.
int stride_for(int members) {
  int stride = members * 5 / 13;
  while (std::gcd(stride, members) != 1) ++stride;
  return stride;
}

}  // namespace

void Membership::refused(MemberId member) {
  if (!watch_.refused(member, now_)) return;
  next_heartbeat_ = now_;
  busy_ = true;
}

void Membership::observe(const PulseSample& sample) {
  if (!ranks_up_ || followed_ != known_.view.round) return;
  Activity& activity = known_.activity;
  pulses_ = sample;
  copies_ = std::max(copies_, sample.copies);
  has_archive_ |= sample.job_has_archive;
  if (sample.ending && !awaits_crashes()) activity.failing.insert(self_);
  // If sleep is the program's habit, then it shows on the proven machines too.
  const bool excused = stall_timer_.excuses(now_, sample) && known_.view.proven.contains(self_);
  activity.progress += sample.moved || excused ? 1 : 0;
  activity.stop_work += activity.stopping && sample.sbx_has_worked ? 1 : 0;
  activity.position.merge(sample.position);
  activity.carried.merge(sample.carried);
  at_stake_ = launch::at_stake(at_stake_, sample, activity.position);
  if (sample.moved) own_pace_.progress(now_);
  own_pace_.reached(now_, sample.least_step.value_or(sample.position.step));
  if (sample.misses_holders) {
    changed(!std::exchange(activity.missed_holders, true));
    activity.missed_at = activity.position;
  }
  if (seeks_cuts()) probe_links();
  // Some rank is always waiting. Its peer only matters once nothing moves.
  if (sample.awaited.empty() || stall_timer_.idle(now_) < 2 * settings_.heartbeat()) return;
  const Seating seating(settings_, known_.view);
  for (const int rank : sample.awaited) depend_on(seating.member_of_rank(rank));
}

bool Membership::seeks_cuts() const {
  // A step may just be long, so there the probes begin later.
  const Time long_step = std::max(settings_.limits.stall / 3, 2 * stall_timer_.step_time());
  const Time calm = std::max(2 * settings_.timeout, pulses_.in_run ? long_step : Time{0});
  return pulses_.watched() && stall_timer_.idle(now_) > calm;
}

/// Ranks in their own MPI calls cannot say whom they wait for. Their stuck connections show it, and
/// in a small job every link is tried in turn.
void Membership::probe_links() {
  for (const MemberId member : pulses_.unreached) depend_on(member);
  if (settings_.size() > kMostSweptMembers) return;
  for (int probe = 0; probe < kProbesPerSample; ++probe) {
    last_probed_ = (last_probed_ + 1) % settings_.size();
    if (known_.view.active.contains(last_probed_) && !known_.activity.done.contains(last_probed_)) {
      depend_on(last_probed_);
    }
  }
}

void Membership::check_peers() {
  watch_.expire(now_);
  const MemberSet& running = known_.view.active;
  // An idle member that is cut off must not stop a healthy job when it returns.
  if (!known_.running() || (!active() && running.size() >= settings_.majority())) return;
  for (const auto& [member, peer] : watch_.peers()) {
    if (!running.contains(member)) continue;
    const std::string& name = settings_.members[member];
    if (peer.started_twice == known_.view.round) {
      return report({.trouble = Trouble::lost, .cause = name + " was restarted"});
    }
    // One that is done is not missed, unless this node would otherwise wait for ever.
    const bool awaited = peer.needed > Time{0} && now_ - peer.needed <= settings_.timeout;
    if (known_.activity.done.contains(member) && !awaited && !watch_.mostly_silent(now_)) continue;
    // It answered the roll call, so its silence counts from then.
    if (now_ - in_round_.grew < settings_.timeout &&
        peer.heard < in_round_.grew - settings_.timeout) {
      continue;
    }
    // The full timeout spares a job that goes on. A halted one has nothing to lose but a restart.
    const Time enough = settings_.timeout_of_a_halt;
    if (enough < settings_.timeout && ranks_up_ && pulses_.in_run &&
        known_.activity.position.step > 0 && stall_timer_.idle(now_) > enough / 2) {
      watch_.lose_patience(member, enough, now_);
    }
    if (watch_.dead(peer, now_)) {
      const std::string cause = !watch_.in_touch(now_) && settings_.size() > 2
                                    ? settings_.members[self_] + " was cut off"
                                    : name + " went silent";
      return report({.trouble = Trouble::lost, .cause = cause});
    }
    const Time stuck = std::min(now_ - peer.heard, stall_timer_.idle(now_));
    if (ranks_up_ && stuck > watch_.patience(peer)) {
      watch_.give_up_on(member);
      return report({.trouble = Trouble::cut,
                     .cause = fmt::format("{} cannot reach {}", settings_.members[self_], name)});
    }
  }
}

/// If the idle members are a majority, they start new ranks once they lose touch with the active
/// ones, which may still hear each other. So those go on only while news gets round a majority, by
/// whatever links. That fails well before the others stop waiting for the last holders.
void Membership::check_majority() {
  const int idle = settings_.size() - known_.view.active.size();
  if (!known_.running() || idle < settings_.majority()) return;
  Activity& activity = known_.activity;
  if (activity.on_lap.size() >= settings_.majority()) {
    ++activity.lap;
    activity.on_lap = {};
  }
  activity.on_lap.insert(self_);
  if (std::exchange(seen_.lap, activity.lap) != activity.lap || !ranks_up_) lap_began_ = now_;
  // Idle members may be killed at a stop, and the ranks must still save.
  if (!stop_requested_ && now_ - lap_began_ > 3 * settings_.timeout) {
    report({.trouble = Trouble::lost, .cause = "the ranks were cut off from most members"});
  }
}

void Membership::check_ranks() {
  if (!known_.running()) return;
  const Activity& activity = known_.activity;
  if (activity.done == known_.view.active) return open_round();
  if (!awaits_crashes()) {
    sound_at_ = now_;
  } else if (2 * activity.failing.size() > known_.view.active.size() ||
             now_ - sound_at_ > settings_.timeout / 2) {
    return open_round();
  }

  if (!known_.view.drained.contains(self_)) drained_until_.reset();
  if (!ranks_up_) return stand_by();
  if (known_.view.moved.contains(self_) && now_ - in_round_.grew > settings_.probation())
    known_.activity.recovered.insert(self_);
  if (activity.misses_holders() && has_lent_first_seat(settings_, known_.view, self_)) {
    return report({.trouble = Trouble::missing_holders,
                   .cause = settings_.members[self_] + " may hold files that rank 0 needs",
                   .where = self_});
  }
  if (std::exchange(seen_.progress, activity.progress) != activity.progress) {
    stall_timer_.progress(now_);
  }
  stall_timer_.reached(now_, activity.position.step);
  stall_timer_.tested(now_, pulses_.test_steps);
  if (pulses_.watched() && stall_timer_.stalled(now_) && !awaits_teams()) {
    report({.trouble = Trouble::stall, .cause = no_progress(stall_timer_.idle(now_), pulses_)});
  }
  follow_stop();
}

/// Each member then watches its own ranks, since the teams' steps may differ in length.
bool Membership::awaits_teams() const {
  const Activity& activity = known_.activity;
  return activity.saved && activity.cleared != known_.view.active;
}

void Membership::follow_stop() {
  Activity& activity = known_.activity;
  if (!activity.stopping && !stop_requested_) return;
  if (!stop_requested_) stop_requested();
  changed(!std::exchange(activity.stopping, true));
  if (std::exchange(seen_.position, activity.position) != activity.position) stop_moved_ = now_;
  if (std::exchange(seen_.stop_work, activity.stop_work) != activity.stop_work) stop_moved_ = now_;
  if (now_ - std::max(stop_moved_, stop_requested_.value_or(now_)) >
      std::max(kStopDeadline, 60 * settings_.limits.stall)) {
    return report(failed_stop("the stop has passed its deadline"));
  }
  const bool has_own_75 = own_stop_ && own_stop_->trouble == Trouble::stopped;
  const bool has_failed = pulses_.team_has_stopped && pulses_.stop_failed;
  if (has_own_75 || has_failed || (pulses_.stopped && !pulses_.migrating))
    changed(!std::exchange(activity.saved, true));
  if (has_failed) changed(!std::exchange(activity.lacks_result, true));
  if (pulses_.unstopped.empty() && !activity.stopped.contains(self_)) {
    activity.stopped.insert(self_);
    changed();
  }
  if (activity.saved && pulses_.unstopped.empty() && !activity.cleared.contains(self_)) {
    activity.cleared.insert(self_);
    changed();
  }
  // They may be waiting, in a call of their own, for those that have left.
  if (activity.saved && !pulses_.unstopped.empty() && own_pace_.stalled(now_) &&
      stall_timer_.idle(now_) > settings_.limits.stall) {
    if (activity.lacks_result) return report(failed_stop(""));
    return report(
        {.trouble = Trouble::interference,
         .cause = "the ranks on " + settings_.members[self_] + " did not follow the stop"});
  }
  if (!own_stop_ || activity.stopped != known_.view.active || awaits_teams()) return;
  // A Run on some of the ranks does not know of the others' results.
  if (activity.lacks_result) return report(has_failed ? *own_stop_ : failed_stop(""));
  if (has_own_75 || !activity.saved) return report(*own_stop_);
  report({.trouble = Trouble::stopped,
          .cause = "the ranks have saved and stopped; give the command again",
          .exit_code = static_cast<std::uint8_t>(Exit::run_again)});
}

void Membership::stand_by() {
  if (known_.view.drained.contains(self_) && !drained_until_) {
    drained_until_ = now_ + std::exchange(probation_, 2 * probation_);
  }
  if (!disk_works() || is_dismissed_) return;
  Activity& activity = known_.activity;
  if (now_ >= drained_until_.value_or(now_)) activity.standby.insert(self_);
  if (activity.misses_holders()) offer_pieces();
}

/// A holder asks whenever that would seat it. Where every rank has a machine of its own, all get a
/// turn, and those with the newest pieces then take their seats back.
void Membership::offer_pieces() {
  if (vintage_ == kNoPieces || asks_ >= kMostAsks ||
      !would_be_seated(settings_, with_own_links(), self_, !had_turn_)) {
    return;
  }
  ++asks_;
  report({.trouble = Trouble::missing_holders,
          .cause = settings_.members[self_] + " may hold pieces that the run needs",
          .where = self_});
}

/// What it knows, with this member in the last roll call as it would answer now.
Knowledge Membership::with_own_links() {
  Knowledge known = known_;
  RollCall& roll_call = known.roll_call;
  roll_call.add(self_, vintage_);
  for (const CutLink& cut : roll_call.cuts) {
    if (cut.touches(self_)) depend_on(cut.low + cut.high - self_);
  }
  std::erase_if(roll_call.cuts, [&](const CutLink& cut) { return cut.touches(self_); });
  for (const auto& [member, peer] : watch_.peers()) {
    if (roll_call.present.contains(member) && (!peer.met || watch_.doubtful(peer, now_))) {
      roll_call.add(CutLink{std::min(self_, member), std::max(self_, member)});
    }
  }
  return known;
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
          .witness = (born_with_history_ || votes_after_.has_value()) &&
                     durable_.successors == known_.successors,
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
