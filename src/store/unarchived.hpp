// Whether a machine's disk may be wiped. Both calls return within seconds, even if a disk hangs.
#pragma once

#include <filesystem>
#include <string>

namespace sbx::checkpoint {

/// Names a run whose furthest checkpoint in a machine's `store` is not in that run's archive, or a
/// disk that has not answered. Empty if there is neither.
std::string find_unarchived(const std::filesystem::path& store);
/// The same by the store's rosters alone, which may be out of date. It touches no archive.
bool may_hold_unarchived(const std::filesystem::path& store);

}  // namespace sbx::checkpoint
