#include "exchange/choice/policy.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace sbx::exchange {
namespace {

/// A level is tried if it might save this part of a step. Raw gets the benefit of the doubt.
constexpr double kLeastPromise = 0.05;
constexpr double kLeastPromiseOfRaw = -0.25;
constexpr double kClearlyMorePromise = 0.15;
/// Another level must beat raw by this part of a step, which is about the noise of a round.
constexpr double kMarginOverRaw = 0.03;
/// The first level has had no trial, so it is raw unless another promises to be this much faster.
constexpr double kSureGain = 2;
/// A level rests this many rounds for each round's worth of time that its trial lost, so lost
/// trials cost 1% of the run.
constexpr double kRestPerLoss = 100;
constexpr double kLeastRestRounds = 16;
constexpr double kMostRestRounds = 250;
/// The transform starts with no history, so a trial that it is losing narrowly goes on.
constexpr std::int64_t kWarmUpRounds = 3;
constexpr double kNarrowLoss = 0.15;

/// A round this much slower than the one before may be a hiccup, which any trial would beat. So it
/// starts only a trial with a clear promise. Such a trial also outlives one bad round of its own.
constexpr double kHiccup = 1.15;
constexpr double kClearPromise = 0.25;
constexpr std::int64_t kSkippedWhenSettled = 2;

/// A faster link does not show in compressed steps, so it is looked for. A slower one always shows.
constexpr std::int64_t kTimeLinkEveryRounds = 9;
constexpr std::int64_t kTimeLinkEveryRawRounds = 40;
constexpr double kSuspectSlowdown = 1.3;

/// An unused level's costs are believed this much smaller after each round, down to the first
/// guess. They may have been measured on a busy machine, or while no loss was allowed.
constexpr double kForgiveness = 0.99;

/// Relief is for ranks whose solver takes this many times as long as the quickest.
constexpr double kSlow = 2;
constexpr double kRelievedShare = 1.0 / kRelievedOneIn;

/// Unlike `hypot`, this rounds alike on every rank's CPU.
double norm(double a, double b) { return std::sqrt(a * a + b * b); }

double mixed(double transform, double packed) {
  return (1 - kRelievedShare) * transform + kRelievedShare * packed;
}

}  // namespace

bool is_slow(double solver_s, const Observation& seen) {
  return solver_s > kSlow * seen.least_solver_s && kSlow * solver_s > seen.solver_s;
}

Policy::Arm Policy::first_guess(Choice choice) {
  if (choice == Choice::raw) return {.work_s = 0.2e-9, .size = 1};
  if (choice == Choice::packed) return {.work_s = 0.5e-9, .size = 0.5};
  return {.work_s = 2e-9, .size = 0.07};
}

Policy::Policy(double link_s_per_byte) : link_s_per_byte_(link_s_per_byte) {
  for (const Choice choice : kChoices) {
    arm(choice) = first_guess(choice);
    if (choice == Choice::relieved) continue;
    if (model_s(choice, {}) < model_s(choice_, {})) choice_ = choice;
  }
  if (kSureGain * model_s(choice_, {}) > model_s(Choice::raw, {})) {
    choice_ = Choice::raw;
  }
}

Setting Policy::setting() const {
  std::optional<codec::Effort> effort;
  if (choice_ != Choice::raw) effort = transforms() ? codec::Effort::full : codec::Effort::quick;
  return {effort, choice_ == Choice::relieved, link_s_per_byte_};
}

bool Policy::wants_link_timed(const Observation& seen) const {
  const auto period = choice_ == Choice::raw ? kTimeLinkEveryRawRounds : kTimeLinkEveryRounds;
  const bool bold_start = round_ == 0 && !transforms();
  return seen.bytes_raw > 0 && (bold_start || round_ - timed_round_ >= period ||
                                seen.step_s > kSuspectSlowdown * timed_step_s_);
}

void Policy::observe(const Observation& seen, std::optional<double> link_s_per_byte) {
  if (seen.bytes_raw <= 0 || seen.step_s <= 0) return;
  timed_step_s_ = std::min(timed_step_s_, seen.step_s);
  if (link_s_per_byte) {
    link_s_per_byte_ = *link_s_per_byte;
    timed_round_ = round_;
    timed_step_s_ = seen.step_s;
  }
  ++round_;
  learn(seen);
  const bool steady = seen.step_s < kHiccup * std::exchange(last_step_s_, seen.step_s);
  const bool was_trial = trial_.has_value();
  if (trial_) {
    judge(*trial_, seen);
  } else {
    nominate(seen, steady);
  }
  rounds_to_skip_ = steady && !was_trial && !trial_ ? kSkippedWhenSettled : 0;
  round_ += rounds_to_skip_;
}

