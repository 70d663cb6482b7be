// How a member notices trouble, and what it does while it is idle.
#include <fmt/format.h>

#include "launch/membership/decision.hpp"
#include "launch/membership/membership.hpp"
#include "launch/membership/seating.hpp"
#include "sbx/error.hpp"

namespace sbx::launch {
namespace {

constexpr int kProbesPerSample = 3;
/// With more, a sweep would outlast the stall, and its new links would slow those that the ranks
/// need.
constexpr int kMostSweptMembers = 128;
/// Each costs a restart, so a holder whose link comes and goes must not end the job.
constexpr int kMostAsks = 8;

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
  if (sample.ending && !awaits_crashes()) activity.failing.insert(self_);
  // If sleep is the program's habit, then it shows on the proven machines too.
  const bool excused = stall_timer_.excuses(now_, sample) && known_.view.proven.contains(self_);
  activity.progress += sample.moved || excused ? 1 : 0;
  activity.position.merge(sample.position);
  stop_.observe(now_, sample);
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
  // Idle members leave at a stop, and the ranks must still save.
  if (!stop_.is_requested() && now_ - lap_began_ > 3 * settings_.timeout) {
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
  if (std::exchange(seen_.progress, activity.progress) != activity.progress) {
    stall_timer_.progress(now_);
  }
  stall_timer_.reached(now_, activity.position.step);
  stall_timer_.tested(now_, pulses_.test_steps);
  if (pulses_.watched() && stall_timer_.stalled(now_) && !stop_.awaits_teams()) {
    report({.trouble = Trouble::stall, .cause = no_progress(stall_timer_.idle(now_), pulses_)});
  }
  follow_stop();
}

void Membership::follow_stop() {
  if (!known_.activity.stopping && !stop_.is_requested()) return;
  const Activity before = known_.activity;
  const std::optional<Report> end = stop_.follow(now_, pulses_, stall_timer_.idle(now_));
  changed(known_.activity != before);
  if (end) report(*end);
}

void Membership::stand_by() {
  if (known_.view.drained.contains(self_) && !drained_until_) {
    drained_until_ = now_ + std::exchange(probation_, 2 * probation_);
  }
  if (!disk_works()) return;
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

}  // namespace sbx::launch
