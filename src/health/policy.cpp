#include "health/policy.hpp"

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

namespace sbx::run::health {
namespace {

constexpr double kWindow_s = 2;
/// The first window may end sooner, or a fault that comes early would set the healthy pace.
constexpr std::int64_t kFirstWindowSteps = 8;
/// Steps that are this much longer than expected count as slowed.
constexpr double kSlowed = 1.25;
constexpr double kSteep = 2;
/// A benchmark is due once the slowed steps have cost ten times what it does.
constexpr double kBenchmark_s = 0.5;
constexpr double kLoss_s = 10 * kBenchmark_s;
constexpr double kRoutine_s = 600;
/// Benchmarks come only between steps, so short runs take longer to be sure, and begin sooner.
constexpr double kShortestSurvey_s = 20;
/// A machine must be slow in benchmarks over about 20 s, so a hiccup is over before that.
constexpr int kConfirmations = 4;
constexpr double kConfirmAfter_s = 6;
/// A machine that stays in is looked at again, since a spare may have come.
constexpr double kRevisit_s = 60;
/// Healthy processors differ by up to 2. A link's figure is noisier.
constexpr double kSlowProcessor = 2.3;
constexpr double kSlowLink = 3;
/// A delay counts only beyond what a busy processor adds, and if it is much of a step.
constexpr double kLeastDelay_s = 1e-3;
/// A smaller difference counts only if the steps have slowed by as much, to within `kSlowed`.
constexpr double kLeastSlowProcessor = 1.5;
/// Sound machines come near twice the median too, but drift off within minutes. So one counts as
/// twice as slow by its mean over ten. See journal/twice-as-slow.md.
constexpr double kNearlyTwice = 1.75;
constexpr double kTwice = 1.95;
constexpr double kLasting_s = 600;
/// Of a step. Estimates are no better than that.
constexpr double kLeastGain = 0.1;
/// Without a spare, some core may have to take a second rank.
constexpr double kCrowding = 2;

/// Of two it is the higher.
template <class Field>
double median(std::span<const Speeds> machines, Field field) {
  std::vector<double> values;
  for (const Speeds& speeds : machines) values.push_back(std::invoke(field, speeds));
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

/// The limits hold for up to 32 machines. In the logarithm, the worst of M sound ones lies
/// sqrt(2 ln M) deviations from the median.
double limit_among(std::size_t machines, double limit) {
  return std::pow(limit, std::sqrt(std::max(std::log2(static_cast<double>(machines)) / 5, 1.0)));
}

/// A machine that was given more ranks than the others may have to share its cores among them.
std::vector<double> slowness_of_processors(std::span<const Speeds> machines) {
  const double ranks = median(machines, &Speeds::ranks);
  const double processor = median(machines, &Speeds::processor);
  std::vector<double> slowness;
  for (const Speeds& own : machines)
    slowness.push_back(processor / own.processor / std::max(own.ranks / ranks, 1.0));
  return slowness;
}

/// `slowdown` is the steps'. `usual` is each machine's slowness when they last had none.
std::vector<Straggler> stragglers_among(std::span<const Speeds> machines, double step_s,
                                        double slowdown, std::span<const double> usual) {
  const std::vector<double> now = slowness_of_processors(machines);
  // No fault makes a machine quicker, so that shows how far sound ones drift.
  double drift = 1;
  for (std::size_t m = 0; m < usual.size(); ++m) drift = std::max(drift, usual[m] / now[m]);
  const double link = median(machines, &Speeds::link_bytes_per_s);
  const double round_trip_s = median(machines, &Speeds::round_trip_s);
  const double slow_processor = limit_among(machines.size(), kSlowProcessor);
  const double slow_link = limit_among(machines.size(), kSlowLink);
  std::vector<Straggler> found;
  for (int m = 0; m < std::ssize(machines); ++m) {
    const Speeds& own = machines[m];
    const double change = usual.empty() ? 1 : now[m] / std::max(usual[m], 1.0);
    const bool explains_steps = change >= std::max(kLeastSlowProcessor, drift * drift) &&
                                slowdown > kSlowed &&
                                std::max(change / slowdown, slowdown / change) <= kSlowed;
    if (now[m] >= slow_processor || explains_steps)
      found.push_back({m, Straggler::Part::processor, now[m]});
    if (link > slow_link * own.link_bytes_per_s) {
      found.push_back({m, Straggler::Part::link, link / own.link_bytes_per_s});
    } else if (now[m] < kLeastSlowProcessor &&
               own.round_trip_s > slow_link * round_trip_s + std::max(kLeastDelay_s, step_s / 4)) {
      found.push_back({m, Straggler::Part::link, own.round_trip_s / round_trip_s});
    }
  }
  return found;
}

/// Slow processors make the link look slow too, so they come first.
bool is_worse(const Straggler& a, const Straggler& b) {
  return a.part == b.part ? a.slowness > b.slowness : a.part == Straggler::Part::processor;
}

/// Half of a healthy step is taken to depend on the slowest part.
double step_with(double slowness) { return (1 + slowness) / 2; }

/// Both sides are estimates, so the gain must be twice the cost.
bool pays(double gain_in_a_step_s, const Prospect& prospect) {
  return gain_in_a_step_s * static_cast<double>(prospect.steps_left) > 2 * prospect.restart_s;
}

int busiest(int ranks, int machines) { return (ranks + machines - 1) / machines; }

}  // namespace

Policy::Policy(int ranks) : scale_(std::sqrt(std::max(ranks / 128.0, 1.0))) {}

Policy::Memory Policy::memory(double now_s) const {
  std::vector<Memory::Suspect> all;
  for (const auto& [key, count] : counts_) all.push_back({key.first, key.second, count});
  Memory memory{std::max(now_s, now_s_), judged_s_, benchmark_at_s_};
  std::ranges::partial_sort_copy(all, memory.suspects,
                                 [](auto& a, auto& b) { return a.count > b.count; });
  return memory;
}

void Policy::recall(const Memory& memory) {
  now_s_ = earlier_s_ = memory.now_s;
  judged_s_ = memory.judged_s;
  benchmark_at_s_ = judged_s_ == 0 && earlier_s_ >= kShortestSurvey_s ? 0 : memory.benchmark_at_s;
  for (const auto& [machine, part, count] : memory.suspects) {
    if (count > 0) counts_[{machine, part}] = count;
  }
}

std::int64_t Policy::steps_to_follow() const {
  return recent_s_ > 0 ? std::llround(earlier_s_ / recent_s_) : 0;
}

bool Policy::advance(std::int64_t steps, double seconds, std::int64_t steps_left) {
  now_s_ += seconds;
  // One step that saves may take as long as many.
  const double excess_s = seconds - kSlowed * expected_s_ * static_cast<double>(steps);
  lost_s_ =
      std::max(lost_s_ + (scale_ > 1 ? std::min(excess_s, scale_ * kLoss_s / 4) : excess_s), 0.0);
  window_s_ += seconds;
  window_steps_ += steps;
  if (window_s_ >= kWindow_s || (recent_s_ == 0 && window_steps_ >= kFirstWindowSteps)) {
    recent_s_ = std::exchange(window_s_, 0) / static_cast<double>(std::exchange(window_steps_, 0));
    expected_s_ = std::min(expected_s_, recent_s_);
    healthy_s_ = std::min(healthy_s_, recent_s_);
    quickest_s_ = std::min(quickest_s_, recent_s_);
  }
  const bool ends_before_a_verdict =
      earlier_s_ < kShortestSurvey_s &&
      recent_s_ * static_cast<double>(steps_left) < kFirstBenchmark_s;
  if (recent_s_ == 0 || (ends_before_a_verdict && counts_.empty())) return false;
  // In a large job some machine is always odd. So unless the steps are slow, benchmarks take 1%.
  const bool has_lost_enough = lost_s_ >= scale_ * kLoss_s;
  const bool is_urgent = !counts_.empty() && !has_verdict_ && quickest_s_ > kSlowed * healthy_s_;
  if (scale_ > 1 && !is_urgent && now_s_ - judged_s_ < 100 * scale_ * kBenchmark_s)
    return has_lost_enough;
  // A long run can afford to learn its machines' usual speeds at once.
  const bool is_long = recent_s_ * static_cast<double>(steps_left) > 2 * kRoutine_s;
  if (usual_.empty() && is_long && now_s_ >= kWindow_s && !std::exchange(has_looked_early_, true))
    return true;
  if (is_long && now_s_ >= follow_up_at_s_) return true;
  return now_s_ >= benchmark_at_s_ || has_lost_enough;
}

std::optional<Straggler> Policy::judge(std::span<const Speeds> machines) {
  std::optional<Straggler> worst;
  Counts counts;
  for (const auto& [key, count] : counts_) {
    if (count > 1) counts[key] = count - 1;
  }
  const double slowdown = healthy_s_ > 0 ? recent_s_ / healthy_s_ : 1;
  latest_ = slowness_of_processors(machines);
  if (slowdown <= kSlowed) usual_ = latest_;
  // Among thousands of machines some reading is always odd, and would bring one retest after
  // another.
  const bool is_retest = !counts_.empty() && slowdown <= kSlowed;
  for (const Straggler& straggler : stragglers_among(machines, recent_s_, slowdown, usual_)) {
    const std::pair key(straggler.machine, straggler.part);
    if (is_retest && !counts_.contains(key)) continue;
    counts[key] = std::min(counts_[key] + 1, kConfirmations);
    if (counts[key] == kConfirmations && (!worst || is_worse(straggler, *worst))) worst = straggler;
  }
  lasting_s_ = std::min(quickest_s_, recent_s_);
  const auto is_repeated = [](const auto& entry) { return entry.second > 1; };
  if (worst || std::ranges::none_of(counts, is_repeated)) quickest_s_ = HUGE_VAL;
  counts_ = std::move(counts);
  follow_spells(is_retest);

  // Loss is a matter of chance, so one benchmark does not clear all machines of a steep slowdown.
  const bool healthy = counts_.empty() && (looks_again_ || recent_s_ <= kSteep * healthy_s_);
  looks_again_ = counts_.empty() && !healthy;
  lost_s_ = 0;
  judged_s_ = now_s_;
  has_verdict_ = worst.has_value();
  expected_s_ = recent_s_;
  benchmark_at_s_ = now_s_ + (healthy ? kRoutine_s : worst ? kRevisit_s : kConfirmAfter_s);
  if (healthy) {
    healthy_s_ = recent_s_;
    seen_healthy_ = true;
  }
  return worst;
}

void Policy::follow_spells(bool is_retest) {
  follow_up_at_s_ = HUGE_VAL;
  for (int m = 0; m < std::ssize(latest_); ++m) {
    if (latest_[m] < kNearlyTwice) {
      spells_.erase(m);
    } else if (!is_retest || spells_.contains(m)) {
      SlowSpell& spell = spells_.try_emplace(m, SlowSpell{now_s_}).first->second;
      spell.lasted_s = now_s_ - spell.began_s;
      spell.mean += (latest_[m] - spell.mean) / ++spell.readings;
      if (spell.lasted_s < kLasting_s) follow_up_at_s_ = now_s_ + kLasting_s / 2;
    }
  }
}

std::set<int> Policy::leaving_with(const Straggler& worst, int spares) const {
  std::set leaving{worst.machine};
  for (const auto& [key, count] : counts_) {
    if (count == kConfirmations && std::ssize(leaving) < spares) leaving.insert(key.first);
  }
  return leaving;
}

bool Policy::has_slow_processors(int machine) const {
  const auto found = counts_.find({machine, Straggler::Part::processor});
  return found != counts_.end() && found->second == kConfirmations;
}

bool Policy::pays_to_drop(const Straggler& straggler, const Prospect& prospect) const {
  if (prospect.offer.running == 0) return false;
  const int machines = prospect.offer.running - 1 + prospect.offer.idle;
  if (machines < prospect.offer.least) return false;
  const bool slowed = lasting_s_ > kSlowed * healthy_s_;
  if (seen_healthy_ && !slowed) return false;
  const double healthy_s = slowed ? std::max(healthy_s_, lasting_s_ / straggler.slowness)
                                  : lasting_s_ * step_with(slowest_but({straggler.machine})) /
                                        step_with(straggler.slowness);
  const bool crowds =
      busiest(prospect.ranks, machines) > busiest(prospect.ranks, prospect.offer.running);
  return pays(lasting_s_ - healthy_s * (crowds ? kCrowding : 1), prospect);
}

std::vector<int> Policy::worth_a_spare(const Prospect& prospect) const {
  std::vector<int> leaving;
  for (const auto& [machine, spell] : spells_) {
    if (spell.lasted_s >= kLasting_s && spell.mean >= kTwice) leaving.push_back(machine);
  }
  std::ranges::stable_sort(leaving, std::greater(), [this](int m) { return latest_[m]; });
  leaving.resize(std::min<std::size_t>(leaving.size(), prospect.offer.idle));
  if (leaving.empty()) return {};
  const double share = step_with(slowest_but(leaving)) / step_with(latest_[leaving.front()]);
  return share <= 1 - kLeastGain && pays((1 - share) * lasting_s_, prospect) ? leaving
                                                                             : std::vector<int>();
}

bool Policy::pays_to_grow(const Prospect& prospect) const {
  const int machines =
      std::min(prospect.offer.running + prospect.offer.idle, prospect.offer.wanted);
  if (machines <= prospect.offer.running) return false;
  const double after_s = recent_s_ * busiest(prospect.ranks, machines) /
                         busiest(prospect.ranks, prospect.offer.running);
  return pays(recent_s_ - after_s, prospect);
}

double Policy::slowest_but(const std::vector<int>& machines) const {
  std::vector<double> others = latest_;
  for (const int machine : machines) others[machine] = 1;
  return std::ranges::max(others);
}

}  // namespace sbx::run::health
