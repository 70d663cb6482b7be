#include "checkpoint/protocol/replicas.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace sbx::checkpoint {
namespace {

/// Sets whose copies are read, or made, side by side.
constexpr std::size_t kSetsAtOnce = 16;
/// Reading a small file costs a disk as much as this many bytes do.
constexpr double kLeastCost = 128 << 10;
/// What a scrub may read of each copy on each rank, however little was written.
constexpr double kLeastBudget = 8 * kLeastCost;
/// Damage seldom comes alone, so each turn that follows some reads this many times more, up to a
/// cap.
constexpr double kGrowth = 4;
constexpr double kMostGrowth = 64;
/// A slow disk that holds more is waited for, since that is cheaper than copying what it holds.
constexpr std::int64_t kBytesWorthAWait = std::int64_t{256} << 20;

template <class T>
std::span<const T> batch_at(const std::vector<T>& all, std::size_t first) {
  return std::span(all).subspan(first, std::min(kSetsAtOnce, all.size() - first));
}

Buffer sealed_list(const PieceSet& set) { return seal_readable(PartList::of(set)); }

}  // namespace

void Replicas::Held::doubt_all() {
  for (int p = 0; p < std::ssize(set.pieces); ++p) doubted.insert(doubted.end(), p);
}

Task<ListHolders> Replicas::put_list(const PieceSet& set) {
  auto put = cluster_->put_on_majority(list_name(set.id), sealed_list(set));
  const std::vector<std::string> names = co_await put;
  const std::set holders(names.begin(), names.end());
  ListHolders lists;
  for (const std::string& name : cluster_->names()) lists.push_back(holders.contains(name));
  co_return lists;
}

void Replicas::add(const Held& held) {
  remember(held);
  added_cost_ += entries_[held.set.id].cost;
  for (const PieceEntry& piece : held.set.pieces) {
    for (const int machine : piece.holders) unfit_.erase(machine);
  }
}

void Replicas::inherit(const PieceSet& set, Quota quota, bool is_unread) {
  Held held{.set = set, .quota = quota, .is_behind = true};
  if (!is_unread) return add(held);
  for (int p = 0; p < std::ssize(set.pieces); ++p) held.unread.insert(held.unread.end(), p);
  remember(held);
}

Task<> Replicas::adopt(std::vector<Held> sets) {
  auto work = repair(std::move(sets), Scope::least);
  if (const auto failure = co_await work) throw Error(*failure);
}

void Replicas::remember(const Held& held) {
  Entry& entry = entries_[held.set.id];
  entry.held = {{},        held.quota,  held.lists,  held.doubted,
                held.lost, held.unread, held.donors, held.is_behind};
  ++entry.version;
  entry.set = to_bytes(held.set);
  entry.has_list = held.set.is_of_series();
  entry.held.quota = entry.has_list ? cluster_->affordable_for_frames(held.quota)
                                    : cluster_->affordable(held.quota);
  entry.bytes = stored_bytes(held.set);
  entry.cost = std::max(kLeastCost * static_cast<double>(held.set.pieces.size()),
                        static_cast<double>(entry.bytes)) /
               cluster_->placement().rank_count();
  entry.fewest = held.quota.wanted;
  entry.most = 0;
  entry.exposed.clear();
  entry.backlog = 0;
  for (int p = 0; p < std::ssize(held.set.pieces); ++p) {
    if (held.lost.contains(p)) continue;
    const std::vector<int>& holders = held.set.pieces[p].holders;
    entry.fewest = std::min(entry.fewest, static_cast<int>(holders.size()));
    entry.most = std::max(entry.most, static_cast<int>(holders.size()));
    const bool is_exposed = held.quota.wanted > 1 && cluster_->placement().is_exposed(holders, {});
    if (is_exposed) entry.exposed = holders;
    const std::int64_t lacking = entry.held.quota.wanted - std::ssize(holders);
    entry.backlog += cost_of_copy(held.set.pieces[p]) *
                     std::max<std::int64_t>(lacking, is_exposed || held.unread.contains(p) ? 1 : 0);
    holding_.insert(holders.begin(), holders.end());
  }
  for (int m = 0; m < std::ssize(held.lists); ++m) {
    if (held.lists[m]) holding_.insert(m);
  }
}

