// Under a block tolerance, the MPI calls that the preload library catches get noise with no
// analysis of the steps. Only test steps show which of their values are no field's, and must stay
// exact.
#pragma once

#include "exchange/exchanger.hpp"
#include "sbx/error.hpp"

namespace sbx::run {

inline bool has_unknown_noisy_calls(const exchange::Exchanger& exchanger) {
  return exchanger.scales_noise_by_blocks() && exchanger.has_unknown_calls();
}

/// For a run that can take no test step.
inline void require_no_noisy_calls(const exchange::Exchanger& exchanger) {
  if (!has_unknown_noisy_calls(exchanger)) return;
  throw Error(Exit::bad_input,
              "under the preload library, block_tolerance needs test steps to tell a field's "
              "values from others, such as node numbers. Protect the arrays that a step changes, "
              "and do not call no_test_steps");
}

}  // namespace sbx::run
