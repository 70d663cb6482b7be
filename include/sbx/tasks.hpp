// `Run::solve` for a program that keeps its own loop. docs/tasks.md has the rules.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "sbx/export.h"
#include "sbx/run.hpp"

namespace sbx {

/// Each stands for a member of `Solver`. All but `output` and `start` also come on test states.
enum class Task : std::uint8_t {
  none,     ///< Before the loop and after it.
  step,     ///< Take the protected arrays one step on.
  energy,   ///< Call `give_energy`.
  output,   ///< `Solver::after_step`. See also `Run::output_steps`.
  sources,  ///< Call `give_sources`.
  sample,   ///< Call `give_samples`.
  report,   ///< Call `give_energy` with what the last step has worked out.
  start,    ///< `Solver::before_steps`.
};

/// Which tasks a loop gets besides `step` and `output`. All but `receivers` are the same on every
/// rank.
struct TaskOptions {
  bool energy = true;  ///< Without it, only a block tolerance makes the loop lossy.
  bool report = false;
  bool start = false;
  /// If it is set, a step gets so many amplitudes in place of its number, and needs no sweep.
  std::optional<std::int64_t> source_count{};
  std::vector<std::int64_t> receivers{};    ///< As in `Traces`.
  std::optional<std::int64_t> last_step{};  ///< Default: `Options::steps`.
};

/// Declare it after the run, its plans and its arrays, and use it on one thread. If it is destroyed
/// before `next` has returned false, the run ends as after an error.
class SBX_EXPORT Tasks {
 public:
  explicit Tasks(Run& run, TaskOptions options = {});
  Tasks(const Tasks&) = delete;
  Tasks& operator=(const Tasks&) = delete;
  ~Tasks();

  /// Says that the last task is done, and returns whether there is another. The first call
  /// restores the run, and the last finishes it. It throws what `Run::solve` does. No other call
  /// here is collective.
  [[nodiscard]] bool next();
  [[nodiscard]] Task task() const;
  /// The argument of the task's member of `Solver`: for a step, its number from 0, and for output,
  /// one more. It is -1 where that has none, and the steps done after the loop.
  [[nodiscard]] std::int64_t number() const;
  /// Those of a step, if there is a `source_count`. They last until `next`.
  [[nodiscard]] std::span<const double> amplitudes() const;

  /// This rank's shares. Only a report may have a `net_input`.
  void give_energy(double energy, std::optional<double> net_input = {});
  void give_sources(std::span<const double> amplitudes);
  void give_samples(std::span<const double> samples);

 private:
  class SBX_HIDDEN Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace sbx
