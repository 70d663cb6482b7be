#pragma once

#include <filesystem>

namespace sbx::base {

/// Makes the names in `folder` survive a power loss. Throws `std::system_error`.
void sync_folder(const std::filesystem::path& folder);

}  // namespace sbx::base
