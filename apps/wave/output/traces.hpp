#pragma once

#include <cstdint>

#include "output/folder.hpp"
#include "problem.hpp"
#include "sbx/run.hpp"

namespace wave {

/// Writes traces.npy and traces.sgy, a few megabytes at a time. Only the root has a `folder`.
/// Collective.
template <class T>
void write_traces(sbx::Run& run, const OutputFolder* folder, const Problem& problem,
                  std::int64_t steps);

/// The item in which version 1 of the items held the traces. It is only loaded, into `run`.
template <class T>
sbx::Bytes traces_of_version_1(sbx::Run& run);

}  // namespace wave
