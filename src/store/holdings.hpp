// Which checkpoint comes first. A restart, the operator's tools and the readers all ask here.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "store/store.hpp"

namespace sbx::checkpoint {

/// What several stores hold between them.
struct Holdings {
  std::vector<std::optional<Inventory>> machines;  ///< Nothing where the disk failed.
  std::optional<Inventory> archive;
  std::vector<Inventory> outs;  ///< Output folders, which have a mark and nothing else.

  std::vector<const Inventory*> inventories() const;
  /// The checkpoints that a manifest or a mark tells of, in the order to try them.
  std::vector<SetId> candidates() const;
  /// Those of one run that the machines hold, the best first.
  std::vector<SetId> checkpoints_of(std::uint64_t run) const;
  /// This job's own checkpoints. Any other may be a trial's, from the archive or an added machine.
  std::set<SetId> held_by_most() const;
  /// The job's own checkpoints, best first, if `id` is of another run that no output folder
  /// vouches for. A trial may have gone further than the real run, and only the operator knows.
  std::vector<SetId> displaced_by(const SetId& id) const;
};

/// The furthest first, and of those the newest. A later start may be of a shorter branch, or of
/// another run. Steps that were given up count, so a second pass is further than the first.
std::vector<SetId> best_first(const std::set<SetId>& checkpoints);

}  // namespace sbx::checkpoint
