// A sweep may take as long as the run, and comes before the first save. So rank 0 notes its results
// in a file, from which the next start goes on. Losing that file costs only time.
// See journal/bugs/sweep-began-anew.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <fstream>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "verify/tiles.hpp"
#include "verify/trial.hpp"

namespace sbx::run {

/// Of one test step. Over the ranks, digests are merged, orders give their highest, and projections
/// add up.
struct Swept {
  std::uint64_t digest = 0;
  std::uint64_t order = 0;
  Projection projection{};
  std::uint64_t sent = 0;       ///< A digest of that alone.
  std::uint64_t exchanges = 0;  ///< How many it made.
  std::int64_t calls = 0;       ///< Of the step, when a start noted this.
  StepParts parts{};
  std::uint64_t boxes = 0;  ///< A digest of those on which a start noted this.
};
using SweepStep = std::function<Swept(std::size_t)>;

/// Collective. The totals of `step(i)`, for each `i` from `first` up to `end`.
std::vector<Swept> sweep_range(const comm::Communicator& comm, std::size_t first, std::size_t end,
                               const SweepStep& step);

/// The results are in the order in which they were asked for, which the same solver repeats.
class SweepLog {
 public:
  /// Collective. It takes up what was noted under the same `key`, if that sweep was cut short or is
  /// of the same `job`, which is 0 under any launcher but sbx's. Only rank 0's `file`, `key`
  /// and `job` count.
  SweepLog(const comm::Communicator& comm, std::filesystem::path file, std::uint64_t key,
           std::uint64_t job, std::uint64_t boxes);

  /// Collective. As `sweep_range` from 0, but of the steps that are noted it takes only a sample.
  /// The first call must be for all of the run's steps. Of those that were alike on other boxes, it
  /// takes one for all, and a sample.
  std::vector<Swept> take(Trial& trial, std::size_t count, const SweepStep& step);
  /// A clock of the step's own counts the calls of one process. If this start has left steps out,
  /// no start may have swept up to the run's last. This is then the number of calls that one has.
  [[nodiscard]] std::optional<std::int64_t> tested_calls() const { return tested_calls_; }
  void note_end();
  /// Once a checkpoint has the findings.
  void remove();

 private:
  [[nodiscard]] bool repeats(std::size_t count, const SweepStep& step) const;
  /// Notes a few more steps from `noted_.size()` on, and all that they stand for.
  void take_more(Trial& trial, std::size_t count, const SweepStep& step);
  /// Drops all but so many results.
  void cut(std::size_t count);
  void shorten_file(std::size_t count);
  void write(std::size_t place, const Swept& swept, std::uint64_t seed);

  const comm::Communicator* comm_;
  std::filesystem::path path_;  ///< Empty but on rank 0.
  std::uint64_t key_;
  std::uint64_t job_;
  std::uint64_t boxes_;
  std::fstream file_;
  std::vector<Swept> noted_;
  /// The file's results by their place, if some are of other boxes. They say only which steps are
  /// alike. `stand_ins_` has the first step of each such kind that this start has noted.
  std::vector<Swept> moved_;
  std::map<std::uint64_t, std::size_t> stand_ins_;
  std::size_t used_ = 0;
  std::optional<std::int64_t> tested_calls_;
};

}  // namespace sbx::run
