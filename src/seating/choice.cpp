#include "seating/choice.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <utility>

namespace sbx::seating {
namespace {

/// A gain must show in all but one of so many readings, which take 24 s or more. A hiccup is over
/// by then.
constexpr std::int64_t kReadings = 6;
constexpr double kWindow_s = 4;
constexpr std::int64_t kLeastWindowSteps = 16;
/// Each reading ends with a wait for all ranks, so they come in under one step of a hundred.
constexpr std::int64_t kPauseWindows = 12;
/// A gain is expected to last this many times as long as it has so far.
constexpr double kPersistence = 20;
/// Of a step. Readings are no better than that.
constexpr double kLeastGain = 0.1;
/// Other cuts cost a survey its certificates, and so a twin of the next run.
constexpr double kLeastGainOfNextJob = 0.25;
/// What a resume on other boxes takes longer, for its checks. On 128 machines that was 85 s.
constexpr double kStepsForNewBoxes = 300;
/// The checks and the verdict gain as real steps do.
constexpr double kTestSteps = 200;
constexpr int kMostTriesInVain = 2;

// Over the median machine's cost.
constexpr double kSlow = 1.4;
constexpr double kSlowInTest = 1.25;
constexpr double kSpare = 1.15;

/// The slowest first. Machine 0 has the results, and stays. Of several spares some stay untried, or
/// the next lost machine would be sure to get a slow one in its place.
std::vector<int> slowest(std::span<const Cost> costs, std::span<const double> tested_s,
                         int spares) {
  const double usual_s = median(seconds_of(costs));
  const double usual_test_s = tested_s.empty() ? 0 : median({tested_s.begin(), tested_s.end()});
  std::vector<int> slow;
  for (int m = 1; m < std::ssize(costs); ++m) {
    if (costs[m].seconds >= kSlow * usual_s &&
        (tested_s.empty() || tested_s[m] >= kSlowInTest * usual_test_s))
      slow.push_back(m);
  }
  std::ranges::stable_sort(slow, std::greater(), [&](int m) { return costs[m].seconds; });
  slow.resize(std::min<std::size_t>(slow.size(), spares - (spares + 1) / 4));
  return slow;
}

std::vector<Cost> with_spares(std::vector<Cost> costs, std::span<const int> leaving) {
  const double usual_s = median(seconds_of(costs));
  for (const int m : leaving) costs[m].seconds = kSpare * usual_s;
  return costs;
}

/// If even the slowest machine mostly waits, then the links set the step.
double gain_of(double before_s, double after_s, double step_s) {
  return before_s < 0.6 * step_s ? 0 : before_s - after_s;
}

Reading mean_of(std::span<const Reading> readings) {
  const auto count = static_cast<double>(readings.size());
  Reading mean{0, std::vector(readings[0].costs.size(), Cost{0, 0})};
  for (const Reading& reading : readings) {
    mean.step_s += reading.step_s / count;
    for (std::size_t m = 0; m < mean.costs.size(); ++m) {
      mean.costs[m].seconds += reading.costs[m].seconds / count;
      mean.costs[m].fixed_share += reading.costs[m].fixed_share / count;
    }
  }
  return mean;
}

/// Unlike the step itself, it does not grow as the field fills the grid.
double imbalance_of(const Reading& reading) {
  return reading.step_s / median(seconds_of(reading.costs));
}

}  // namespace

void take_test(Notes& notes, std::span<const std::uint64_t> names, std::span<const double> tested_s,
               bool is_same_job) {
  std::vector<KnownMachine> known = std::exchange(notes.machines, {});
  std::ranges::sort(known, {}, &KnownMachine::name);
  std::vector<double> ratios;
  ratios.reserve(known.size());
  for (const KnownMachine& one : known) ratios.push_back(one.cost.seconds / one.tested_s);
  const double usual_ratio = known.empty() ? 1 : median(ratios);
  for (std::size_t m = 0; m < names.size(); ++m) {
    KnownMachine now{names[m], {usual_ratio * tested_s[m]}, tested_s[m]};
    const auto then = std::ranges::lower_bound(known, names[m], {}, &KnownMachine::name);
    if (then != known.end() && then->name == names[m]) {
      now.cost = {then->cost.seconds * tested_s[m] / then->tested_s, then->cost.fixed_share};
      if (is_same_job) now = *then;
    }
    notes.machines.push_back(now);
  }
}

std::vector<int> leaving_at_first(const Notes& notes, const Outlook& outlook) {
  const std::vector<Cost> costs = notes.costs();
  std::vector<int> leaving = slowest(costs, {}, outlook.spares);
  if (leaving.empty()) return {};
  const std::vector<Cost> after = with_spares(costs, leaving);
  const double gain_s =
      longest(fit(notes.cuts, costs), costs) - longest(fit(notes.cuts, after), after);
  if (gain_s * (static_cast<double>(outlook.steps_left) + kTestSteps) < outlook.restart_s)
    return {};
  return leaving;
}

void choose_cuts(Notes& notes, Start start) {
  const std::vector<Cost> costs = notes.costs();
  Cuts fitted = fit(notes.cuts, costs);
  const double before_s = longest(notes.cuts, costs);
  const double step_s = std::max(before_s, notes.step_s);
  const double gain = gain_of(before_s, longest(fitted, costs), step_s) / step_s;
  if (gain < (start == Start::next_job ? kLeastGainOfNextJob : kLeastGain)) return;
  if (start == Start::restart &&
      gain * static_cast<double>(notes.steps_left) < 2 * kStepsForNewBoxes * (1 - gain))
    return;
  notes.cuts = std::move(fitted);
  notes.step_s = 0;
}

std::int64_t window_for(double step_s) {
  return std::max<std::int64_t>(kLeastWindowSteps, std::llround(kWindow_s / step_s));
}

void Policy::rest(bool after_false_alarm) {
  false_alarms_ = after_false_alarm ? std::min<std::int64_t>(false_alarms_ + 1, 2) : 0;
  pause_ = (kPauseWindows << 2 * false_alarms_) * window_for(readings_.back().step_s);
  in_a_row_ = 0;
}

void Policy::take(Reading reading, std::int64_t steps, const Outlook& outlook) {
  outlook_ = outlook;
  reading.costs = even_costs(notes_.cuts, reading.costs);
  const double seconds = static_cast<double>(steps) * reading.step_s;
  saved_s_ += seconds * (notes_.tries.imbalance / imbalance_of(reading) - 1);
  if (std::ssize(readings_) == kReadings) readings_.erase(readings_.begin());
  readings_.push_back(std::move(reading));

  const auto hint = best_move(std::span(readings_).last(hints_ + 1), {});
  hints_ = hint ? std::min(hints_ + 1, kReadings - 1) : 0;
  // The pause before the first such reading may have had no gain to offer.
  lasted_s_ = !hint ? 0 : lasted_s_ + (lasted_s_ > 0 ? seconds : kWindow_s);
  const bool is_wanted = hint || std::ssize(readings_) < kReadings;
  pause_ = 0;
  if (!is_wanted || ++in_a_row_ == 3 * kReadings) rest(is_wanted);

  notes_.steps_left = outlook.steps_left;
  if (std::ssize(readings_) < kReadings) return;
  const Reading mean = mean_of(readings_);
  notes_.step_s = mean.step_s;
  for (std::size_t m = 0; m < notes_.machines.size(); ++m) notes_.machines[m].cost = mean.costs[m];
}

int Policy::tries_in_vain() const {
  const Tries& tries = notes_.tries;
  return tries.in_vain + (tries.imbalance > 0 && saved_s_ < tries.price_s ? 1 : 0);
}

std::optional<Move> Policy::best_move(std::span<const Reading> readings,
                                      std::span<const double> tested_s) const {
  if (tries_in_vain() >= kMostTriesInVain) return {};
  const Reading mean = mean_of(readings);
  const Cuts& cuts = notes_.cuts;
  // Both sides are estimates, so the gain must be twice the price, and more after a failure.
  const double margin = 2 << tries_in_vain();
  std::optional<Move> best;
  double most_s = 0;
  const auto consider = [&](const std::vector<int>& leaving, const Cuts& next) {
    std::vector<double> gains_s;
    for (const auto& [step_s, costs] : readings) {
      const double after_s = longest(next, with_spares(costs, leaving));
      gains_s.push_back(gain_of(longest(cuts, costs), after_s, step_s));
    }
    // A save, or another machine's hiccup, may have spoiled one.
    std::ranges::sort(gains_s);
    Move move{leaving, gains_s[gains_s.size() > 2 ? 1 : 0], outlook_.restart_s};
    if (next != cuts) move.price_s += kStepsForNewBoxes * (mean.step_s - move.gain_s);
    const double net_s =
        move.gain_s * static_cast<double>(outlook_.steps_left) - margin * move.price_s;
    if (move.gain_s < kLeastGain * mean.step_s || net_s <= most_s) return;
    most_s = net_s;
    best = std::move(move);
  };
  if (!cuts.place.empty()) consider({}, fit(cuts, mean.costs));
  if (const auto leaving = slowest(mean.costs, tested_s, outlook_.spares); !leaving.empty()) {
    consider(leaving, cuts);
    if (!cuts.place.empty()) consider(leaving, fit(cuts, with_spares(mean.costs, leaving)));
  }
  return best;
}

std::optional<Move> Policy::lasting_move(std::span<const double> tested_s) const {
  if (lasted_s_ == 0 || std::ssize(readings_) < kReadings) return {};
  auto best = best_move(readings_, tested_s);
  const double expected_steps = kPersistence * lasted_s_ / readings_.back().step_s;
  if (best && best->gain_s * expected_steps < 2 * best->price_s) return {};
  return best;
}

std::optional<Move> Policy::move_after_test(std::span<const double> tested_s) {
  auto best = lasting_move(tested_s);
  if (!best) rest(true);
  return best;
}

std::vector<int> Policy::slow_machines() const {
  constexpr int kPlentyOfSpares = 128;
  if (readings_.empty()) return {};
  return slowest(mean_of(readings_).costs, {}, kPlentyOfSpares);
}

void Policy::make(const Move& move) {
  notes_.tries = {tries_in_vain(), imbalance_of(mean_of(readings_)), move.price_s};
}

}  // namespace sbx::seating
