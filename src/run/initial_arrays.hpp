// What a language that knows who refers to an array keeps in a run's checkpoints.
#pragma once

#include "sbx/run.hpp"

namespace sbx::run {

/// Whether the program keeps an initial array that its loop on `end_step` has left as it was.
/// `restore` sets it from the checkpoint.
bool& spares_initial_array(Run& run);

}  // namespace sbx::run
