// The part of `Coordinator` that looks after what is already stored.
#include <bit>

#include "checkpoint/protocol/coordinator.hpp"
#include "checkpoint/protocol/fence.hpp"

namespace sbx::checkpoint {
namespace {

constexpr double kLookEvery_s = 0.005;

}  // namespace

Task<> Coordinator::begin_upkeep() {
  if (std::exchange(has_begun_upkeep_, true)) co_return;
  mend_behind();
  if (spreads_restored_) co_await spread_state();
  if (anchors_restored_) co_await tend_anchor();
  is_anchor_mended_ = false;  // Its kept arrays may still lack copies.
}

void Coordinator::tend_other_runs() {
  other_runs_.list_again();
  other_runs_.mend_archives_too();
  other_runs_.maintain_behind();
}

std::vector<SetId> Coordinator::lasting_sets() const {
  std::set sets = kept_parts_;
  for (const KeptSet& set : kept_) sets.insert(set.id);
  for (const auto* manifest : {&newest_, &parent_, &anchor_, &result_}) {
    if (!*manifest) continue;
    Retention listed;
    retain(listed, **manifest);
    // The state comes first. A result's is the only one that no save replaces.
    sets.insert(listed.pieces.begin() + (manifest == &result_ ? 0 : 1), listed.pieces.end());
  }
  return {sets.begin(), sets.end()};
}

Task<> Coordinator::resume_upkeep() {
  other_runs_.hold_extra_copies(false);
  if (!has_tidied_rescued_) co_await tidy_rescued();
  co_await follow_damage();
  mend_behind();
}

void Coordinator::mend_behind() {
  if (!other_runs_.holds_extra_copies())
    replicas_.mend_behind(lasting_sets(), [this] { return other_runs_.is_copying_last_copies(); });
  other_runs_.maintain_behind();
}

Task<bool> Coordinator::follow_damage() {
  const std::optional<std::int64_t> known = std::exchange(bad_copies_, cluster_.bad_copies());
  // What a reading finds is no reason for another.
  const bool begins = roster_.has_met_damage ? !known : cluster_.bad_copies() > known.value_or(0);
  if (begins) replicas_.reread_behind(kept_parts_);
  const bool is_left = replicas_.has_unread(kept_parts_);
  if (std::exchange(roster_.has_met_damage, is_left) != is_left && !ended_archived_)
    co_await rewrite_roster(cluster_, roster_);
  co_return begins&& is_left;
}

Task<> Coordinator::complete_own_copies(std::function<bool()> gives_up) {
  co_await begin_upkeep();
  co_await follow_damage();
  for (bool has_more = true; has_more;) {
    replicas_.mend_behind(lasting_sets(), [] { return false; });
    while (gives_up && !replicas_.mended().done() && !gives_up())
      co_await cluster_.scheduler().sleep(kLookEvery_s);
    const bool is_cut_short = gives_up && !replicas_.mended().done();
    if (is_cut_short) co_await replicas_.rest();
    co_await replicas_.mended();
    // The waves may have met damage.
    auto rest = replicas_.mend(lasting_sets(), is_cut_short ? 0 : INT64_MAX);
    co_await rest;
    const bool has_met_damage = co_await follow_damage();
    has_more = has_met_damage && !is_cut_short;
  }
  // Extra copies that have filled the disks must give way to a record, which the next start needs.
  if (replicas_.has_made_copies() && !ended_archived_) co_await rewrite_roster(cluster_, roster_);
}

Task<bool> Coordinator::complete_other_runs(double most_s, std::function<bool()> gives_up) {
  other_runs_.hold_extra_copies(false);
  other_runs_.maintain_behind();
  const double deadline_s = cluster_.world().now_s() + most_s;
  bool has_made_room = false;
  // On full disks only required copies are made, and this job's saves may have taken them away.
  while ((cluster_.world().now_s() < deadline_s || cluster_.withholds_extras()) &&
         !(gives_up && gives_up())) {
    if (other_runs_.is_at_work()) {
      co_await cluster_.scheduler().sleep(kLookEvery_s);
    } else if (other_runs_.lacks_room() && !std::exchange(has_made_room, true)) {
      co_await make_room_for_other_runs();
    } else {
      break;
    }
  }
  co_await other_runs_.rest();
  co_return !other_runs_.has_unmaintained();
}

Task<> Coordinator::rest() {
  auto others = other_runs_.rest();
  co_await replicas_.rest();
  co_await others;
}

Task<> Coordinator::note_loss() {
  if (!std::exchange(roster_.has_met_loss, true) && !ended_archived_)
    co_await rewrite_roster(cluster_, roster_);
}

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

Task<> Coordinator::doubt_other_runs() {
  const bool has_lost_copy = replicas_.take_news_of_loss();
  std::vector<int> failed;
  if (!doubted_disks_.empty()) {
    // One that is only slow or full still has its copies.
    auto call = cluster_.find_failed(std::exchange(doubted_disks_, {}), Haste::patient);
    failed = co_await call;
  }
  if (!failed.empty() || has_lost_copy) other_runs_.list_again();
  // Each try may cost the next save the time to undo it, so they grow rarer.
  if (other_runs_.lacks_room() && std::has_single_bit(++looks_without_room_))
    co_await make_room_for_other_runs();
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
  const std::int64_t most_bytes =
      newest_ ? bytes_worth_a_wait(cluster_, *newest_) : kLeastBytesWorthAWait;
  auto work = replicas_.mend(sets, most_bytes);
  co_await work;
  if (replicas_.has_news_of_loss()) {
    auto read = replicas_.reread(sets);
    co_await read;
    auto again = replicas_.mend(sets, most_bytes);
    co_await again;
  }
  note_failed_disks();
  co_await doubt_other_runs();
  co_await follow_damage();
  other_runs_.hold_extra_copies(false);
  mend_behind();
  replicas_.scrub(std::move(sets));
}

}  // namespace sbx::checkpoint