Replicas::Held Replicas::recall(const SetId& id) const {
  Held held = entries_.at(id).held;
  held.set = find(id);
  return held;
}

void Replicas::set_quota(const SetId& id, Quota quota) {
  const auto entry = entries_.find(id);
  quota = cluster_->affordable_for_frames(quota);
  if (entry == entries_.end() || entry->second.held.quota == quota) return;
  entry->second.held.quota = quota;
  entry->second.held.is_behind = true;
  remember(recall(id));
}

void Replicas::forget_all_but(const std::vector<SetId>& ids) {
  const std::set retained(ids.begin(), ids.end());
  std::erase_if(entries_, [&](const auto& entry) { return !retained.contains(entry.first); });
}

bool Replicas::is_whole(const SetId& id) const {
  const auto entry = entries_.find(id);
  return entry != entries_.end() && entry->second.held.lost.empty();
}

bool Replicas::lacks_extra(const SetId& id) const {
  const auto entry = entries_.find(id);
  if (entry == entries_.end()) return false;
  const int wanted = entry->second.held.quota.wanted;
  return entry->second.fewest < wanted && std::ssize(cluster_->names()) >= wanted &&
         !entry->second.held.is_behind;
}

std::int64_t Replicas::bytes_of(const SetId& id) const {
  const auto entry = entries_.find(id);
  return entry == entries_.end() ? 0 : entry->second.bytes;
}

PieceSet Replicas::find(const SetId& id) const {
  return from_bytes<PieceSet>(entries_.at(id).set, "set");
}

Task<bool> Replicas::load(SetId id) {
  if (!entries_.contains(id)) co_return false;
  std::vector<Held> sets(1, recall(id));
  std::exception_ptr failure;
  try {
    if (const bool met_damage = co_await cluster_->load(sets[0].set); !met_damage) co_return true;
  } catch (const Error& error) {
    if (error.exit() != Exit::halted) throw;
    failure = std::current_exception();
  }
  sets[0].doubt_all();
  // Copies that cannot be made now are left to the next save.
  auto work = repair(std::move(sets), Scope::least);
  co_await work;
  if (failure && is_whole(id)) std::rethrow_exception(failure);
  co_return !failure;
}

bool Replicas::lacks_majority(const ListHolders& lists) const {
  return 2 * std::ranges::count(lists, true) <= std::ssize(cluster_->names());
}

bool Replicas::is_urgent(const Entry& entry) const {
  const Held& held = entry.held;
  // A run goes on without lost frames, so only the scrub looks for those again.
  if (entry.has_list ? lacks_majority(held.lists) : !held.lost.empty()) return true;
  return !held.doubted.empty() ||
         cluster_->placement().is_in_one_rack(entry.exposed, cluster_->suspects()) ||
         entry.fewest < held.quota.due(static_cast<int>(cluster_->names().size()), 0);
}

bool Replicas::is_short(const Entry& entry) const {
  const auto machines = static_cast<int>(cluster_->names().size());
  return is_urgent(entry) || !entry.held.unread.empty() ||
         cluster_->placement().is_exposed(entry.exposed, cluster_->suspects()) ||
         entry.fewest < entry.held.quota.due(machines, cluster_->sound_disks());
}

Task<> Replicas::call_roll(std::set<int>& asked) {
  std::vector<int> machines;
  for (const int machine : cluster_->suspects()) {
    if (holding_.contains(machine) && asked.insert(machine).second) machines.push_back(machine);
  }
  if (machines.empty()) co_return;
  std::int64_t bytes = 0;
  for (const auto& [id, entry] : entries_) bytes += entry.has_list ? entry.bytes : 0;
  const bool is_worth_a_wait = bytes > kBytesWorthAWait * std::ssize(cluster_->names());
  auto call = cluster_->find_failed(machines, is_worth_a_wait ? Haste::patient : Haste::brisk);
  const std::vector<int> failed = co_await call;
  for (const int machine : failed) {
    holding_.erase(machine);
    failed_.insert(machine);
    unfit_.insert(machine);
  }
}

