#pragma once

#include <filesystem>

namespace sbx::cli {

/// Whether a machine's store has a checkpoint, of any run, that the run's archive lacks. It returns
/// within seconds, and says yes if a disk has not answered by then.
bool holds_unarchived(const std::filesystem::path& store);
/// The same by the store's rosters alone, which may be out of date. It touches no archive.
bool may_hold_unarchived(const std::filesystem::path& store);

}  // namespace sbx::cli
