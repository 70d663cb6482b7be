#pragma once

#include <string>
#include <vector>

#include "record/findings.hpp"
#include "record/state.hpp"

namespace sbx::run {

/// For a lossy run: a sentence on each array that a checkpoint was asked to round, and does not.
/// `restart_cost` is the error energy that the budget allows that checkpoint.
std::vector<std::string> why_lossless(State& state, const checkpoint::MeasuredArrays& measured,
                                      const Findings& findings, double restart_cost);

}  // namespace sbx::run
