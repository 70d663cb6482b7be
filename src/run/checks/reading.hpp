// Whether the steps of a linear solver read an array, at all and in whatever units.
#pragma once

#include <cstddef>
#include <cstdint>

#include "run/checks/local_steps.hpp"

namespace sbx::run {

/// Collective. Whether any step before `steps` lets `array` change a bit of another array, or of
/// what it exchanges.
bool is_read(const LocalSteps& local, std::size_t array, std::int64_t steps);

}  // namespace sbx::run
