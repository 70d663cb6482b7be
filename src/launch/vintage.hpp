#pragma once

#include <filesystem>

#include "launch/membership/knowledge.hpp"

namespace sbx::launch {

/// Of the newest piece of any run in the store, going by the files' names.
Vintage vintage_of(const std::filesystem::path& store);

}  // namespace sbx::launch
