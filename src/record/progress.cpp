#include "record/progress.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <string>
#include <utility>

#include "base/arithmetic.hpp"
#include "base/clock_text.hpp"
#include "pulse/pulse.hpp"

namespace sbx::run {
namespace {

constexpr std::int64_t kPointsInARun = 200;
constexpr std::int64_t kMostStepsInAPoint = 250;
constexpr double kShortestGap_s = 2;
/// In the order of `add_point`.
constexpr std::array kColumns{"steps_done", "energy",     "budget_used", "bytes_raw",
                              "bytes_sent", "step_s_p50", "step_s_max"};

double seconds(auto duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

Progress::Scope::Scope(Progress& progress, Phase phase)
    : progress_(&progress), outer_(progress.sheet().enter(phase)) {
  progress.show_phase();
}

Progress::Scope::~Scope() {
  progress_->sheet().return_to(outer_);
  progress_->show_phase();
}

Progress::Progress(int rank, checkpoint::Checkpointer& checkpointer, const Options& options,
                   std::function<Outlook()> outlook)
    : speaks_(rank == 0),
      checkpointer_(&checkpointer),
      stream_(options.progress),
      tolerance_(options.tolerance),
      budget_steps_(options.steps),
      outlook_(std::move(outlook)) {}

Timesheet& Progress::sheet() {
  const auto now = Clock::now();
  sheet_.pass(seconds(now - std::exchange(booked_, now)));
  return sheet_;
}

// Before the first step, the launcher takes any phase as a sign that the checks have begun.
void Progress::show_phase() const {
  if (sheet_.has_stepped()) pulse::set_phase(phase() == Phase::steps ? "" : name_of(phase()));
}

Phase Progress::phase_of_tests() const {
  if (phase() == Phase::start) return Phase::checks;
  return phase() == Phase::steps ? Phase::looks : phase();
}

void Progress::begin(std::int64_t /*steps_done*/) {
  last_step_ended_ = {};
  step_s_.clear();
  points_.clear();
}

void Progress::after_step(const Standing& standing) {
  sheet().count_step();
  if (!speaks_) return;
  const auto now = stepped_ = booked_;
  if (!sheet_.has_timed_steps()) published_ = now;
  if (last_step_ended_ != Clock::time_point{}) {
    timed_s_ += step_s_.emplace_back(seconds(now - last_step_ended_));
    ++timed_steps_;
  }
  last_step_ended_ = now;
  const bool due = timed_steps_ > 0 && is_due(published_);
  if (standing.steps_done == standing.last_step) return;
  const auto stretch =
      standing.last_step > 0
          ? std::clamp<std::int64_t>(standing.last_step / kPointsInARun, 1, kMostStepsInAPoint)
          : kMostStepsInAPoint;
  if (due || standing.steps_done % stretch == 0) add_point(standing);
  if (due) publish();
}

void Progress::finish(const Standing& standing) {
  if (!speaks_) return;
  sheet();
  add_point(standing);
  publish();
}

void Progress::say_where_time_went() {
  if (!speaks_ || !sheet().has_timed_steps()) return;
  const double all_s = seconds(booked_ - started_);
  std::vector<std::string> parts;
  for (std::size_t phase = 0; phase < kPhaseNames.size(); ++phase) {
    const double part_s = sheet_.seconds(static_cast<Phase>(phase));
    if (part_s > 0) parts.push_back(fmt::format("{} {:.1f}", kPhaseNames[phase], part_s));
  }
  write(fmt::format("this start took {:.1f} s: {}\n", all_s, fmt::join(parts, ", ")));
}

void Progress::test_step(double real_step_s) {
  sheet().count_test_step(real_step_s);
  go_on_testing();
}

void Progress::go_on_testing() {
  sheet();
  last_step_ended_ = {};
  if (!speaks_ || !is_due(std::max(published_, test_published_))) return;
  // A short look or save must not take the place of a step's line, which says more.
  if (sheet_.has_stepped() && seconds(booked_ - stepped_) < kShortestGap_s) return;
  test_published_ = booked_;
  const base::DefaultArithmetic arithmetic;
  const Outlook outlook = outlook_();
  write(
      fmt::format("{}: test step {}{}\n", name_of(phase()), test_steps(), time_left(outlook.work)));
  log(outlook);
}

// Often at first, so that a mistake shows early, and later seldom, so that the log stays short.
bool Progress::is_due(Clock::time_point last_line) const {
  return seconds(booked_ - last_line) >=
         std::clamp(seconds(booked_ - started_) / 10, kShortestGap_s, 60.0);
}

// Not fmt::print, which throws if the stream is closed.
void Progress::write(const std::string& line) const {
  if (stream_ == nullptr) return;
  std::fputs(line.c_str(), stream_);
  std::fflush(stream_);
}

void Progress::add_point(const Standing& standing) {
  if (step_s_.empty()) return;
  std::ranges::sort(step_s_);
  const Statistics& totals = standing.statistics;
  points_.push_back({static_cast<double>(standing.steps_done), standing.energy, totals.budget_used,
                     static_cast<double>(totals.bytes_raw), static_cast<double>(totals.bytes_sent),
                     step_s_[(step_s_.size() - 1) / 2], step_s_.back()});
  step_s_.clear();
}

std::string Progress::time_left(const Workload& work) const {
  const auto left_s = sheet_.seconds_left(work);
  if (!left_s) return "";
  const bool is_rough = !sheet_.has_timed_steps() && phase() < Phase::audit;
  return fmt::format("  {}{} left", is_rough ? "roughly " : "", base::clock_text(*left_s));
}

void Progress::print(const Outlook& outlook) {
  // The last line may have no step of its own to time.
  if (timed_steps_ > 0) shown_step_s_ = timed_s_ / static_cast<double>(timed_steps_);
  if (shown_step_s_ == 0) return;
  if (!outlook.why_raw.empty() && !std::exchange(has_said_why_raw_, true))
    write(fmt::format("auto leaves the exchanges raw for now, since {}\n", outlook.why_raw));
  const Statistics& totals = outlook.statistics;
  const Workload& work = outlook.work;
  if (const auto proof_s = sheet_.seconds_of_costly_proof(work);
      proof_s && outlook.could_go_at_round_off && !std::exchange(has_named_round_off_, true)) {
    write(
        fmt::format("proving this run's bound will take about {}. In a new run, compress = "
                    "round_off would save up to that: it "
                    "bounds each operator's error, and not the run's\n",
                    base::clock_text(*proof_s)));
  }
  const double ratio = totals.bytes_sent > 0 ? static_cast<double>(totals.bytes_raw) /
                                                   static_cast<double>(totals.bytes_sent)
                                             : 1;
  // A client's own loop may go past the budget, and need not say how far.
  const auto end = work.steps_done > work.last_step ? "" : fmt::format("/{}", work.last_step);
  const auto budget = totals.verdict.tier == Verdict::Tier::unbounded
                          ? "no bound on the run"
                          : fmt::format("budget used {:.1f}%", 100 * totals.budget_used);
  write(fmt::format("step {}{}  {:.2f} ms a step  ratio {:.2f}  {}{}\n", work.steps_done, end,
                    1e3 * shown_step_s_, ratio, budget, time_left(work)));
}

void Progress::publish() {
  const Outlook outlook = outlook_();
  print(outlook);
  log(outlook);
  published_ = booked_;
  timed_s_ = 0;
  timed_steps_ = 0;
}

void Progress::log(const Outlook& outlook) {
  const Statistics& totals = outlook.statistics;
  checkpoint::Event event("progress", outlook.step);
  event.with("last_step", outlook.work.last_step)
      .with("budget_steps", budget_steps_)
      .with("tolerance", tolerance_)
      .with("error_estimate", totals.error_estimate)
      .with("unbounded", std::int64_t{totals.verdict.tier == Verdict::Tier::unbounded ? 1 : 0})
      .with("restarts", totals.restarts)
      .with("phase", std::string(name_of(phase())))
      .with("test_steps", test_steps());
  if (totals.steps_given_up > 0) event.with("steps_given_up", totals.steps_given_up);
  if (shown_step_s_ > 0) event.with("step_s", shown_step_s_);
  if (const auto left_s = sheet_.seconds_left(outlook.work)) event.with("left_s", *left_s);
  if (outlook.link_s_per_byte > 0) event.with("link_bytes_per_s", 1 / outlook.link_s_per_byte);
  if (!outlook.why_raw.empty() && phase() != Phase::checks) event.with("why_raw", outlook.why_raw);
  for (std::size_t phase = 0; phase < kPhaseNames.size(); ++phase) {
    if (const double spent_s = sheet_.seconds(static_cast<Phase>(phase)); spent_s > 0)
      event.with(fmt::format("in_{}_s", kPhaseNames[phase]), spent_s);
  }
  for (std::size_t column = 0; column < kColumns.size(); ++column) {
    std::vector<double> values;
    for (const auto& point : points_) values.push_back(point[column]);
    event.with(kColumns[column], values);
  }
  checkpointer_->log(event);
  points_.clear();
}

}  // namespace sbx::run
