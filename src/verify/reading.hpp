// Whether the steps of a linear solver read an array, at all and in whatever units.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "verify/local_steps.hpp"

namespace sbx::run {

/// Collective. Whether any step before `steps` lets `array` change a bit of another array, or of
/// what it exchanges.
bool is_read(const LocalSteps& local, std::size_t array, std::int64_t steps);
/// Collective. Whether any of them lets a small error in `array` grow there, as one does that fills
/// in what is still 0. The other arrays hold a probe of `amplitude * sizes`.
bool enlarges_error(const LocalSteps& local, std::size_t array, std::int64_t steps,
                    std::vector<double> sizes, double amplitude);

}  // namespace sbx::run
