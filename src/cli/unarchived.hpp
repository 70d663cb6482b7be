#pragma once

#include <filesystem>

namespace sbx::cli {

/// Whether a machine's store has a checkpoint, of any run, that the run's archive lacks. It returns
/// within seconds, and says yes if a disk has not answered by then.
bool holds_unarchived(const std::filesystem::path& store);

}  // namespace sbx::cli
