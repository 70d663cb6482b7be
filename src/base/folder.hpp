#pragma once

#include <algorithm>
#include <array>
#include <filesystem>
#include <string>
#include <system_error>

namespace sbx::base {

/// Makes the names in `folder` survive a power loss. Throws `std::system_error`.
void sync_folder(const std::filesystem::path& folder);

/// `SBX_STORE`, as an absolute path. Empty if it is not set.
std::filesystem::path given_store();

/// Why `store` cannot be trusted, or nothing: a folder or link on the way to it lies where anyone
/// may write, such as /var/tmp, and is another user's. A group's will do, if `store` is ours.
std::string why_exposed(const std::filesystem::path& store);

/// Makes `folder` and those above it. If it lies in `store`, no other user can enter the new ones,
/// and it fails if `store` is exposed. Throws `std::system_error`.
void make_folders(const std::filesystem::path& folder,
                  const std::filesystem::path& store = given_store());

/// NFS gives ESTALE for what another host has removed, but also for all on a mount that is lost.
/// So it becomes ENOENT only where a folder above can be read, and lacks the name.
std::error_code settled(const std::error_code& error, const std::filesystem::path& path);

/// Whether the disk is full, has failed or is cut off, so that another machine may do.
inline bool is_disks_fault(std::error_code error) {
  constexpr std::array kFaults{ENOSPC, EDQUOT, EIO, ESTALE, ESHUTDOWN, ENOTCONN, ETIMEDOUT};
  return std::ranges::count(kFaults, error.value()) > 0;
}

}  // namespace sbx::base
