// With no `SBX_STORE`, each run's stores lie in its own folder, and nothing lists the runs. So one
// has a link beside its folder until its result is archived, for the stops of the shots around it.
#pragma once

#include <cstdint>
#include <filesystem>
#include <set>

namespace sbx::checkpoint {

inline constexpr const char* kOwedFolder = ".sbx-unarchived";

enum class Debt : std::uint8_t { none, of_open_run, of_result };

/// Makes or removes the link to `store`, if that can be done.
void note_owed(const std::filesystem::path& store, Debt debt);
/// The stores with a link beside the folder of `store`: this machine's, or else those of all. An
/// open run counts only on its own machine, since no other can tell whether it was killed.
std::set<std::filesystem::path> owed_beside(const std::filesystem::path& store, bool of_all);

}  // namespace sbx::checkpoint
