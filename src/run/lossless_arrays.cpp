#include "run/lossless_arrays.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <set>
#include <string_view>

namespace sbx::run {
namespace {

/// Of an array that is rounded only by what was measured.
std::string_view cause_of_no_cost(const Findings& findings, std::size_t array) {
  const auto& costs = findings.rounding_costs;
  if (costs.empty()) return "the run's checks were made when they were lossless";
  if (std::ranges::count(costs, 0) == std::ssize(costs))
    return "sbx could not show that the steps after a restart keep their error small";
  return findings.shares[array] > 0
             ? "no test step carried a value to them from another node"
             : "they have no energy, and a step gives none of them to an array that has";
}

std::string_view cause_of(const Part& part, const Findings& findings, double restart_cost) {
  const bool made_exact = std::ranges::count(findings.exact_items, part.item) > 0;
  if (part.rounding == Rounding::by_its_own_bound) {
    return made_exact
               ? "the step or a receiver reads them, and a bound of their own is outside the run's "
                 "budget. Use the energy norm"
               : "";
  }
  if (made_exact) {
    return "the solver's energy does not count them, so their weights bound nothing. Leave their "
           "norm at its default";
  }
  if (findings.item_unit == 0) {
    return "the error of a test save was not small in the solver's energy, or grew in the steps "
           "after it. Check their weights";
  }
  return restart_cost > 0 ? "" : "the budget has no room for a restart's error now";
}

}  // namespace

std::vector<std::string> why_lossless(State& state, const checkpoint::MeasuredArrays& measured,
                                      const Findings& findings, double restart_cost) {
  std::map<std::string_view, std::set<std::string>> names_by_cause;
  for (std::size_t array = 0; array < state.size(); ++array) {
    const Part& part = state[array];
    const auto own = measured.find(part.item);
    if (part.constant || (part.rounding == Rounding::never && own == measured.end())) continue;
    const bool lacks_cost = own != measured.end() && own->second.stays_lossless();
    const auto cause =
        lacks_cost ? cause_of_no_cost(findings, array) : cause_of(part, findings, restart_cost);
    if (!cause.empty()) names_by_cause[cause].insert(part.item);
  }
  std::vector<std::string> sentences;
  sentences.reserve(names_by_cause.size());
  for (const auto& [cause, names] : names_by_cause) {
    sentences.push_back(fmt::format("checkpoints hold the values of {} losslessly, since {}",
                                    fmt::join(names, ", "), cause));
  }
  return sentences;
}

}  // namespace sbx::run
