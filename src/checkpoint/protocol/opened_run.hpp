// What `OtherRuns` has learnt of one run's stores.
#pragma once

#include "checkpoint/protocol/other_runs.hpp"

namespace sbx::checkpoint {

struct OtherRuns::Opened {
  const Stores* stores = nullptr;
  Roster roster;
  Manifest manifest;       ///< The checkpoint at hand, which is at first the furthest.
  std::set<int> outdated;  ///< Machines that missed its last start, and may take copies.
  bool has_most_stores = false;
  bool has_later_claim = false;  ///< By a start that has left no roster.
  bool is_large_enough = false;  ///< Whether this job has nearly as many machines as the run.
  Cover cover = Cover::parent;   ///< Of the checkpoint at hand.
  Fallback fallback{};           ///< Likewise.
  std::vector<int> machines{};   ///< Those of this job that stand for the run's own.
  std::map<int, StoreAddress> addresses{};  ///< Of its stores, or where they would be made.
  std::map<int, Inventory> inventories{};
  std::map<PieceId, std::vector<int>> holders{};
  std::vector<PieceSet> sets{};  ///< With their present holders.

  std::uint64_t run() const { return roster.start.incarnation.run(); }
  bool is_at_rest() const { return roster.failed.count == 0 && !has_later_claim; }
  bool is_archived() const { return !roster.archived_in.empty(); }
  /// A job that sees less must not take the run's other machines for lost.
  bool is_in_full_view() const { return has_most_stores && is_large_enough; }
  bool has_manifest(int machine) const {
    return inventories.contains(machine) &&
           std::ranges::count(inventories.at(machine).manifests, manifest.id()) > 0;
  }
  std::vector<int> holders_of(const PieceId& piece) const {
    const auto found = holders.find(piece);
    return found == holders.end() ? std::vector<int>() : found->second;
  }
  void note_holders(PieceSet& set) const {
    for (int p = 0; p < std::ssize(set.pieces); ++p)
      set.pieces[p].holders = holders_of({set.id, p});
  }
  /// Whether any piece of the set that is left has holders that `fit`.
  bool has_piece(const SetId& set,
                 const std::function<bool(int, const std::vector<int>&)>& fit) const {
    for (auto at = holders.lower_bound({set, 0}); at != holders.end() && at->first.set == set;
         ++at) {
      if (fit(at->first.rank, at->second)) return true;
    }
    return false;
  }
  bool has_more_than(const SetId& set, int copies) const {
    return has_piece(set, [=](int, const auto& held) { return std::ssize(held) > copies; });
  }
};

template <class Record>
Task<std::optional<Record>> OtherRuns::fetch(const Stores& stores, std::string name) const {
  const request::GetRecord get{Place::other, std::move(name)};
  for (const auto& store : stores) {
    auto round = cluster_->calls().ask_all(std::vector(1, cluster_->keepers()[store.first]), get,
                                           cluster_->deadline_s());
    const auto replies = co_await round;
    throw_if_final(replies);
    if (auto record = unseal_if_whole<Record>(replies[0].value)) co_return record;
  }
  co_return std::nullopt;
}

}  // namespace sbx::checkpoint
