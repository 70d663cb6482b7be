// Measures sensitivities with twin runs: one exact, and one with noise in a plan.
#pragma once

#include <cstdint>
#include <span>
#include <variant>
#include <vector>

#include "comm/communicator.hpp"
#include "run/observer.hpp"
#include "run/plans.hpp"
#include "sbx/calibration.hpp"
#include "sbx/state.hpp"

namespace sbx::run {

/// One of the arrays that make up the solver's state.
using Array = std::variant<std::span<float>, std::span<double>>;

/// Collective. The plans must be lossless meanwhile. Leaves `state` as it was.
Calibration calibrate(const comm::Communicator& comm, Plans& plans, std::span<const Array> state,
                      std::span<const Bytes> bytes, std::int64_t steps_done,
                      const Experiment& experiment, Observer* observer,
                      std::span<const std::pair<Index3, Box>> places);

}  // namespace sbx::run
