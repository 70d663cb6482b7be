// An archive that a start finds empty: it may fill it from the run's last, and empties it if
// refused.
#pragma once

#include "store/store.hpp"

namespace sbx::checkpoint {

/// Gives an archive with no checkpoint those of a run in the archive `source`, or set aside there,
/// as links where it can. Only those count that lack no file and are of this problem. Returns
/// whether there were any.
bool copy_run(const Store& archive, const Path& source, std::uint64_t run,
              const std::string& fingerprint);
/// Deletes all that an archive has under the name of `owner`, unless another start has taken it.
void vacate(const Store& archive, const Incarnation& owner);

}  // namespace sbx::checkpoint
