#include "launch/membership/stop.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "launch/membership/seating.hpp"
#include "sbx/error.hpp"

namespace sbx::launch {
namespace {

/// However busy its ranks seem, a stop ends once they have neither stepped nor saved for this long.
constexpr Time kDeadline = std::chrono::hours(1);

}  // namespace

void Stop::ranks_started(Time now) {
  held_.reset();
  moved_ = now;
  own_pace_ = {now, settings_.limits.stall, 0};
  awaits_own_run_.reset();
}

void Stop::observe(Time now, const PulseSample& sample) {
  at_stake_ = launch::at_stake(at_stake_, sample, known_.activity.position);
  if (sample.moved) own_pace_.progress(now);
  own_pace_.reached(now, sample.least_step.value_or(sample.position.step));
}

bool Stop::holds(Time now, const Report& failure, const PulseSample& pulses) {
  // A rank that has saved may still die of its peer's abort, and one outside a Run of the signal.
  const bool has_saved = pulses.stopped && !pulses.migrating && !failure.ends_job();
  if (pulses.stop_failed && pulses.team_has_stopped) {
    // The other teams still get to save.
    if (!held_ || held_->trouble != Trouble::fatal || held_->quote.empty())
      held_ = failed_stop(failure.quote);
  } else if (!pulses.stop_failed && (failure.trouble == Trouble::stopped || has_saved ||
                                     (is_requested() && died_of_a_stop(failure.exit_code)))) {
    if (!held_ || held_->trouble < failure.trouble) held_ = failure;
  } else {
    return false;
  }
  request(now);
  return true;
}

std::optional<Report> Stop::follow(Time now, const PulseSample& pulses, Time job_idle) {
  Activity& activity = known_.activity;
  request(now);
  activity.stopping = true;
  if (std::exchange(position_, activity.position) != activity.position) moved_ = now;
  if (std::min(now - moved_, age(now)) > std::max(kDeadline, 60 * settings_.limits.stall))
    return failed_stop("the stop has passed its deadline");
  const bool has_failed = pulses.team_has_stopped && pulses.stop_failed;
  activity.saved |= has_own_75() || has_failed || (pulses.stopped && !pulses.migrating);
  activity.lacks_result |= has_failed;
  if (pulses.unstopped.empty() && !activity.stopped.contains(self_)) {
    activity.stopped.insert(self_);
    activity.lacks_result |= pulses.archive_is_behind;
  }
  if (activity.saved && pulses.unstopped.empty() && !activity.cleared.contains(self_)) {
    if (auto failure = clear_store(now, pulses)) return failure;
  }
  if (!known_.running()) return std::nullopt;
  // They may be waiting, in a call of their own, for those that have left.
  if (activity.saved && !pulses.unstopped.empty() && own_pace_.stalled(now) &&
      job_idle > settings_.limits.stall) {
    if (activity.lacks_result) return failed_stop();
    return Report{.trouble = Trouble::interference,
                  .cause = "the ranks on " + settings_.members[self_] + " did not follow the stop"};
  }
  if (!held_ || activity.stopped != known_.view.active || awaits_teams()) return std::nullopt;
  // A Run on some of the ranks does not know of the others' results.
  if (activity.lacks_result) return has_failed ? *held_ : failed_stop();
  if (has_own_75() || !activity.saved) return held_;
  return Report{.trouble = Trouble::stopped,
                .cause = "the ranks have saved and stopped; give the command again",
                .exit_code = static_cast<std::uint8_t>(Exit::run_again)};
}

/// A Run on all the ranks answers for every store, and one with no archive needs the disks anyway.
bool Stop::owes_test(const PulseSample& sample) const {
  const Activity& activity = known_.activity;
  return is_requested() && !activity.lacks_result && !activity.cleared.contains(self_) &&
         sample.unstopped.empty() &&
         (sample.stopped || has_own_75() ? sample.awaits_test : activity.saved);
}

/// A team may be slow to open a run that its archive lacks, and the others' 75 says nothing of
/// that.
std::optional<Report> Stop::clear_store(Time now, const PulseSample& pulses) {
  if (!owes_test(pulses) || pulses.unarchived == "") {
    known_.activity.cleared.insert(self_);
    return std::nullopt;
  }
  if (!pulses.unarchived) return std::nullopt;
  if (!awaits_own_run_) awaits_own_run_ = now;
  const Seating seating(settings_, known_.view);
  const bool all_have_ended =
      pulses.ended_ranks >= std::ranges::count(seating.seat_of_rank(), seating.seat_of(self_));
  if (!all_have_ended && now - *awaits_own_run_ <= settings_.limits.stall) return std::nullopt;
  const std::string found = fmt::format("on {}, {}", settings_.members[self_], *pulses.unarchived);
  say_(found);
  return failed_stop(found);
}

}  // namespace sbx::launch
