// The part of `Replicas` that makes the copies which no start or save waits for.
#include <algorithm>

#include "checkpoint/protocol/replicas.hpp"

namespace sbx::checkpoint {
namespace {

/// Bounds rank 0's work on a wave.
constexpr std::size_t kSetsInAWave = 32;
constexpr double kLookEvery_s = 0.1;

}  // namespace

std::int64_t Replicas::backlog_of(const std::vector<SetId>& ids) const {
  std::int64_t bytes = 0;
  for (const SetId& id : ids) {
    const auto entry = entries_.find(id);
    if (entry != entries_.end() && is_short(entry->second)) bytes += entry->second.backlog;
  }
  return bytes;
}

void Replicas::reread_behind(const std::set<SetId>& ids) {
  for (const SetId& id : ids) {
    if (!entries_.contains(id)) continue;
    Held held = recall(id);
    for (int p = 0; p < std::ssize(held.set.pieces); ++p) {
      if (!held.lost.contains(p)) held.unread.insert(held.unread.end(), p);
    }
    remember(held);
  }
}

bool Replicas::has_unread(const std::set<SetId>& ids) const {
  return std::ranges::any_of(ids, [this](const SetId& id) {
    const auto entry = entries_.find(id);
    return entry != entries_.end() && !entry->second.held.unread.empty();
  });
}

double Replicas::expected_mending_s() const {
  return behind_.done() || bytes_s_ == 0 ? 0 : static_cast<double>(backlog_) / bytes_s_;
}

void Replicas::mend_behind(std::vector<SetId> ids, std::function<bool()> must_wait) {
  behind_ids_ = std::move(ids);
  if (behind_.done()) behind_ = mend_in_waves(std::move(must_wait));
}

Task<> Replicas::end_waves() {
  ends_waves_ = true;
  co_await behind_;
  ends_waves_ = false;
}

std::vector<SetId> Replicas::choose_sets(const std::set<SetId>& spent) const {
  std::vector<SetId> ids;
  for (const SetId& id : behind_ids_) {
    const auto entry = entries_.find(id);
    if (entry != entries_.end() && !spent.contains(id) && is_short(entry->second))
      ids.push_back(id);
  }
  std::ranges::stable_sort(ids, {}, [this](const SetId& id) {
    const Entry& entry = entries_.at(id);
    return std::tuple(entry.fewest, entry.exposed.empty(), entry.backlog);
  });
  ids.resize(std::min(ids.size(), kSetsInAWave));
  return ids;
}

Task<> Replicas::mend_in_waves(std::function<bool()> must_wait) {
  const Fallback none;
  Waves waves(*cluster_, Place::machine, cluster_->placement(), none, {});
  std::set<SetId> spent;
  std::int64_t copies = 0;
  std::int64_t step = 0;
  try {
    while (!ends_waves_) {
      const std::vector<SetId> ids = choose_sets(spent);
      if (ids.empty()) break;
      if (must_wait()) {
        co_await cluster_->scheduler().sleep(kLookEvery_s);
        continue;
      }
      backlog_ = backlog_of(behind_ids_);
      step = std::max(step, std::ranges::max(ids).step);
      copies += co_await mend_wave(ids, waves, spent);
      has_made_copies_ |= copies > 0;
      bytes_s_ = waves.bytes_s();
    }
    Event event("copies_mended", step);
    if (copies > 0) co_await cluster_->log(event.with("pieces", copies));
  } catch (const Error&) {
    // A silent rank or a successor, which the next save meets too. It begins the waves again.
  }
}

Task<std::int64_t> Replicas::mend_wave(std::vector<SetId> ids, Waves& waves,
                                       std::set<SetId>& spent) {
  std::vector<Held> sets;
  std::map<SetId, std::int64_t> versions;
  for (const SetId& id : ids) {
    sets.push_back(recall(id));
    versions[id] = entries_.at(id).version;
  }
  waves.avoid(unfit_);
  std::vector<Need> needs = find_needs(sets);
  std::erase_if(needs, [&](const Need& need) {
    const Held& held = sets[index_in(sets, need)];
    // A save looks after the doubted and the lost.
    return held.doubted.contains(need.rank) || held.lost.contains(need.rank) ||
           !(held.unread.contains(need.rank) || waves.can_add_to(need));
  });
  for (const Held& held : sets) {
    if (std::ranges::count(needs, &held.set, &Need::set) > 0) continue;
    spent.insert(held.set.id);
    entries_.at(held.set.id).held.is_behind = false;
  }
  std::vector<Need> wave = waves.take(needs);
  const std::vector<Need> unreadable = co_await find_sources(wave);
  std::int64_t copies = 0;
  for (const Need& need : wave) copies -= std::ssize(need.holders());
  co_await waves.copy(wave);
  for (const Need& need : wave) copies += std::ssize(need.holders());

  for (Held& held : sets) {
    // If a save has dropped or repaired the set meanwhile, it knows better.
    const auto entry = entries_.find(held.set.id);
    if (entry == entries_.end() || entry->second.version != versions[held.set.id] ||
        in_repair_.contains(held.set.id)) {
      continue;
    }
    Held now = recall(held.set.id);
    bool has_changed = false;
    for (const Need& need : wave) {
      if (need.set != &held.set) continue;
      has_changed = true;
      now.unread.erase(need.rank);
      if (!need.damaged.empty()) met_damage_ = has_lost_copy_ = true;
      now.set.pieces[need.rank].holders = need.holders();
      // Its sources have failed since they were read.
      if (waves.can_add_to(need)) now.doubted.insert(need.rank);
    }
    for (const Need& need : unreadable) {
      if (need.set != &held.set) continue;
      has_changed = true;
      now.doubted.insert(need.rank);
    }
    if (has_changed) remember(now);
  }
  for (const SetId& id : ids) {
    if (in_repair_.contains(id)) spent.insert(id);
  }
  co_return copies;
}

}  // namespace sbx::checkpoint
