#include "checkpoint/protocol/visit.hpp"

#include <algorithm>

#include "checkpoint/protocol/lookup.hpp"

namespace sbx::checkpoint {

Task<> Visit::begin() {
  const request::AskOccupied ask;
  auto round = cluster_->calls().ask_all(cluster_->keepers(), ask, cluster_->deadline_s());
  const auto replies = co_await round;
  throw_if_final(replies);
  if (std::ranges::none_of(replies, [](const auto& reply) { return reply.value; })) co_return;
  stores_ = co_await inspect_stores(*cluster_, false);
  const std::set<SetId> saved = stores_.held_by_most();
  if (saved.empty()) co_return;
  Lookup files(*cluster_, stores_);
  manifest_ = co_await files.fetch(best_first(saved).front());
  if (!manifest_) co_return;
  if (const bool is_whole = co_await can_read_kept_arrays(); !is_whole) manifest_.reset();
}

void Visit::leave() {
  manifest_.reset();
  stores_ = {};
}

std::int64_t Visit::starts() const {
  std::int64_t most = 0;
  for (const auto& store : stores_.machines) {
    if (store && store->start) most = std::max(most, store->start->restarts + 1);
  }
  return most;
}

Task<bool> Visit::can_read_kept_arrays() const {
  const Lookup files(*cluster_, stores_);
  std::vector<std::pair<int, StoredFile>> copies;
  std::set<std::string> unread;
  for (const PieceSet& set : std::span(manifest_.value().sets).subspan(1)) {
    for (int rank = 0; !set.is_of_series() && rank < std::ssize(set.pieces); ++rank) {
      const StoredFile file = file_of(set, rank);
      unread.insert(file.name);
      for (const int machine : files.machines_with({set.id, rank}))
        copies.emplace_back(cluster_->placement().handler(rank, machine), file);
    }
  }
  auto reading = cluster_->verify(copies, Place::machine, Reading::cached);
  const Failures failures = co_await reading;
  for (std::size_t i = 0; i < copies.size(); ++i) {
    if (!failures[i]) unread.erase(copies[i].second.name);
  }
  co_return unread.empty();
}

Task<> Visit::load(PieceSet set) const {
  const Lookup files(*cluster_, stores_);
  for (const Need& need : needs_of(set)) need.holders() = files.machines_with({set.id, need.rank});
  co_await cluster_->load(set);
}

}  // namespace sbx::checkpoint
