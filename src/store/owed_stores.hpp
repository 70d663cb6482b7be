// With no `SBX_STORE`, each run's stores lie in its own folder, and nothing lists the runs. So one
// that finishes unarchived leaves a link beside its folder, for the stops of the shots around it.
#pragma once

#include <filesystem>
#include <set>

namespace sbx::checkpoint {

/// Makes or removes the link to `store`, if that can be done.
void note_owed(const std::filesystem::path& store, bool is_owed);
/// The stores with a link beside the folder of `store`: this machine's, or else those of all.
std::set<std::filesystem::path> owed_beside(const std::filesystem::path& store, bool of_all);

}  // namespace sbx::checkpoint
