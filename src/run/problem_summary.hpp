// How a later start knows a run that it has worked out again, in another store or in none.
#pragma once

#include <cstdint>
#include <vector>

#include "record/record.hpp"
#include "record/state.hpp"

namespace sbx::run {

struct Yield {
  std::uint64_t digest = 0;  ///< Of the fingerprint, the steps taken, and those that had output.
  Provenance provenance{};
  std::vector<double> trace_squares{};
  /// The most that the last state and the traces may be off by, as shares of their sizes.
  double state_error = 0;
  double trace_error = 0;
};

/// The last `state` and the traces stand in for what the `identity` lacks. Collective.
ProblemSummary summary_of(const Identity& identity, const Yield& yield, State& state);
bool is_same_problem(const ProblemSummary& one, const ProblemSummary& other);

}  // namespace sbx::run
