// How a later start knows a run that it has worked out again, in another store or in none.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "record/record.hpp"
#include "record/state.hpp"

namespace sbx::run {

struct Yield {
  std::uint64_t digest = 0;  ///< Of the fingerprint, the steps taken, and those that had output.
  Provenance provenance{};
  std::vector<double> trace_squares{};
  std::vector<double> trace_sums{};  ///< They show a sign or a delay, which the squares do not.
  /// The most that the last state and the traces may be off by, as shares of their sizes.
  double state_error = 0;
  double trace_error = 0;
};

/// Adds a rank's samples of one step, from 1, to its share of `Yield::trace_sums`.
void add_samples(std::int64_t step, std::span<const std::int64_t> receivers,
                 std::span<const double> samples, std::vector<double>& sums);
/// The last `state` and the traces stand in for what the `identity` lacks. Collective.
ProblemSummary summary_of(const Identity& identity, const Yield& yield, State& state);
bool is_same_problem(const ProblemSummary& one, const ProblemSummary& other);

}  // namespace sbx::run
