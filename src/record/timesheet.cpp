#include "record/timesheet.hpp"

#include <algorithm>
#include <utility>

namespace sbx::run {
namespace {

// Typical costs, from docs/accuracy.md.
constexpr double kStepsOfALook = 3;
constexpr double kStepsOfABalance = 5;
constexpr double kAuditShare = 0.1;
constexpr double kTwinShare = 1.25;
/// After so many steps a phase has shown its own pace.
constexpr double kStepsToTime = 16;

/// They come after 8, 64, 512 steps and so on, and at the end.
double looks_left(const Workload& work) {
  double looks = work.steps_done < work.last_step ? 1 : 0;
  for (std::int64_t step = 1; step <= work.last_step / 8;) {
    step *= 8;
    if (step > work.steps_done && step < work.last_step) ++looks;
  }
  return looks;
}

}  // namespace

void Timesheet::pass(double seconds) {
  of(phase_).seconds += seconds;
  visit_.seconds += seconds;
}

Phase Timesheet::enter(Phase phase) {
  if (phase != phase_) {
    ++of(phase).visits;
    visit_ = {};
    most_steps_left_.reset();
  }
  return std::exchange(phase_, phase);
}

// The mean is over about the last quarter of the steps, since they quicken as histories build up.
void Timesheet::count_step() {
  phase_ = Phase::steps;
  const double so_far_s = seconds(Phase::steps);
  const double last_s = so_far_s - std::exchange(counted_s_, so_far_s);
  const auto timed = static_cast<double>(steps_++);
  if (timed > 0)
    recent_step_s_ += (last_s - recent_step_s_) / std::max(std::min(timed, 8.0), timed / 4);
}

void Timesheet::count_test_step(double real_step_s) {
  ++test_steps_;
  ++of(phase_).test_steps;
  ++visit_.test_steps;
  suggested_s_ += real_step_s;
}

double Timesheet::step_s() const {
  return has_timed_steps() ? recent_step_s_ : suggested_s_ / static_cast<double>(test_steps_);
}

double Timesheet::dear_step_s() const {
  for (const Phase phase : {Phase::looks, Phase::checks}) {
    if (of(phase).test_steps > 0) return of(phase).seconds / of(phase).test_steps;
  }
  return step_s();
}

double Timesheet::rest_of(Phase phase, double steps, double each_s) const {
  if (phase_ != phase) return phase_ < phase ? steps * each_s : 0;
  // One that has overrun is not about to end for that.
  double left = std::max(steps - visit_.test_steps, visit_.test_steps / 4);
  // A long verdict takes all the steps that it may, and an audit seldom does.
  if (most_steps_left_)
    left = phase == Phase::verdict ? *most_steps_left_ : std::min(left, *most_steps_left_);
  return std::max(left, 1.0) *
         (visit_.test_steps < kStepsToTime ? each_s : visit_.seconds / visit_.test_steps);
}

std::optional<double> Timesheet::seconds_left(const Workload& work) const {
  if (work.steps_done > work.last_step || !(has_timed_steps() || test_steps_ > 0)) return {};
  const Account& saves = of(Phase::saves);
  double left = work.last_save_s + saves.seconds / std::max(saves.visits, 1.0);
  if (phase_ < Phase::audit) {
    const double saves_s = has_timed_steps() ? saves.seconds / static_cast<double>(steps_) : 0;
    left += static_cast<double>(work.last_step - work.steps_done) * (step_s() + saves_s);
    if (work.is_lossy) left += looks_left(work) * kStepsOfALook * dear_step_s();
  }
  if (phase_ == Phase::checks) left += rest_of(phase_, work.check_steps, dear_step_s());
  if (phase_ == Phase::looks) left += rest_of(phase_, kStepsOfALook, dear_step_s());
  if (!work.is_lossy) return left;

  const auto all = static_cast<double>(work.last_step);
  if (work.has_audit) left += rest_of(Phase::audit, kAuditShare * all, step_s());
  if (!work.has_verdict) return left;
  return left + (work.has_twin || (phase_ == Phase::verdict && most_steps_left_)
                     ? rest_of(Phase::verdict, kTwinShare * all, step_s())
                     : rest_of(Phase::verdict, kStepsOfABalance, dear_step_s()));
}

std::optional<double> Timesheet::seconds_of_costly_proof(const Workload& work) const {
  constexpr double kLeastShare = 0.2;
  constexpr double kLeast_s = 5;
  Workload unproved = work;
  unproved.is_lossy = false;
  const auto with = seconds_left(work);
  if (!with || !has_timed_steps() || phase_ >= Phase::audit) return {};
  const double proof_s = *with - seconds_left(unproved).value();
  return proof_s >= std::max(kLeastShare * *with, kLeast_s) ? std::optional(proof_s) : std::nullopt;
}

}  // namespace sbx::run
