#pragma once

#include <filesystem>
#include <ios>
#include <vector>

#include "cli/json.hpp"

namespace sbx::cli {

inline constexpr std::streamoff kWholeLog = std::streamoff{1} << 60;

/// The whole events in about the last `bytes` of a store's log.
std::vector<Json> events_of(const std::filesystem::path& store, std::streamoff bytes);

}  // namespace sbx::cli