Task<std::optional<Error>> Replicas::repair_in_batches(std::vector<SetId> ids, Scope scope) {
  std::erase_if(ids, [&](const SetId& id) {
    const Entry& entry = entries_.at(id);
    return failed_.empty() && !(scope == Scope::all ? is_short(entry) : is_urgent(entry));
  });
  std::optional<Error> failure;
  for (std::size_t first = 0; first < ids.size(); first += kSetsAtOnce) {
    std::vector<Held> sets;
    for (const SetId& id : batch_at(ids, first)) sets.push_back(recall(id));
    auto work = repair(std::move(sets), scope);
    if (auto error = co_await work) failure = std::move(error);
  }
  if (!failure) failed_.clear();
  co_return failure;
}

Task<std::optional<Error>> Replicas::mend(std::vector<SetId> ids, std::int64_t most_bytes) {
  std::erase_if(ids, [&](const SetId& id) { return !entries_.contains(id); });
  replaced_ = 0;
  std::optional<Error> failure;
  std::set<int> asked;
  co_await call_roll(asked);
  // Making copies may show that yet another disk has failed.
  do {
    failure = co_await repair_in_batches(ids, Scope::least);
    if (const std::int64_t bytes = backlog_of(ids); !failure && bytes > 0 && bytes <= most_bytes) {
      co_await end_waves();
      failure = co_await repair_in_batches(ids, Scope::all);
    }
    if (failure) break;
    co_await call_roll(asked);
  } while (!failed_.empty());

  if (replaced_ > 0) {
    Event event("copies_mended", std::ranges::max(ids).step);
    co_await cluster_->log(event.with("pieces", replaced_));
  }
  co_return failure;
}

std::size_t Replicas::index_in(const std::vector<Held>& sets, const Need& need) {
  return std::ranges::find(sets, need.set, [](const Held& held) { return &held.set; }) -
         sets.begin();
}

std::vector<Need> Replicas::find_needs(std::vector<Held>& sets) const {
  const auto has_failed = [&](int machine) {
    return failed_.contains(machine) || cluster_->placement().is_excluded(machine);
  };
  std::vector<Need> needs;
  for (Held& held : sets) {
    for (int p = 0; p < std::ssize(held.set.pieces); ++p) {
      std::vector<int>& holders = held.set.pieces[p].holders;
      std::vector<int> donors;
      std::ranges::copy_if(holders, std::back_inserter(donors), has_failed);
      const bool is_sound = donors.empty() && !held.doubted.contains(p) && !held.lost.contains(p) &&
                            !held.unread.contains(p);
      if (is_sound && cluster_->placement().meets(held.quota.wanted, holders)) continue;
      std::erase_if(holders, has_failed);
      if (const auto earlier = held.donors.find(p); earlier != held.donors.end())
        donors.insert(donors.end(), earlier->second.begin(), earlier->second.end());
      needs.push_back({&held.set, p, held.quota, 0, {}, std::move(donors)});
    }
  }
  return needs;
}

Task<std::vector<Need>> Replicas::find_sources(std::vector<Need>& needs) {
  co_await cluster_->check(needs, Reading::from_disk);
  // A failed disk may be slow to answer, so it is asked only for what no other has.
  std::vector<Need> last_resorts;
  for (Need& need : std::exchange(needs, {})) {
    const bool has_source = !need.holders().empty();
    if (!has_source) need.holders() = need.donors;
    need.donors.clear();
    (has_source ? needs : last_resorts).push_back(std::move(need));
  }
  co_await cluster_->check(last_resorts, Reading::from_disk);
  for (Need& need : last_resorts) {
    need.donors = std::exchange(need.holders(), {});
    needs.push_back(std::move(need));
  }
  co_await cluster_->fetch_from_archive(needs, failed_);
  co_return co_await cluster_->remove_unreadable(needs);
}

