#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "input/settings.hpp"
#include "team.hpp"

namespace wave {

/// The same settings on every rank. A restart by one of sbx's launchers gets those that the job
/// began with, whatever has become of the file. Collective.
Settings load_settings(const Team& team, const std::filesystem::path& run_file,
                       const std::filesystem::path& out, const std::vector<std::string>& overrides);

}  // namespace wave
