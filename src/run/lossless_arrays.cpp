#include "run/lossless_arrays.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <set>
#include <string_view>

namespace sbx::run {
namespace {

std::string_view cause_of(const Part& part, const Findings& findings, double restart_cost) {
  const bool made_exact = std::ranges::count(findings.exact_items, part.item) > 0;
  if (part.rounding == Rounding::never) return {};
  if (part.rounding == Rounding::by_its_own_bound) {
    return made_exact
               ? "the step or a receiver reads them, and a bound of their own is outside the run's "
                 "budget. Use the energy norm"
               : "";
  }
  if (part.has_zero_weights) {
    return "some of their weights are 0, as in a layer of water, and nothing bounds an error there";
  }
  if (made_exact) return "the solver's energy does not count them, so nothing bounds their error";
  if (findings.item_unit == 0) {
    return "the error of a test save was not small in the solver's energy, or grew in the steps "
           "after it. Check their weights";
  }
  return restart_cost > 0 ? "" : "the budget has no room for a restart's error now";
}

}  // namespace

std::vector<std::string> why_lossless(State& state, const Findings& findings, double restart_cost) {
  std::map<std::string_view, std::set<std::string>> names_by_cause;
  for (std::size_t array = 0; array < state.size(); ++array) {
    const auto cause = cause_of(state[array], findings, restart_cost);
    if (!cause.empty()) names_by_cause[cause].insert(state[array].item);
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
