// The file by which a user says that an archive has gone elsewhere, say to tape. It is a word for
// what was archived before it was made, and for nothing that is archived there later.
#pragma once

#include "store/store.hpp"

namespace sbx::checkpoint {

inline constexpr const char* kMovedName = "moved";

/// Whether the user has given that word since this `Incarnation::run` was last archived there.
bool is_marked_as_moved(const Store& archive, std::uint64_t run);
/// For an archive that has just got a checkpoint of the run. The word stays good for other runs.
void outdate_marker(const Store& archive, std::uint64_t run);

}  // namespace sbx::checkpoint