Task<> Replicas::replace_copies(std::vector<Held>& sets, std::vector<Need> needs) {
  std::vector<std::pair<Held*, Task<ListHolders>>> lists;
  for (Held& held : sets) {
    if (!held.set.is_of_series()) continue;
    held.lists.resize(cluster_->names().size());
    for (const int machine : failed_) held.lists[machine] = false;
    if (lacks_majority(held.lists)) lists.emplace_back(&held, put_list(held.set));
  }
  for (auto& list : lists) list.first->lists = co_await list.second;

  if (std::ranges::any_of(needs, [](const Need& need) { return !need.damaged.empty(); }))
    met_damage_ = has_lost_copy_ = true;
  const auto replaced = std::ranges::count_if(needs, [this](const Need& need) {
    return !need.damaged.empty() ||
           (!need.has_enough(cluster_->placement(), need.holders()) &&
            !cluster_->placement().meets(need.quota.wanted, need.holders()));
  });
  const Fallback none;
  const auto origin =
      cluster_->settings().has_archive ? Cluster::Origin::archive : Cluster::Origin::holders;
  // Extra copies must not take the room of those that are required.
  std::vector<Need> required;
  for (const Need& need : needs) {
    if (!need.lacks_least() || !need.damaged.empty()) continue;
    required.push_back(need);
    required.back().enough = need.quota.least;
  }
  const std::array rounds{&required, &needs};
  for (std::vector<Need>* round : rounds) {
    auto work = cluster_->replicate(std::move(*round), none, origin, cluster_->long_deadline_s());
    co_await work;
  }
  replaced_ += replaced;
  has_made_copies_ |= replaced > 0;
}

Task<std::optional<Error>> Replicas::repair(std::vector<Held> sets, Scope scope) {
  std::vector<Held> before = sets;
  in_repair_.clear();
  for (const Held& held : sets) in_repair_.insert(held.set.id);
  std::vector<Need> needs = find_needs(sets);
  const auto index_of = [&](const Need& need) { return index_in(sets, need); };
  for (Held& held : sets) {
    held.donors.clear();
    held.is_behind = scope == Scope::least;
  }
  for (Need& need : std::exchange(needs, {})) {
    Held& held = sets[index_of(need)];
    if (scope == Scope::least) need.enough = need.quota.least;
    if (!need.has_enough(cluster_->placement(), need.holders()) ||
        held.doubted.contains(need.rank) || held.lost.contains(need.rank)) {
      held.unread.erase(need.rank);
      needs.push_back(std::move(need));
    } else if (!need.donors.empty()) {
      held.donors[need.rank] = std::move(need.donors);
    }
  }
  const std::vector<Need> unreadable = co_await find_sources(needs);
  for (Held& held : sets) held.doubted = held.lost = {};
  for (const Need& need : unreadable) {
    sets[index_of(need)].lost.insert(need.rank);
    // The disk may only have failed this once.
    need.holders() = need.damaged;
  }

  std::optional<Error> failure;
  try {
    co_await replace_copies(sets, needs);
  } catch (const Error& error) {
    if (error.exit() != Exit::halted) throw;
    failure = error;
  }
  if (failure) {
    // No copy is forgotten until it has been replaced.
    for (const Need& need : needs) before[index_of(need)].doubted.insert(need.rank);
    for (std::size_t i = 0; i < sets.size(); ++i) before[i].lost = sets[i].lost;
  }
  for (const Held& held : failure ? before : sets) remember(held);
  in_repair_.clear();
  co_return failure;
}

Task<> Replicas::shed() {
  std::vector<SetId> parts;
  for (const auto& [id, entry] : entries_) {
    const auto [wanted, least] = entry.held.quota;
    if ((entry.has_list || cluster_->withholds_extras()) && std::max(wanted, entry.most) > least)
      parts.push_back(id);
  }
  if (parts.empty()) co_return;
  const std::string reason = fmt::format(
      "the disks are full, so {0} give up their extra copy until the next start. Two lost machines "
      "may then take {0} with them",
      cluster_->withholds_extras() ? "frames and kept arrays" : "frames");
  auto note = cluster_->warn(Event("copies_shed", parts.back().step), reason);
  co_await note;
  for (const SetId& id : parts) {
    if (!entries_.contains(id) || in_repair_.contains(id)) continue;
    Held held = recall(id);
    held.quota = cluster_->affordable_for_frames(held.quota);
    std::vector<Need> needs = needs_of(held.set, held.quota);
    std::erase_if(needs, [&](const Need& need) {
      const auto is_unsound = [&](int machine) { return failed_.contains(machine); };
      return std::ssize(need.holders()) <= need.quota.least ||
             std::ranges::any_of(need.holders(), is_unsound);
    });
    co_await cluster_->check(needs, Reading::from_disk);
    std::map<int, std::vector<PieceId>> surplus;
    for (const Need& need : needs) {
      cluster_->choose_surplus(need, surplus);
      if (!need.damaged.empty()) held.doubted.insert(need.rank);
      std::ranges::copy(need.damaged, std::back_inserter(need.holders()));
    }
    if (!entries_.contains(id) || in_repair_.contains(id)) continue;
    remember(held);
    auto deletion = cluster_->delete_copies(std::move(surplus), Place::machine);
    co_await deletion;
  }
}

