#pragma once

#include <filesystem>

#include "input/run_file.hpp"
#include "stopwatch.hpp"
#include "team.hpp"

namespace wave {

/// Runs the simulation to its end, from the newest checkpoint if there is one, and writes its
/// outputs. Collective. A failure while others may still be stepping goes to `Team::fail`.
void run_job(const Team& team, const RunFile& file, const std::filesystem::path& out,
             const Stopwatch& since_start);

}  // namespace wave
