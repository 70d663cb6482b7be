#pragma once

#include <string>

#include "input/settings.hpp"
#include "output/folder.hpp"
#include "physics/near_field.hpp"
#include "sbx/run.hpp"
#include "stopwatch.hpp"
#include "team.hpp"

namespace wave {

/// Writes traces.npy and traces.sgy, as far as they are not there from `origin`. A stop ends it.
/// Only the root has that, a `folder` and a `near_field`. Collective.
template <class T>
void write_traces(const Team& team, sbx::Run& run, const OutputFolder* folder,
                  const Settings& settings, const std::string& origin, NearField* near_field,
                  const Stopwatch& since_start);

/// Writes a finished shot's traces.sgy again, from its traces.npy, if an earlier release gave it
/// wrong times. Only for the root.
void renew_gather(const std::filesystem::path& folder, const Settings& settings);

/// The item in which version 1 of the items held the traces. It is only loaded, into `run`.
template <class T>
sbx::Bytes traces_of_version_1(sbx::Run& run);

}  // namespace wave