/// Sets may be repaired or deleted meanwhile, so this only ever adds doubt.
Task<> Replicas::examine(std::span<const SetId> ids) {
  constexpr int kList = -1;
  std::vector<std::pair<int, StoredFile>> files;
  std::vector<PieceId> owners;
  for (const SetId& id : ids) {
    if (!entries_.contains(id)) continue;
    const Held held = recall(id);
    entries_[id].held.doubted.insert(held.lost.begin(), held.lost.end());
    for (int p = 0; p < std::ssize(held.set.pieces); ++p) {
      if (held.lost.contains(p)) continue;
      for (const int machine : held.set.pieces[p].holders) {
        files.emplace_back(cluster_->placement().handler(p, machine), file_of(held.set, p));
        owners.push_back({id, p});
      }
    }
    if (held.lists.empty()) continue;
    const Buffer list = sealed_list(held.set);
    const StoredFile file{list_name(id), std::ssize(list), piece_checksum(list)};
    for (int m = 0; m < std::ssize(held.lists); ++m) {
      if (!held.lists[m]) continue;
      files.emplace_back(cluster_->keepers()[m], file);
      owners.push_back({id, kList});
    }
  }
  auto work = cluster_->verify(files, Place::machine, Reading::from_disk, Haste::brisk);
  const Failures failures = co_await work;
  for (std::size_t i = 0; i < files.size(); ++i) {
    const auto entry = entries_.find(owners[i].set);
    if (!failures[i] || entry == entries_.end()) continue;
    cluster_->suspect(cluster_->placement().machine_of(files[i].first));
    Held& held = entry->second.held;
    // So the list is written again everywhere, over the damaged copy too.
    if (owners[i].rank == kList) held.lists.clear();
    if (owners[i].rank != kList) held.doubted.insert(owners[i].rank);
  }
}

Task<std::size_t> Replicas::reread(std::vector<SetId> ids, std::function<bool()> gives_up) {
  co_await end_scrub();
  constexpr double kCostBetweenStops = 32 << 20;
  for (std::size_t first = 0, count = 0; first < ids.size(); first += count) {
    if (first > 0 && gives_up && gives_up()) co_return first;
    const auto batch = batch_at(ids, first);
    count = 0;
    for (double cost = 0; count < batch.size() && cost < kCostBetweenStops; ++count)
      cost += entries_.contains(batch[count]) ? entries_[batch[count]].cost : 0;
    co_await examine(batch.first(count));
  }
  co_return ids.size();
}

void Replicas::scrub(std::vector<SetId> ids) {
  const double budget = std::max(kLeastBudget, std::exchange(added_cost_, 0));
  if (!scrub_.done()) return;
  growth_ = std::exchange(met_damage_, false) ? std::min(kGrowth * growth_, kMostGrowth) : 1;
  scrub_ = scrub_in_turn(std::move(ids), growth_ * budget);
}

Task<> Replicas::scrub_in_turn(std::vector<SetId> ids, double budget) {
  std::ranges::sort(ids);
  // Each start begins elsewhere, since few last long enough to read all.
  if (scrubbed_ == SetId{} && !ids.empty())
    scrubbed_ = ids[cluster_->incarnation().id % ids.size()];
  std::rotate(ids.begin(), std::ranges::upper_bound(ids, scrubbed_), ids.end());
  std::vector<SetId> turn;
  for (const SetId& id : ids) {
    if (budget <= 0) break;
    if (!entries_.contains(id)) continue;
    budget -= entries_[id].cost;
    turn.push_back(id);
  }
  try {
    for (std::size_t first = 0; first < turn.size() && !resting_; first += kSetsAtOnce) {
      co_await examine(batch_at(turn, first));
      scrubbed_ = batch_at(turn, first).back();
    }
  } catch (const Error&) {
    // A silent rank or a successor, which the next save meets too. These sets keep their turn.
  }
}

Task<> Replicas::end_scrub() {
  resting_ = true;
  co_await scrub_;
  resting_ = false;
}

Task<> Replicas::rest() {
  auto waves = end_waves();
  co_await end_scrub();
  co_await waves;
}

}  // namespace sbx::checkpoint
