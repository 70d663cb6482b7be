// Machines hand a run on through files, so one that opens a file must see what another has closed.
// NFS promises that unless it is mounted with `nocto`.
#pragma once

#include <filesystem>
#include <span>
#include <string>

namespace sbx::checkpoint {

/// A complaint for the user if one of these absolute `places` is on such a mount, or would be once
/// it is made. Empty places are skipped. It reads no disk unless the machine has such a mount.
std::string why_mounts_are_unfit(std::span<const std::filesystem::path> places);

}  // namespace sbx::checkpoint
