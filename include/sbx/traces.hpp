// The results that every step adds to. sbx keeps them, checkpoints them and holds them to the
// tolerance: all together to twice that, and each one over 1e-3 of the largest to ten times.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

namespace sbx {

struct TraceTable;
struct TraceWindow;

struct Traces {
  /// Those on this rank, by their numbers among all receivers, from 0. Each is on one rank, which
  /// may be another after a restart. There may be 2^24 in all.
  std::vector<std::int64_t> receivers{};
  /// Writes what each of them reads from the protected arrays. sbx calls it after each step, and
  /// also on errors: so it must be linear in those arrays, and record nothing. A rank with no
  /// receiver may leave it out.
  std::function<void(std::span<double> samples)> sample{};
  /// For a program that adds known terms to its traces before it uses them: adds them to a table of
  /// that window. sbx calls it on rank 0, and holds the error to the sums. `Run::traces` gives
  /// the traces without them, and readers of the store get the sums.
  std::function<void(TraceTable&, const TraceWindow&)> add_known_terms{};
  /// For terms that take long to prepare: does a little of that, and says whether all is done.
  /// Until then the saves leave them out, so that no stop waits.
  std::function<bool()> are_terms_ready{};
};

/// Which traces `Run::traces` fetches. The same on every rank.
struct TraceWindow {
  std::int64_t first_receiver = 0;
  std::optional<std::int64_t> receivers{};  ///< Default: all from the first on.
  int to_rank = 0;
  std::int64_t first_step = 0;
  std::optional<std::int64_t> steps{};  ///< Default: all from the first on.
};

/// An array of `[steps, receivers]` in C order. Row `n` was read after step `first_step + n`,
/// counted from 0.
struct TraceTable {
  std::int64_t steps = 0;
  std::int64_t receivers = 0;
  std::vector<double> samples{};  ///< Empty on other ranks than `TraceWindow::to_rank`.
};

/// Consecutive samples of one receiver, from a checkpoint in which the client kept them itself.
struct EarlierSamples {
  std::int64_t receiver = 0;
  std::int64_t first_step = 0;
  std::span<const double> samples{};
};

}  // namespace sbx
