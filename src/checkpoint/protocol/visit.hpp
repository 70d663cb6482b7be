// A look into other output folders' stores, before this run has claimed any. It writes nothing in
// them, so a run that is using one is not disturbed. See journal/which-store-is-whose.md.
#pragma once

#include <deque>

#include "checkpoint/protocol/fence.hpp"
#include "checkpoint/protocol/lookup.hpp"

namespace sbx::checkpoint {

class Visit {
 public:
  explicit Visit(Cluster& cluster) : cluster_(&cluster) {}

  /// If this folder has neither a store nor a mark, goes on to the next run with its fingerprint,
  /// from the furthest down. After one that is not `readable` it tries that run's checkpoint
  /// before.
  Task<> next();
  /// Visits this folder's own newest checkpoint instead, if a job is at work in its stores.
  Task<> call_on_running_job();
  /// Ends that visit.
  void leave();
  /// The checkpoint that is being visited. It is empty if none is left.
  const std::optional<Manifest>& manifest() const { return manifest_; }
  /// How many starts its run has had.
  std::int64_t starts() const;
  /// Reads its state and its kept arrays, and sets `is_readable`.
  Task<> read();
  bool is_readable() const { return !is_unreadable_; }
  /// Whether its run has a further one that could not be read, or an earlier pass's result.
  bool has_more() const { return has_more_; }
  /// Loads one of its kept arrays into what the participants expect.
  Task<> load(PieceSet set) const;
  /// The start goes on from this checkpoint: in a branch, or else in its store. It sets
  /// `is_readable`.
  Task<> follow(bool branches);

 private:
  Task<std::vector<SetId>> seek() const;
  /// Sets `archived_`.
  Task<> look_in_archive();
  bool is_archived(const SetId& id) const;
  /// Whether the run has gone on elsewhere, so that the start finds it as on new machines.
  bool is_left_to_archive(const SetId& id, const Lookup& files) const;
  /// A job that runs there replaces its checkpoints. Any new ones are tried next.
  Task<> catch_up();
  Task<bool> can_read_all(bool with_state) const;
  bool is_of_present_run(const SetId& id) const { return id.incarnation.run() == run_; }

  Cluster* cluster_;
  bool has_sought_ = false;
  std::deque<SetId> untried_;
  std::set<SetId> known_;
  std::optional<Manifest> archived_;  ///< See `furthest_in_archive`.
  int catch_ups_ = 0;
  std::optional<std::uint64_t> run_;
  std::optional<Manifest> manifest_;
  StoresFound stores_;
  std::set<std::uint64_t> damaged_runs_;
  bool is_unreadable_ = false;
  bool has_more_ = false;
  bool has_waited_ = false;
};

}  // namespace sbx::checkpoint
