#include "verify/energy/faint_jumps.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace sbx::run {
namespace {

/// A jump is so many times the imbalances before and after it.
constexpr double kStandsOut = 8;
/// A report may show part of a change a step late.
constexpr int kReadingsOfDoubt = 2;

double steps_of(const Jump& jump) { return static_cast<double>(jump.last_step - jump.first_step); }

}  // namespace

std::optional<Jump> FaintJumps::hold(Jump change, const JumpMemory& before, bool may_be_jump) {
  if (doubt_) {
    later_imbalance_ += change.imbalance;
    pace_ = std::abs(change.imbalance) * std::max(steps_of(*doubt_) / steps_of(change), 1.0);
    return ++later_readings_ < kReadingsOfDoubt ? std::nullopt : end();
  }
  // A reading's own error does not shrink with its steps.
  double own = 0;
  for (const auto& [rate, steps] : before.own_rates)
    own = std::max(own, rate * std::max(steps, steps_of(change)));
  change.limit = std::max(change.limit, kStandsOut * own) + kLeastShare * change.peak_before;
  if (may_be_jump && std::abs(change.imbalance) > change.limit) doubt_ = change;
  return {};
}

std::optional<Jump> FaintJumps::end() {
  const FaintJumps seen = std::exchange(*this, {});
  if (!seen.doubt_) return {};
  const double size = seen.doubt_->imbalance;
  const bool goes_on = std::abs(size) <= kStandsOut * seen.pace_;
  const bool was_misread = (size + seen.later_imbalance_) / size < 0.5;
  return goes_on || was_misread ? std::nullopt : seen.doubt_;
}

}  // namespace sbx::run
