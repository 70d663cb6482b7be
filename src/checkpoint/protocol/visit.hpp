// A look at the checkpoint of a job that is running in this folder, before this start's claim would
// end that job. It writes nothing. See journal/which-store-is-whose.md.
#pragma once

#include "checkpoint/protocol/fence.hpp"

namespace sbx::checkpoint {

class Visit {
 public:
  explicit Visit(Cluster& cluster) : cluster_(&cluster) {}

  /// Visits the folder's newest checkpoint, if a job is at work in its stores.
  Task<> begin();
  void leave();
  /// The checkpoint that is being visited, if any.
  const std::optional<Manifest>& manifest() const { return manifest_; }
  /// How many starts its run has had.
  std::int64_t starts() const;
  /// Loads one of its kept arrays into what the participants expect.
  Task<> load(PieceSet set) const;

 private:
  Task<bool> can_read_kept_arrays() const;

  Cluster* cluster_;
  std::optional<Manifest> manifest_;
  StoresFound stores_;
};

}  // namespace sbx::checkpoint
