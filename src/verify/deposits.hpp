// What steps leave in the arrays that have no energy, such as an image or a Fourier sum. Nothing
// relates their units to the field's, and they may be written in only some steps. So they start at
// rest, are held against their own size, and are looked at where their pattern in time changes.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "record/findings.hpp"
#include "verify/local_steps.hpp"

namespace sbx::run {

/// Every call is collective. This one chooses the steps, and measures nothing. They are none if all
/// arrays have energy. `written` is an `OutputPattern`'s, and may be empty.
Deposits plan_deposits(const LocalSteps& steps, const Identity& identity,
                       std::span<const double> shares, double amplitude,
                       std::vector<std::size_t> written);
Deposits measure_deposits(Trial& trial, const Identity& identity, Deposits plan);
/// What differs from the identity's in the steps that were taken, or nothing.
std::string compare_deposits(Trial& trial, const Identity& stored, std::int64_t steps_done);

}  // namespace sbx::run
