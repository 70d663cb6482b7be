#include "run/progress.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <string>

namespace sbx::run {
namespace {

constexpr std::int64_t kPointsInARun = 200;
constexpr std::int64_t kMostStepsInAPoint = 250;
/// In the order of `add_point`.
constexpr std::array kColumns{"steps_done", "energy",     "budget_used", "bytes_raw",
                              "bytes_sent", "step_s_p50", "step_s_max"};

double seconds(auto duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

Progress::Progress(checkpoint::Checkpointer& checkpointer, const Options& options)
    : checkpointer_(&checkpointer),
      stream_(options.progress),
      tolerance_(options.tolerance),
      budget_steps_(options.steps) {}

void Progress::begin(std::int64_t /*steps_done*/) {
  last_step_ended_ = {};
  step_s_.clear();
  points_.clear();
}

void Progress::after_step(const Standing& standing) {
  const auto now = Clock::now();
  if (last_step_ended_ == Clock::time_point{}) {
    if (step_s_.empty()) published_ = now;
  } else {
    timed_s_ += step_s_.emplace_back(seconds(now - last_step_ended_));
    ++timed_steps_;
  }
  last_step_ended_ = now;
  const bool due = is_due(published_);
  if (standing.steps_done == standing.last_step) return;
  const auto stretch =
      standing.last_step > 0
          ? std::clamp<std::int64_t>(standing.last_step / kPointsInARun, 1, kMostStepsInAPoint)
          : kMostStepsInAPoint;
  if (due || standing.steps_done % stretch == 0) add_point(standing);
  if (due) publish(standing);
}

void Progress::finish(const Standing& standing) {
  add_point(standing);
  publish(standing);
}

void Progress::test_step(std::string_view phase, std::int64_t taken, std::int64_t expected) {
  last_step_ended_ = {};
  if (!is_due(std::max(published_, test_published_))) return;
  test_published_ = Clock::now();
  write(fmt::format("{}: test step {}{}\n", phase, taken,
                    expected > 0 ? fmt::format("/{}", expected) : ""));
}

// Often at first, so that a mistake shows early, and later seldom, so that the log stays short.
bool Progress::is_due(Clock::time_point last_line) const {
  const auto now = Clock::now();
  return seconds(now - last_line) >= std::clamp(seconds(now - started_) / 10, 2.0, 60.0);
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

void Progress::print(const Standing& standing) const {
  if (timed_steps_ == 0) return;
  const Statistics& totals = standing.statistics;
  const double step_s = timed_s_ / static_cast<double>(timed_steps_);
  const double ratio = totals.bytes_sent > 0 ? static_cast<double>(totals.bytes_raw) /
                                                   static_cast<double>(totals.bytes_sent)
                                             : 1;
  // A client's own loop may go past the budget, and need not say how far.
  const auto steps_left = standing.last_step - standing.steps_done;
  const auto left_s = std::llround(step_s * static_cast<double>(steps_left));
  const auto end = steps_left < 0 ? "" : fmt::format("/{}", standing.last_step);
  const auto left = steps_left < 0 ? ""
                                   : fmt::format("  {}:{:02}:{:02} left", left_s / 3600,
                                                 left_s / 60 % 60, left_s % 60);
  const auto budget = totals.verdict.tier == Verdict::Tier::unbounded
                          ? "no bound on the run"
                          : fmt::format("budget used {:.1f}%", 100 * totals.budget_used);
  write(fmt::format("step {}{}  {:.2f} ms a step  ratio {:.2f}  {}{}\n", standing.steps_done, end,
                    1e3 * step_s, ratio, budget, left));
}

void Progress::publish(const Standing& standing) {
  print(standing);
  const Statistics& totals = standing.statistics;
  checkpoint::Event event("progress", standing.steps_done + totals.steps_given_up);
  event.with("last_step", standing.last_step)
      .with("budget_steps", budget_steps_)
      .with("tolerance", tolerance_)
      .with("error_estimate", totals.error_estimate)
      .with("unbounded", std::int64_t{totals.verdict.tier == Verdict::Tier::unbounded ? 1 : 0})
      .with("restarts", totals.restarts);
  for (std::size_t column = 0; column < kColumns.size(); ++column) {
    std::vector<double> values;
    for (const auto& point : points_) values.push_back(point[column]);
    event.with(kColumns[column], values);
  }
  checkpointer_->log(event);
  points_.clear();
  published_ = Clock::now();
  timed_s_ = 0;
  timed_steps_ = 0;
}

}  // namespace sbx::run
