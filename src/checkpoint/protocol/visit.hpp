// A look into another output folder's store, before this run has claimed any. It writes nothing, so
// a run that is using that store is not disturbed. See journal/which-store-is-whose.md.
#pragma once

#include "checkpoint/protocol/cluster.hpp"

namespace sbx::checkpoint {

class Visit {
 public:
  explicit Visit(Cluster& cluster) : cluster_(&cluster) {}

  /// If this folder has neither a store nor a mark, enters the furthest run with its fingerprint.
  Task<> begin();
  /// That run's newest checkpoint, until `end`. It is empty if there is no visit.
  const std::optional<Manifest>& manifest() const { return manifest_; }
  /// How many starts that run has had.
  std::int64_t starts() const;
  /// Loads one of its kept arrays into what the participants expect.
  Task<> load(PieceSet set) const;
  /// If it `follows`, the store is this folder's too from now on.
  Task<> end(bool follows);

 private:
  Task<std::optional<SetId>> seek() const;
  Task<> enter(std::optional<std::uint64_t> run) const;

  Cluster* cluster_;
  std::optional<Manifest> manifest_;
  std::vector<Reply<Inventory>> stores_;
};

}  // namespace sbx::checkpoint
