// With no SBX_STORE each machine's store lies in the output folder, under the machine's name. If
// that folder is shared, a job on other machines goes on in the stores of those that have left.
// See journal/bugs/shared_out_on_other_hosts.md.
#pragma once

#include <string>
#include <vector>

#include "store/store.hpp"

namespace sbx::checkpoint {

inline constexpr const char* kStorePrefix = "store-";

/// The name of a machine's own store in the output folder.
std::string store_name(std::string machine);

/// For each of the job's stores in `folder`, an absent machine's to use in its place, or nothing.
/// The job gets those that were claimed last, so it meets any job that is still running there.
/// Where no choice of stores has the whole checkpoint, those that are offered get links to the
/// rest.
std::vector<std::string> reassign_stores(FileSystem& files, const Path& folder,
                                         const std::vector<std::string>& own);

/// Whether a machine is to take the store that it was offered. It may see other files there than
/// the first rank did, since the folder need not be shared.
bool supersedes(FileSystem& files, const Path& offered, const Path& own);

}  // namespace sbx::checkpoint
