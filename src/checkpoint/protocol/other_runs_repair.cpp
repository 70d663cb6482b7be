// The part of `OtherRuns` that gives a run's pieces their copies back.
#include <fmt/format.h>

#include <algorithm>

#include "checkpoint/protocol/anchor.hpp"
#include "checkpoint/protocol/opened_run.hpp"
#include "checkpoint/protocol/other_members.hpp"
#include "checkpoint/protocol/restore.hpp"

namespace sbx::checkpoint {
namespace {

/// Extra copies must leave room for a like run's three checkpoints, in two copies.
constexpr std::int64_t kStatesOfRoom = 6;

auto holders_of_lists(const std::map<int, Inventory>& inventories) {
  std::map<SetId, std::set<int>> with_list;
  for (const auto& [machine, inventory] : inventories) {
    for (const SetId& set : inventory.lists) with_list[set].insert(machine);
  }
  return with_list;
}

std::vector<int> on_ring(const Placement& ring, std::vector<int> machines) {
  std::erase_if(machines, [&](int machine) { return ring.is_excluded(machine); });
  return machines;
}

/// Whether a part has no list among the `sets`, or a piece of them no holder.
bool lacks_pieces(const Manifest& manifest, const std::vector<PieceSet>& sets) {
  std::set<SetId> whole;
  for (const PieceSet& set : sets) {
    if (std::ranges::none_of(set.pieces, [](const auto& piece) { return piece.holders.empty(); }))
      whole.insert(set.id);
  }
  Retention listed;
  retain(listed, manifest);
  return !std::ranges::all_of(listed.pieces, [&](const SetId& id) { return whole.contains(id); });
}

}  // namespace

Task<> OtherRuns::restore_copies(Opened& other) {
  if (!other.is_in_full_view() && !can_read(other)) co_return;
  // To a small job on a few of the run's machines, only an empty one shows a loss.
  const auto has_manifest = [&](int machine) { return other.has_manifest(machine); };
  if (!other.is_large_enough && std::ranges::all_of(cluster_->placement().ring(), has_manifest))
    co_return;
  co_await drop_needless_rescued(other);
  const Placement ring = ring_of(other);
  std::vector<std::pair<Manifest, Cover>> needed = co_await find_needed(other);
  bool has_repaired = false;
  const int fewest = at_hand_->fewest;
  std::optional<int> fewest_left;
  for (auto& checkpoint : needed) {
    other.manifest = std::move(checkpoint.first);
    other.cover = checkpoint.second;
    other.fallback = co_await fallback_of(other, ring);
    Lack lack = find_lack(other, ring);
    if (!has_repaired && has_rescued_to_take(other)) lack = Lack::lost_copies;
    if (lack == Lack::nothing) continue;
    if (lack == Lack::shed_copies) {
      if (const bool fits = co_await has_room_for_extras(other, ring); !fits) continue;
    }
    // Each has its own turn, since an anchor may have fewer copies than the furthest.
    at_hand_->fewest = fewest;
    try {
      require_turn(fewest_copies(other, ring));
      has_repaired = true;
      if (!std::exchange(at_hand_->is_begun, true)) {
        cluster_->world().say(fmt::format("the run of {} has lost copies, which are made again",
                                          folder_of(*other.stores)));
        repaired_[other.run()] = other.holders;
      }
      if (!cluster_->withholds_extras()) unshed_.reset();
      co_await repair(other, ring);
    } catch (const GivesWay&) {
      fewest_left = std::min(fewest_left.value_or(at_hand_->fewest), at_hand_->fewest);
    }
  }
  if (!fewest_left) co_return;
  at_hand_->fewest = *fewest_left;
  throw GivesWay();
}

Task<std::vector<std::pair<Manifest, Cover>>> OtherRuns::find_needed(const Opened& other) const {
  const Settings& settings = cluster_->settings();
  const Manifest& best = other.manifest;
  std::vector needed(1, std::pair(best, other.cover));
  if (other.is_archived() || settings.stage_of(best).is_finished) co_return needed;
  std::set<SetId> ids;
  for (const auto& store : other.inventories)
    ids.insert(store.second.manifests.begin(), store.second.manifests.end());
  ids.erase(best.id());
  std::map<SetId, Manifest> stored;
  for (const SetId& id : ids) {
    auto get = fetch<Manifest>(*other.stores, manifest_name(id));
    std::optional<Manifest> older = co_await get;
    if (older && settings.outlives(*older, best)) needed.emplace_back(*older, Cover::nothing);
    if (older) stored.emplace(id, std::move(*older));
  }
  if (!quotas_of(other).is_large()) co_return needed;
  const auto as_held = [&](Manifest manifest) {
    other.note_holders(manifest.sets.front());
    return manifest;
  };
  std::vector<Manifest> held;
  held.reserve(stored.size());
  for (const auto& each : stored) held.push_back(as_held(each.second));
  const std::optional<Manifest> anchor = find_anchor(settings, as_held(best), std::move(held));
  if (anchor && anchor->id() == best.id()) needed.front().second = Cover::nothing;
  if (anchor && anchor->id() != best.id())
    needed.emplace_back(stored.at(anchor->id()), Cover::nothing);
  co_return needed;
}

Task<Fallback> OtherRuns::fallback_of(const Opened& other, const Placement& ring) const {
  const Manifest& manifest = other.manifest;
  Fallback fallback;
  if (other.cover != Cover::parent || !manifest.parent || !other.is_large_enough ||
      !outlives_two(manifest.copies_of(manifest.state()), ring.ring().size())) {
    co_return fallback;
  }
  auto get = fetch<Manifest>(*other.stores, manifest_name(*manifest.parent));
  const std::optional<Manifest> parent = co_await get;
  std::vector<int> with_manifest;
  for (const auto& store : other.inventories) {
    if (parent && std::ranges::count(store.second.manifests, parent->id()) > 0)
      with_manifest.push_back(store.first);
  }
  fallback.add(on_ring(ring, with_manifest));
  for (const PieceSet& set : parent ? parent->sets : std::span<const PieceSet>()) {
    if (set.is_of_series() || std::ranges::count(manifest.sets, set.id, &PieceSet::id) > 0)
      continue;
    for (int p = 0; p < std::ssize(set.pieces); ++p)
      fallback.add(on_ring(ring, other.holders_of({set.id, p})));
  }
  co_return fallback;
}

bool OtherRuns::can_read(const Opened& other) const {
  std::set<PieceId> rescued;
  for (const auto& machine : rescued_of(other.run()))
    rescued.insert(machine.second.begin(), machine.second.end());
  return std::ranges::all_of(other.manifest.sets, [&](const PieceSet& set) {
    for (int p = 0; p < std::ssize(set.pieces) && !set.is_of_series(); ++p) {
      if (!other.holders.contains({set.id, p}) && !rescued.contains({set.id, p})) return false;
    }
    return true;
  });
}

Placement OtherRuns::ring_of(Opened& other) const {
  const Placement& whole = cluster_->placement();
  const std::vector<std::string>& names = other.roster.groups[0];
  // A smaller job may have shortened the roster.
  const std::size_t size = std::max(names.size(), other.manifest.machines.size());
  other.machines = whole.seats();
  if (whole.machines().size() <= size) return whole;
  const std::set listed(names.begin(), names.end());
  const std::set<int> unfit = unfit_machines(other);
  std::vector<int> seats;
  std::vector<int> rest;
  std::map<std::string, int> rack_size;
  const auto seat = [&](int machine) {
    seats.push_back(machine);
    ++rack_size[whole.machines()[machine].rack];
  };
  const auto size_of_rack = [&](int machine) {
    const auto rack = rack_size.find(whole.machines()[machine].rack);
    return rack == rack_size.end() ? 0 : rack->second;
  };
  const auto fill_to = [&](std::size_t count) {
    while (seats.size() < count && !rest.empty()) {
      const auto next = std::ranges::min_element(rest, {}, [&](int machine) {
        return std::pair(!other.has_manifest(machine), size_of_rack(machine));
      });
      seat(*next);
      rest.erase(next);
    }
  };
  // Each run begins elsewhere, so that no machine takes the place of a lost one in them all.
  for (std::size_t i = 0; i < whole.machines().size(); ++i) {
    const auto machine = static_cast<int>((i + (other.run() >> 32)) % whole.machines().size());
    if (unfit.contains(machine)) continue;
    listed.contains(cluster_->names()[machine]) ? seat(machine) : rest.push_back(machine);
  }
  fill_to(size);
  other.machines = seats;
  if (rack_size.size() == 1) {
    std::erase_if(rest, [&](int machine) { return size_of_rack(machine) > 0; });
    fill_to(2 * size);
  }
  return whole.among(std::move(seats));
}

Quotas OtherRuns::quotas_of(const Opened& other) const {
  return {other.manifest, other.cover, cluster_->settings().is_large, cluster_->names().size()};
}

Quota OtherRuns::affordable(const Opened& other, Quota quota) {
  return other.is_large_enough ? quota : Quota{quota.least, quota.least};
}

// Or each start would fill the disks, and empty them again.
Task<bool> OtherRuns::has_room_for_extras(Opened& other, const Placement& ring) const {
  if (cluster_->is_lean()) co_return false;
  std::vector<int> keepers;
  for (const int machine : ring.ring()) {
    if (other.inventories.contains(machine)) keepers.push_back(cluster_->keepers()[machine]);
  }
  const request::AskRoom ask;
  auto round = cluster_->calls().ask_all(keepers, ask, cluster_->deadline_s());
  const auto replies = co_await round;
  const auto fits = [&](std::int64_t bytes) {
    const auto is_roomy = [&](const auto& reply) {
      return reply.value >= bytes / std::ssize(replies);
    };
    return 2 * std::ranges::count_if(replies, is_roomy) > std::ssize(replies);
  };
  std::int64_t bytes = kStatesOfRoom * stored_bytes(other.manifest.state());
  if (!fits(bytes)) co_return false;
  const std::function all = [](const Manifest::Part&) { return true; };
  co_await find_sets(other, all);
  for (const PieceSet& set : other.sets) {
    const Quota quota = quotas_of(other).of(set);
    bytes += (quota.wanted - quota.least) * stored_bytes(set);
  }
  co_return fits(bytes);
}

OtherRuns::Lack OtherRuns::find_lack(const Opened& other, const Placement& ring) const {
  const Manifest& manifest = other.manifest;
  const Quotas quotas = quotas_of(other);
  const std::set<int> unfit = unfit_machines(other);
  bool lacks_extras = false;
  const Fallback none;
  const auto lacks = [&](const SetId& set, Quota quota, int saved) {
    const Fallback& fallback = set == manifest.state().id ? other.fallback : none;
    quota = affordable(other, quota);
    // Full disks give up all the extra copies, and a machine that is gone takes only some.
    const bool was_lean = saved == quota.least && set != manifest.state().id;
    const bool has_shed =
        quota.wanted > quota.least && (was_lean || !other.has_more_than(set, quota.least));
    return other.has_piece(set, [&](int rank, const std::vector<int>& all) {
      const std::vector<int> holders = on_ring(ring, all);
      if (!cluster_->next_holder({nullptr, rank, quota}, ring, fallback, holders, unfit))
        return false;
      if (!has_shed || std::ssize(holders) < quota.least) return true;
      lacks_extras = true;
      return false;
    });
  };
  std::int64_t with_manifest = 0;
  bool is_short = cluster_->settings().has_members && !can_read(other);
  for (const int machine : ring.ring()) {
    with_manifest += other.has_manifest(machine) ? 1 : 0;
    is_short |= !other.has_manifest(machine) && !unfit.contains(machine);
  }
  for (const PieceSet& set : manifest.sets)
    is_short |= lacks(set.id, quotas.of(set), manifest.copies_of(set));
  auto with_list = holders_of_lists(other.inventories);
  for (const auto& part : manifest.parts()) {
    const Quota quota = quotas.of(*part.series);
    const auto lists = std::ssize(with_list[part.set]);
    is_short |= lacks(part.set, quota, part.series->copies);
    is_short |= lists > 0 && lists < std::min<std::int64_t>(quota.least, with_manifest);
  }
  if (is_short) return Lack::lost_copies;
  return lacks_extras ? Lack::shed_copies : Lack::nothing;
}

int OtherRuns::fewest_copies(const Opened& other, const Placement& ring) const {
  const auto has_manifest = [&](int machine) { return other.has_manifest(machine); };
  // The records are small, and no piece is of use without them.
  if (4 * std::ranges::count_if(ring.ring(), has_manifest) <= 3 * std::ssize(ring.ring()) ||
      has_rescued_to_take(other) || !can_read(other)) {
    return 1;
  }
  Retention listed;
  retain(listed, other.manifest);
  auto fewest = std::ssize(cluster_->names());
  for (const SetId& set : listed.pieces) {
    other.has_piece(set, [&](int /*rank*/, const std::vector<int>& holders) {
      fewest = std::min(fewest, std::ssize(on_ring(ring, holders)));
      return false;
    });
  }
  return static_cast<int>(fewest);
}

Task<> OtherRuns::repair(Opened& other, const Placement& ring) {
  const Manifest& manifest = other.manifest;
  const std::map<PieceId, std::vector<int>> known = other.holders;
  const std::set<int> writable = co_await make_writable(other, ring);
  for (const int machine : writable) {
    RunStore& store = at_hand_->stores[machine];
    store.address = other.addresses.at(machine);
    if (store.folders.empty()) store.folders = folder_of(*other.stores);
  }
  const std::function all = [](const Manifest::Part&) { return true; };
  co_await find_sets(other, all);
  if (cluster_->settings().has_members && other.is_in_full_view() &&
      lacks_pieces(other.manifest, other.sets)) {
    co_await fetch_from_idle(other, writable);
    co_await find_sets(other, all);
  }
  const bool is_whole = co_await copy_pieces(other, ring, writable, known);
  if (std::ssize(writable) <
      std::min<std::int64_t>(manifest.copies_of(manifest.state()), std::ssize(cluster_->names()))) {
    cluster_->world().say(
        fmt::format("the run of {} still LACKS copies: too few machines can take them",
                    folder_of(*other.stores)));
  }

  request::Log log{Event("copies_restored", manifest.id().step), Sync::with_name};
  log.event->with("checkpoint", set_name(manifest.id()));
  log.place = Place::other;
  // It tells `sbx verify` to expect the extra copies again.
  std::vector<int> told;
  for (const int machine : writable) {
    if ((is_whole && other.is_large_enough) || !other.has_manifest(machine))
      told.push_back(cluster_->keepers()[machine]);
  }
  auto logged = cluster_->calls().ask_all(told, log, cluster_->deadline_s());
  co_await logged;
}

Task<> OtherRuns::copy_records(const Opened& other, const Placement& ring,
                               std::set<int> writable) const {
  const Manifest& manifest = other.manifest;
  std::vector<int> keepers;
  std::vector<int> lacking;
  for (const int machine : writable) {
    keepers.push_back(cluster_->keepers()[machine]);
    if (!other.has_manifest(machine)) lacking.push_back(keepers.back());
  }
  co_await copy_lists(other, writable);
  // The next job is measured against these machines, and not those that the run had at first.
  Roster roster = other.roster;
  if (other.is_large_enough) {
    roster.groups[0].clear();
    for (const int machine : other.machines) roster.groups[0].push_back(cluster_->names()[machine]);
    co_await cluster_->log_seats(ring, Place::other);
  }
  const request::PutRecord note{Place::other, kEndedName, seal(roster)};
  auto noted = cluster_->calls().ask_all(keepers, note, cluster_->deadline_s());
  throw_if_final(co_await noted);
  const request::PutRecord put{Place::other, manifest_name(manifest.id()), seal(manifest)};
  auto round = cluster_->calls().ask_all(lacking, put, cluster_->deadline_s());
  throw_if_final(co_await round);
}

std::set<int> OtherRuns::unfit_machines(const Opened& other) const {
  std::set<int> unfit;
  for (int m = 0; m < std::ssize(cluster_->keepers()); ++m) {
    const bool is_its =
        other.inventories.contains(m) || other.outdated.contains(m) || !other.stores->contains(m);
    const bool has_failed = cluster_->suspects().contains(m) && !other.inventories.contains(m);
    if (!is_its || has_failed || cluster_->placement().is_excluded(m)) unfit.insert(m);
  }
  return unfit;
}

Task<std::set<int>> OtherRuns::make_writable(Opened& other, const Placement& ring) const {
  const std::set<int> unfit = unfit_machines(other);
  std::vector<int> keepers;
  for (int m = 0; m < std::ssize(cluster_->keepers()); ++m) {
    if (!unfit.contains(m) && (!ring.is_excluded(m) || rescued_of(other.run()).contains(m)))
      keepers.push_back(cluster_->keepers()[m]);
  }
  const std::string folder = folder_of(*other.stores);
  request::ClaimOther request{folder.empty() ? "" : folder + '\n'};
  // A machine that missed a start may not know that the name has passed to another run.
  std::set<std::string> names;
  for (const auto& [machine, store] : *other.stores) {
    if (other.inventories.contains(machine) && !store.manifests.empty())
      names.insert(store.found_by);
  }
  if (names == std::set{folder}) request.found_by = folder;
  auto round = cluster_->calls().ask_all(keepers, request, cluster_->deadline_s());
  const auto replies = co_await round;
  throw_if_final(replies);
  std::set<int> writable;
  std::vector<int> takers;
  for (const auto& reply : replies) {
    cluster_->note_if_full(reply.error);
    if (reply.error) continue;
    writable.insert(cluster_->placement().machine_of(reply.rank));
    if (reply.value > 0) takers.push_back(reply.rank);
  }
  if (const bool is_its = co_await inspect(other, takers); !is_its)
    throw Error(Exit::halted, "a later start has taken it");
  co_return writable;
}

Task<> OtherRuns::fetch_from_idle(Opened& other, const std::set<int>& writable) const {
  request::Fetch fetch;
  fetch.place = Place::other;
  fetch.folder = folder_of(*other.stores);
  fetch.run = other.run();
  fetch.last = other.roster.start.incarnation;
  fetch.restorable = other.manifest.id();
  for (const auto& part : other.manifest.parts()) fetch.parts.push_back(part.set);
  std::vector<int> takers;
  takers.reserve(writable.size());
  for (const int machine : writable) takers.push_back(cluster_->keepers()[machine]);
  std::set<PieceId> present;
  for (const auto& piece : other.holders) present.insert(piece.first);
  auto dealt = deal_fetch(*cluster_, fetch, takers, present);
  co_await dealt;
  if (const bool is_its = co_await inspect(other, takers); !is_its)
    throw Error(Exit::halted, "a later start has taken it");
}

Task<> OtherRuns::copy_lists(const Opened& other, std::set<int> writable) const {
  auto with_list = holders_of_lists(other.inventories);
  for (const PieceSet& set : std::span(other.sets).subspan(other.manifest.sets.size())) {
    std::vector<int> without;
    for (const int machine : writable) {
      if (!with_list[set.id].contains(machine)) without.push_back(cluster_->keepers()[machine]);
    }
    const request::PutRecord put{Place::other, list_name(set.id), seal(PartList::of(set))};
    auto round = cluster_->calls().ask_all(without, put, cluster_->deadline_s());
    throw_if_final(co_await round);
  }
}

Task<bool> OtherRuns::copy_pieces(Opened& other, const Placement& ring, std::set<int> writable,
                                  const std::map<PieceId, std::vector<int>>& known) {
  std::set<int> failed;
  for (int m = 0; m < std::ssize(cluster_->keepers()); ++m) {
    if (!writable.contains(m)) failed.insert(m);
  }
  Waves waves(*cluster_, Place::other, ring, other.fallback, std::move(failed));
  const auto count_only_ring = [&](Need& need) {
    std::ranges::copy_if(need.holders(), std::back_inserter(need.donors),
                         [&](int machine) { return ring.is_excluded(machine); });
    need.holders() = on_ring(ring, need.holders());
  };
  // Nobody has checked the copies that have just come in, so their pieces are read. So are those
  // that get a new copy, which would otherwise count a damaged one.
  const Quotas quotas = quotas_of(other);
  std::vector<Need> all;
  std::vector<Need> needs;
  for (PieceSet& set : other.sets) {
    for (Need& need : needs_of(set, affordable(other, quotas.of(set)))) {
      if (need.holders().empty()) {
        all.push_back(std::move(need));
        continue;
      }
      const auto held = known.find({set.id, need.rank});
      const bool is_known = held != known.end() && held->second == need.holders();
      count_only_ring(need);
      if (!is_known || waves.can_add_to(need)) needs.push_back(need);
      all.push_back(std::move(need));
    }
  }
  // The records follow the second copies, since the rest may take many starts. Until then their
  // absence tells the next job to go on, however small that is.
  bool has_records = false;
  bool is_past_least = false;
  while (!needs.empty()) {
    std::vector<Need> wave = waves.take(needs);
    if (!wave.front().lacks_least() && !std::exchange(is_past_least, true))
      note_lack_of_room(all, ring);
    if (wave.front().holders().size() > 1 && !std::exchange(has_records, true))
      co_await copy_records(other, ring, writable);
    require_turn(static_cast<int>(wave.front().holders().size()));
    for (Need& need : wave)
      std::ranges::move(std::exchange(need.donors, {}), std::back_inserter(need.holders()));
    co_await cluster_->check(wave, Reading::cached, Place::other);
    std::ranges::for_each(wave, count_only_ring);
    co_await waves.copy(wave);
    for (Need& need : wave) {
      const bool has_gained = std::ssize(need.holders()) >= need.enough;
      need.enough = Need().enough;
      need.damaged.clear();
      if (has_gained && waves.can_add_to(need)) needs.push_back(std::move(need));
    }
  }
  note_lack_of_room(all, ring);
  if (!has_records) co_await copy_records(other, ring, writable);
  for (const Need& need : all) {
    if (!need.holders().empty()) other.holders[{need.set->id, need.rank}] = need.holders();
  }
  co_return std::ranges::all_of(
      all, [&](const Need& need) { return ring.meets(need.quota.wanted, need.holders()); });
}

const OtherRuns::PiecesByMachine& OtherRuns::rescued_of(std::uint64_t run) const {
  static const PiecesByMachine kNone;
  const auto found = rescued_.find(run);
  return found == rescued_.end() ? kNone : found->second;
}

bool OtherRuns::has_rescued_to_take(const Opened& other) const {
  const std::set<int> unfit = unfit_machines(other);
  return std::ranges::any_of(rescued_of(other.run()),
                             [&](const auto& machine) { return !unfit.contains(machine.first); });
}

Task<> OtherRuns::list_rescued(Haste haste) {
  const request::ListRescued ask{cluster_->patience_s(haste)};
  auto round = cluster_->calls().ask_all(cluster_->claimed_keepers(), ask, cluster_->deadline_s());
  const auto replies = co_await round;
  rescued_.clear();
  for (const auto& reply : replies) {
    const int machine = cluster_->placement().machine_of(reply.rank);
    for (const RunPiece& piece : reply.value) rescued_[piece.run][machine].push_back(piece.id);
  }
}

Task<> OtherRuns::drop_rescued(std::uint64_t run, IsNeedless is_needless) {
  std::map<int, request::DropRescued> drops;
  PiecesByMachine left;
  for (const auto& machine : rescued_of(run)) {
    for (const PieceId& piece : machine.second) {
      if (!is_needless(machine.first, piece)) {
        left[machine.first].push_back(piece);
        continue;
      }
      request::DropRescued& drop = drops[cluster_->keepers()[machine.first]];
      drop.run = run;
      drop.pieces.push_back(piece);
    }
  }
  rescued_[run] = std::move(left);
  auto round = cluster_->calls().ask_each(drops, cluster_->deadline_s());
  co_await round;
}

Task<> OtherRuns::drop_needless_rescued(const Opened& other) {
  Retention listed;
  retain(listed, other.manifest);
  const std::set sets(listed.pieces.begin(), listed.pieces.end());
  const int copies = std::max(other.manifest.copies_of(other.manifest.state()), 2);
  const IsNeedless is_needless = [&](int machine, const PieceId& piece) {
    const std::vector<int> holders = other.holders_of(piece);
    if (std::ssize(holders) >= copies || std::ranges::count(holders, machine) > 0) return true;
    // The run has deleted the set since.
    return other.is_in_full_view() && piece.set < other.manifest.id() &&
           !sets.contains(piece.set) && !other.has_more_than(piece.set, 0);
  };
  co_await drop_rescued(other.run(), is_needless);
}

Task<> OtherRuns::tidy_rescued(std::set<SetId> spared) {
  if (!cluster_->settings().has_members) co_return;
  const Lock::Hold hold = co_await lock_.take(cluster_->scheduler());
  co_await list_rescued(Haste::brisk);
  const bool has_others = rescued_.size() > rescued_.count(cluster_->run());
  const IsNeedless is_needless = [&](int /*machine*/, const PieceId& piece) {
    return !spared.contains(piece.set);
  };
  co_await drop_rescued(cluster_->run(), is_needless);
  if (!has_others) co_return;
  const std::vector<Stores> runs = co_await list();
  for (const Stores& stores : runs) {
    const std::uint64_t run = run_of(stores);
    if (run == cluster_->run() || !rescued_.contains(run)) continue;
    try {
      const std::optional<Opened> other = co_await open(stores);
      if (other && other->is_at_rest()) co_await drop_needless_rescued(*other);
    } catch (const Error& error) {
      cluster_->world().say(
          fmt::format("the run of {} keeps spare copies: {}", folder_of(stores), error.what()));
    }
  }
}

}  // namespace sbx::checkpoint
