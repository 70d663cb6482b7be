// What a language that knows who refers to an array keeps in a run's checkpoints.
#pragma once

#include <cstdint>

#include "sbx/run.hpp"

namespace sbx::run {

/// A bit for each initial array that the program keeps, and its loop on `end_step` has left as it
/// was. `restore` sets it from the checkpoint.
std::uint64_t& spared_initial_arrays(Run& run);

}  // namespace sbx::run
