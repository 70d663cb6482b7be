// The real steps that `Looks` has yet to hold against the ledger. A checkpoint keeps them, so that
// a restart still looks at the steps before it. They are the same on every rank.
#pragma once

#include <cstdint>
#include <string>
#include <tuple>
#include <vector>

namespace sbx::run {

/// Steps with one order of uses, since they were last looked at. Amounts are sums over them.
struct Stretch {
  struct Span {
    std::int64_t first = 0;
    std::int64_t last = 0;
    static auto fields(auto& s) { return std::tie(s.first, s.last); }
  };

  std::vector<Span> spans{};
  bool is_due = false;
  double highest_allowance = 0;
  double allowance = 0;
  double round_off = 0;  ///< As booked.
  double bias = 0;       ///< As booked.
  double norm = 0;       ///< Of the state.

  static auto fields(auto& s) {
    return std::tie(s.spans, s.is_due, s.highest_allowance, s.allowance, s.round_off, s.bias,
                    s.norm);
  }
};

struct StepKind {
  std::vector<std::uint32_t> order{};  ///< See `Findings::orders`.
  std::int64_t steps = 0;
  double surcharge = 0;  ///< For each unit of a step's allowance.
  Stretch open{};

  static auto fields(auto& s) { return std::tie(s.order, s.steps, s.surcharge, s.open); }
};

struct Stretches {
  std::vector<StepKind> kinds{};
  std::string finding{};  ///< Of the last look that cost much of the budget.

  static auto fields(auto& s) { return std::tie(s.kinds, s.finding); }
};

}  // namespace sbx::run
