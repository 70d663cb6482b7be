#pragma once

#include <cstdint>
#include <filesystem>
#include <ios>
#include <vector>

#include "cli/json.hpp"

namespace sbx::cli {

inline constexpr std::streamoff kWholeLog = std::streamoff{1} << 60;

/// The whole events in about the last `bytes` of a store's log.
std::vector<Json> events_of(const std::filesystem::path& store, std::streamoff bytes);

/// 0 if the event has no such whole number.
std::int64_t count_of(const Json& event, const char* key);

}  // namespace sbx::cli
