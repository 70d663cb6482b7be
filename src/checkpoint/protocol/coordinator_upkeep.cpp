// The part of `Coordinator` that looks after what is already stored.
#include <bit>

#include "checkpoint/protocol/coordinator.hpp"

namespace sbx::checkpoint {

Task<> Coordinator::require_own_folder() {
  const request::Inspect inspect{cluster_.settings().has_out ? Place::out : Place::machine};
  auto round = cluster_.calls().ask_all(std::vector(1, 0), inspect, cluster_.deadline_s());
  const auto replies = co_await round;
  throw_if_final(replies);
  if (replies.front().value.owner > incarnation()) throw Error(Exit::fenced, kTakenOver);
}

// A disk that is slow now and then may die later, so each is looked into at ever longer intervals.
void Coordinator::note_failed_disks() {
  if (!cluster_.settings().shares_stores || other_runs_.are_none()) return;
  for (const int machine : cluster_.suspects()) {
    if (std::has_single_bit(++failures_of_disks_[machine])) doubted_disks_.push_back(machine);
  }
}

Task<> Coordinator::mend_other_runs() {
  const bool has_lost_copy = replicas_.take_news_of_loss();
  std::vector<int> failed;
  if (!doubted_disks_.empty()) {
    // One that is only slow or full still has its copies.
    auto call = cluster_.find_failed(std::exchange(doubted_disks_, {}), Haste::patient);
    failed = co_await call;
  }
  if (failed.empty() && !has_lost_copy) co_return;
  other_runs_.list_again();
  while (other_runs_.has_unmaintained()) co_await other_runs_.maintain_next();
}

Task<> Coordinator::tidy_rescued() {
  has_tidied_rescued_ = true;
  // A start takes them in only for its furthest checkpoint, so the earlier result may lack them.
  std::set<SetId> spared;
  for (const PieceSet& set : result_ ? result_->sets : std::span<const PieceSet>()) {
    if (std::ranges::any_of(set.pieces, [](const auto& piece) { return piece.holders.empty(); }))
      spared.insert(set.id);
  }
  co_await other_runs_.tidy_rescued(std::move(spared));
}

Task<> Coordinator::scrub_kept() {
  std::vector<SetId> sets(kept_parts_.begin(), kept_parts_.end());
  for (const KeptSet& set : kept_) sets.push_back(set.id);
  auto work = replicas_.mend(sets);
  co_await work;
  if (replicas_.has_news_of_loss()) {
    auto read = replicas_.reread(sets);
    co_await read;
    auto rest = replicas_.mend(sets);
    co_await rest;
  }
  note_failed_disks();
  co_await mend_other_runs();
  replicas_.scrub(std::move(sets));
}

}  // namespace sbx::checkpoint
