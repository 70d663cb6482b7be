#include "checkpoint/protocol/interval.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

namespace sbx::checkpoint {
namespace {

constexpr double kNever = std::numeric_limits<double>::infinity();
/// Divided by the failures, and halved for each of the latest that saved nothing.
constexpr double kFirst_s = 2;
constexpr std::int64_t kMostHalvings = 8;
constexpr std::size_t kKeptFailures = 8;
/// A save's checks and its bytes on the link cost about so many steps, however short its pause.
constexpr double kLeastSaveSteps = 4;
/// Until a start has timed one of its own.
constexpr double kUsualSaveSteps = 9;
/// Checks that take this long are those of a large job, which fails more often.
constexpr double kDearChecks_s = 30;
/// Until a run has failed, each machine is taken to fail once in twelve days.
constexpr double kLifeOfMachine_s = 1e6;
/// On so many, even one failure says that more will come.
constexpr std::int64_t kManyMachines = 64;

}  // namespace

void note_failure(std::vector<std::int64_t>& steps, std::int64_t step) {
  steps.push_back(step);
  if (steps.size() > kKeptFailures) steps.erase(steps.begin());
}

// One failure is bad luck, unless it came before any save.
Interval::Interval(double every_s, std::int64_t failures, std::int64_t fruitless,
                   std::vector<std::int64_t> failure_steps)
    : longest_s_(every_s > 0 ? every_s : kNever),
      first_s_(failures > 1 || fruitless > 0
                   ? std::ldexp(kFirst_s / static_cast<double>(failures),
                                -static_cast<int>(std::min(fruitless, kMostHalvings)))
                   : kNever),
      halvings_(static_cast<int>(std::min(fruitless, kMostHalvings))),
      has_failed_(failures > 0 || !failure_steps.empty()),
      failure_steps_(std::move(failure_steps)) {}

// A spare takes two pieces for each that a save sends.
void Interval::note_restore(double restore_s) {
  first_tests_s_ = std::ldexp(restore_s / 2, -halvings_);
}

double Interval::after_s(double age_s, double longest_save_s, const StepRate& rate) const {
  const bool has_steps = rate.timed_steps > 0 || rate.is_stepping;
  double wanted_s = std::max(first_s_, age_s / 2);
  if (failure_steps_.size() > (machines_ >= kManyMachines ? 0 : 1) && longest_s_ < kNever &&
      has_steps) {
    // Every start repeats such checks, so a save would spare none of their time.
    const double repeated_s = age_s < 0 && are_checks_saved_ ? checks_s_ : 0;
    const double by_rate_s = rate.timed_steps > 0 ? repeated_s + by_youngs_rule_s(rate) : kNever;
    wanted_s = std::min(by_rate_s, halvings_ > 0 ? wanted_s : kNever);
  } else if ((checks_s_ >= kDearChecks_s || (machines_ >= kManyMachines && has_steps)) &&
             longest_s_ < kNever) {
    wanted_s = std::min(wanted_s, after_dear_checks_s(age_s, rate));
  }
  if (!rate.is_stepping && pause_s_ == 0) wanted_s = std::max(wanted_s, first_tests_s_);
  return std::min(longest_s_, std::max(wanted_s, 2 * longest_save_s));
}

// Time is counted in steps, so a job's wait in a queue is not taken for calm.
double Interval::by_youngs_rule_s(const StepRate& rate) const {
  const bool has_all = failure_steps_.size() < kKeptFailures;
  const double first = has_all ? 0 : static_cast<double>(failure_steps_.front());
  const auto failures = static_cast<double>(failure_steps_.size() - (has_all ? 0 : 1));
  const double step_s = rate.timed_s / static_cast<double>(rate.timed_steps);
  const double between_s =
      (step_s * std::max(static_cast<double>(rate.step) - first, 0.0) + rate.tested_s) / failures;
  return std::max(std::sqrt(2 * save_cost_s(rate) * between_s), kFirst_s / failures);
}

// After a failure, all that is known of the time to the next is that this start has lasted so long.
double Interval::after_dear_checks_s(double age_s, const StepRate& rate) const {
  const bool is_calm = machines_ > 0 && !has_failed_;
  const double between_s = checks_s_ + std::max(age_s, 0.0) +
                           (is_calm ? kLifeOfMachine_s / static_cast<double>(machines_) : 0);
  const double wanted_s = std::sqrt(2 * save_cost_s(rate) * between_s);
  if (age_s >= 0) return wanted_s;
  if (!are_checks_saved_ && checks_s_ >= kDearChecks_s) return 0;
  // Until its steps have been timed, a save would seem to cost nothing.
  if (rate.is_stepping && rate.timed_steps == 0) return kNever;
  return checks_s_ + std::max(wanted_s, kFirst_s);
}

double Interval::save_cost_s(const StepRate& rate) const {
  const auto steps = static_cast<double>(std::max<std::int64_t>(rate.timed_steps, 1));
  return std::max(pause_s_,
                  (pause_s_ > 0 ? kLeastSaveSteps : kUsualSaveSteps) * rate.timed_s / steps);
}

}  // namespace sbx::checkpoint
