#pragma once

#include <functional>
#include <optional>

#include "launch/membership/exit_policy.hpp"
#include "launch/membership/stall_timer.hpp"

namespace sbx::launch {

/// A member's part in a stop. Runs side by side each save by themselves, and exit code 75 lets the
/// user wipe the disks. So the job ends only once every member has found nothing more to wait for.
class Stop {
 public:
  /// It tells the others through `known.activity`, and the user through `say`.
  Stop(const Settings& settings, MemberId self, Knowledge& known, AtStake at_stake,
       std::function<void(const std::string&)> say)
      : settings_(settings),
        self_(self),
        known_(known),
        at_stake_(at_stake),
        say_(std::move(say)) {}

  void request(Time now) { requested_at_ = requested_at_.value_or(now); }
  void raise_stake(AtStake at_stake) { at_stake_ = std::max(at_stake_, at_stake); }
  void ranks_started(Time now);
  void observe(Time now, const PulseSample& sample);
  /// Returns whether the ranks' failure is part of a stop. It is then held until all have stopped.
  [[nodiscard]] bool holds(Time now, const Report& failure, const PulseSample& pulses);
  /// Call it while the ranks are up. Returns what ends the incarnation, once something does.
  [[nodiscard]] std::optional<Report> follow(Time now, const PulseSample& pulses, Time job_idle);

  [[nodiscard]] bool is_requested() const { return requested_at_.has_value(); }
  /// Since the request.
  [[nodiscard]] Time age(Time now) const { return now - requested_at_.value_or(now); }
  [[nodiscard]] AtStake at_stake() const { return at_stake_; }
  [[nodiscard]] bool has_found_no_run() const {
    return known_.activity.stopped == known_.view.active && !known_.activity.saved;
  }
  /// Each member then watches its own ranks, since the teams' steps may differ in length.
  [[nodiscard]] bool awaits_teams() const {
    return known_.activity.saved && known_.activity.cleared != known_.view.active;
  }
  /// Whether it needs `PulseSample::unarchived`, given the rest of that sample.
  [[nodiscard]] bool wants_store_read(const PulseSample& sample) const {
    return owes_test(sample) && known_.activity.stopped == known_.view.active;
  }

 private:
  [[nodiscard]] bool has_own_75() const { return held_ && held_->trouble == Trouble::stopped; }
  [[nodiscard]] bool owes_test(const PulseSample& sample) const;
  [[nodiscard]] std::optional<Report> clear_store(Time now, const PulseSample& pulses);

  const Settings& settings_;
  const MemberId self_;
  Knowledge& known_;
  AtStake at_stake_;
  std::function<void(const std::string&)> say_;
  std::optional<Time> requested_at_;
  std::optional<Report> held_;
  Position position_;
  Time moved_{0};        ///< When the ranks last began, stepped or saved, if a stop was waiting.
  StallTimer own_pace_;  ///< How long it waits for the ranks here, once others have saved.
  std::optional<Time> awaits_own_run_;  ///< Since when it has, for them to open one.
};

}  // namespace sbx::launch
