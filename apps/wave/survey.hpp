// Many shots in one model. Each is a run of its own, in a folder of its own.
#pragma once

#include <filesystem>
#include <functional>

#include "input/acquisition.hpp"
#include "setup.hpp"
#include "stopwatch.hpp"
#include "team.hpp"

namespace wave {

/// Takes a run to its end, and writes its results in a folder.
using Shoot = std::function<void(const Settings&, const std::filesystem::path&, const Stopwatch&)>;

/// Takes the shots whose results are not in `out`, and then writes survey.json. Collective.
void run_survey(const Team& team, const Acquisition& acquisition, const Setup& setup,
                const std::filesystem::path& out, const Shoot& shoot);

}  // namespace wave
