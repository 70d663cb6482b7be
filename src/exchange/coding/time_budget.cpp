#include "exchange/coding/time_budget.hpp"

#include <algorithm>

namespace sbx::exchange {
namespace {

using codec::Effort;

/// An effort that goes unused is believed this much faster after each exchange, so it is tried
/// again.
constexpr double kForgiveness = 0.9;

}  // namespace

void TimeBudget::begin(double budget_s, Kind kind, std::int64_t values) {
  budget_s_ = budget_s;
  kind_ = kind;
  values_left_ = values;
  for (Pace& pace : paces_) {
    const double last_s = pace.values > 0 ? pace.seconds / static_cast<double>(pace.values) : 0;
    pace = {
        .before_s = pace.values > 0 ? std::min(last_s, pace.last_s) : pace.before_s * kForgiveness,
        .last_s = pace.values > 0 ? last_s : pace.last_s};
  }
}

double TimeBudget::seconds_per_value(const Pace& pace) const {
  if (pace.values == 0) return pace.before_s;
  const double now_s = pace.seconds / static_cast<double>(pace.values);
  return kind_ == Kind::stated ? now_s : std::min(now_s, pace.before_s);
}

double TimeBudget::spent_s() const {
  double seconds = 0;
  for (const Pace& pace : paces_) {
    seconds += static_cast<double>(pace.values) * seconds_per_value(pace);
  }
  return seconds;
}

std::optional<Effort> TimeBudget::afford(std::optional<Effort> wanted) const {
  const auto fits = [this, left_s = budget_s_ - spent_s()](Effort effort) {
    const Pace& pace = paces_[static_cast<std::size_t>(effort)];
    return static_cast<double>(values_left_) * seconds_per_value(pace) < left_s;
  };
  if (!wanted || fits(*wanted)) return wanted;
  if (wanted == Effort::full && fits(Effort::quick)) return Effort::quick;
  return std::nullopt;
}

void TimeBudget::record(std::optional<Effort> effort, std::int64_t values, double seconds) {
  values_left_ -= values;
  if (!effort) return;
  Pace& pace = paces_[static_cast<std::size_t>(*effort)];
  pace.seconds += seconds;
  pace.values += values;
}

}  // namespace sbx::exchange
