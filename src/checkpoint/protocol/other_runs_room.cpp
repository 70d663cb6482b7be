// The part of `OtherRuns` that shares out the room on full disks. The least copies of every piece
// come before any extra one, and only this run's saves come before them.
#include <fmt/format.h>

#include <algorithm>

#include "checkpoint/protocol/opened_run.hpp"

namespace sbx::checkpoint {

void OtherRuns::note_lack_of_room(const std::vector<Need>& needs, const Placement& ring) {
  const auto is_short = [&](const Need& need) {
    return need.lacks_least() && !need.holders().empty() &&
           need.holders().size() < ring.ring().size();
  };
  if (cluster_->full_disks_met() == full_disks_met_ || std::ranges::none_of(needs, is_short))
    return;
  at_hand_->lacks_room = true;
  cluster_->withhold_extras();
}

void OtherRuns::retry_for_room() {
  std::ranges::move(std::exchange(without_room_, {}), std::back_inserter(unmaintained_));
  sets_to_undo_ = 1;
}

Task<bool> OtherRuns::shed_next() {
  const Lock::Hold hold = co_await lock_.take(cluster_->scheduler());
  co_return co_await shed_extras();
}

Task<bool> OtherRuns::shed_extras() {
  if (!unshed_) unshed_ = co_await list();
  while (!unshed_->empty()) {
    const Stores stores = std::move(unshed_->back());
    unshed_->pop_back();
    if (const bool has_shed = co_await shed(stores, std::nullopt); !has_shed) continue;
    cluster_->world().say(fmt::format(
        "the disks are full, so the run of {} gives up its extra copies", folder_of(stores)));
    co_return true;
  }
  co_return false;
}

Task<bool> OtherRuns::undo_repairs() {
  if (repaired_.empty()) co_return false;
  const Lock::Hold hold = co_await lock_.take(cluster_->scheduler());
  const std::vector<Stores> runs = co_await list();
  for (const Stores& stores : runs) {
    const std::uint64_t run = run_of(stores);
    if (!repaired_.contains(run)) continue;
    if (const bool has_shed = co_await shed(stores, sets_to_undo_); !has_shed) continue;
    sets_to_undo_ = std::min(2 * sets_to_undo_, SIZE_MAX / 2);
    // Its repair must not take the room back before the save has it.
    const auto is_it = [&](const Unmaintained& each) { return run_of(each.stores) == run; };
    std::erase_if(unmaintained_, is_it);
    if (std::ranges::any_of(without_room_, is_it)) co_return true;
    without_room_.push_back({.stores = stores, .is_begun = true});
    cluster_->world().say(
        fmt::format("the disks are full, so the run of {} gives up copies that were just made, and "
                    "LACKS them again",
                    folder_of(stores)));
    co_return true;
  }
  co_return false;
}

Task<bool> OtherRuns::shed(const Stores& stores, std::optional<std::size_t> sets_to_undo) const {
  std::size_t sets = 0;
  try {
    std::optional<Opened> other = co_await open(stores);
    if (!other || !(other->is_in_full_view() || sets_to_undo)) co_return false;
    if (const bool is_idle = co_await lies_idle(*other); !is_idle) co_return false;
    const std::function has_extra = [&](const Manifest::Part& part) {
      const int least = other->manifest.least_copies_of(*part.series);
      return sets_to_undo || other->has_more_than(part.set, least);
    };
    co_await find_sets(*other, has_extra);
    for (PieceSet& set : other->sets) {
      if (sets == sets_to_undo) break;
      const int least = other->manifest.least_copies_of(set);
      std::vector<Need> needs = needs_of(set, {least, least});
      for (Need& need : sets_to_undo ? needs : std::span<Need>()) {
        const auto& before = repaired_.at(other->run());
        const auto held = before.find({set.id, need.rank});
        if (held == before.end() || held->second.empty()) continue;
        const int copies = std::min<int>(least, std::ssize(held->second));
        need.quota = {copies, copies};
      }
      auto work = cluster_->shed_copies(std::move(needs), Place::other);
      if (const bool had_extra = co_await work; had_extra) ++sets;
    }
  } catch (const Error& error) {
    cluster_->world().say(
        fmt::format("the run of {} keeps its extra copies: {}", folder_of(stores), error.what()));
  }
  co_return sets > 0;
}

}  // namespace sbx::checkpoint