void Policy::learn(const Observation& seen) {
  for (const Choice choice : kChoices) {
    const Arm guess = first_guess(choice);
    if (arm(choice).work_s > guess.work_s) arm(choice).work_s *= kForgiveness;
    if (arm(choice).size > guess.size && choice != Choice::raw) arm(choice).size *= kForgiveness;
  }
  arm(choice_).work_s = seen.work_s / seen.bytes_raw;
  arm(choice_).size = seen.bytes_sent / seen.bytes_raw;

  // The link did carry this step, whatever a hiccup made of its timing. Only the transform's bytes
  // can be so uneven that the busiest rank has its machine's link to itself.
  if (!transforms()) {
    link_s_per_byte_ = std::min(link_s_per_byte_, seen.step_s / seen.bytes_sent);
  }

  // The transform sends less than the packed level, whichever of the two is in use.
  double& packed = arm(Choice::packed).size;
  double& transform = arm(Choice::transform).size;
  if (choice_ == Choice::packed) transform = std::min(transform, packed);
  if (choice_ == Choice::transform) packed = std::max(packed, transform);

  // Relief is a mix of the two. While it runs, it is all that shows how the transform would do.
  Arm& mix = arm(Choice::relieved);
  double& transform_work_s = arm(Choice::transform).work_s;
  const double packed_work_s = std::min(arm(Choice::packed).work_s, mix.work_s);
  if (choice_ == Choice::relieved) {
    transform_work_s = (mix.work_s - kRelievedShare * packed_work_s) / (1 - kRelievedShare);
  } else {
    mix.work_s = mixed(transform_work_s, arm(Choice::packed).work_s);
    mix.size = mixed(transform, packed);
  }
}

void Policy::judge(const Trial& trial, const Observation& seen) {
  const double margin = trial.home == Choice::raw ? kMarginOverRaw
                        : choice_ == Choice::raw  ? -kMarginOverRaw
                                                  : 0;
  const double loss = seen.step_s / trial.home_step_s - 1;
  if (loss + margin > 0) {
    const auto rounds = round_ - trial.began;
    if (transforms() && loss < kNarrowLoss && rounds < kWarmUpRounds) return;
    if (trial.promise > kClearPromise && rounds == 1) return;
    const double lost_rounds = loss * static_cast<double>(rounds);
    const double rest = std::clamp(kRestPerLoss * lost_rounds, kLeastRestRounds, kMostRestRounds);
    arm(choice_).rests_until = round_ + std::llround(rest);
    arm(choice_).failed_promise = trial.promise;
    choice_ = trial.home;
  }
  trial_.reset();
}

void Policy::nominate(const Observation& seen, bool steady) {
  const Choice home = choice_;
  const Load load = load_of(seen);
  const double home_s = model_s(home, load);
  for (const Choice choice : kChoices) {
    const Arm& other = arm(choice);
    const double promise = (home_s - model_s(choice, load)) / seen.step_s;
    const double needed = round_ < other.rests_until ? other.failed_promise + kClearlyMorePromise
                          : choice == Choice::raw    ? kLeastPromiseOfRaw
                                                     : kLeastPromise;
    if (choice == home || promise <= needed || (trial_ && promise <= trial_->promise)) continue;
    if (choice == Choice::relieved && !load.straggling) continue;
    if (!steady && promise < kClearPromise) continue;
    trial_ = {home, seen.step_s, promise, round_};
    choice_ = choice;
  }
}

Policy::Load Policy::load_of(const Observation& seen) const {
  Load load{seen.bytes_raw, std::max(seen.step_s - seen.idle_s - seen.work_s, 0.0),
            is_slow(seen.solver_s, seen)};
  // A slow machine's peers are always ready. So waits that its link cannot explain are MPI's work,
  // unless they outlast the solver's: then they are latency.
  const double unexplained_s =
      std::min(seen.step_s - link_s_per_byte_ * seen.bytes_sent, seen.idle_s);
  if (load.straggling && unexplained_s < load.other_work_s) {
    load.other_work_s += std::max(unexplained_s, 0.0);
  }
  return load;
}

double Policy::model_s(Choice choice, const Load& load) const {
  const Arm& with = arms_[static_cast<std::size_t>(choice)];
  const double work_s = load.other_work_s + with.work_s * load.bytes_raw;
  const double link_s = link_s_per_byte_ * with.size * load.bytes_raw;
  // The two overlap in part, and more so on a slow machine.
  return load.straggling ? std::sqrt(norm(work_s * work_s, link_s * link_s)) : norm(work_s, link_s);
}

}  // namespace sbx::exchange
