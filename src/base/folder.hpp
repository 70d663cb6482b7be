#pragma once

#include <filesystem>
#include <system_error>

namespace sbx::base {

/// Makes the names in `folder` survive a power loss. Throws `std::system_error`.
void sync_folder(const std::filesystem::path& folder);

/// Whether the disk is full or has failed, so that another machine may do.
inline bool is_disks_fault(std::error_code error) {
  return error.value() == ENOSPC || error.value() == EDQUOT || error.value() == EIO;
}

}  // namespace sbx::base
