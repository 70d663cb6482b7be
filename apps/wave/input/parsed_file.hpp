// Parsing takes some 35 times a list's size in memory, and half a second for 16,000 sources. So
// only the root parses the long lists, and hands the other ranks, or a restart, this form.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "input/settings.hpp"

namespace wave {

/// Parses a run file into `settings`, and returns the form.
std::string parse_whole(std::string_view text, const std::filesystem::path& path,
                        const std::vector<std::string>& overrides, Settings& settings);

/// The settings that `parse_whole` gave with `parsed`.
Settings settings_of(std::string_view parsed, const std::filesystem::path& path);

}  // namespace wave
