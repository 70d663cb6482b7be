#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "input/settings.hpp"
#include "sbx/run.hpp"
#include "stopwatch.hpp"

namespace wave {

/// How the run went, as the root saw it. It is checkpointed, so it covers the steps that count,
/// over all starts.
class History {
 public:
  /// `since_start` began when this process did.
  History(const Stopwatch& since_start, const Settings& settings)
      : since_start_(since_start), settings_(settings) {}

  /// For `Run::protect`. Other ranks than the root record nothing, and so save nothing.
  sbx::Bytes checkpointed();

  void add_step(double seconds, const sbx::Statistics& statistics);

  /// Names the steps up to `step` as they were taken, so what follows from them has one content.
  /// Empty on other ranks than the root.
  [[nodiscard]] std::string origin(std::int64_t step) const;
  /// Whether the steps that a text begins by naming so are among these.
  [[nodiscard]] bool includes(std::string_view origin) const;

  /// Forgets the steps, but not the time that they took.
  void clear();

  /// Adds the times and the time series to summary.json.
  void summarise(nlohmann::json& summary) const;

  std::vector<std::int64_t> snapshot_steps;
  /// Those of them that have outlasted their turn, and wait for the next. Every rank has these.
  std::vector<std::int64_t> unwritten_snapshots;
  std::int64_t near_field_steps = 0;  ///< Those whose near field the store has.
  bool had_other_snapshots = false;  ///< The start that saved it had another interval, or a series.

 private:
  const Stopwatch& since_start_;
  const Settings& settings_;
  double earlier_wall_s_ = 0;
  std::int64_t first_step_ = 0;
  std::vector<float> step_s_;
  /// A random number for each stretch of steps that was taken in one go, by its first.
  std::map<std::int64_t, std::uint64_t> stretches_;
  nlohmann::json series_ = nlohmann::json::array();
};

}  // namespace wave
