#include "checkpoint/protocol/steward.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "store/holdings.hpp"

namespace sbx::checkpoint {
namespace {

/// A source that fails would otherwise be tried against every machine.
constexpr int kMostRounds = 3;
/// The roster, for later stewards. Under its own name it would give a new machine a say in who may
/// start.
constexpr const char* kNoteName = "ended";
constexpr std::array kRosterNames{kRosterName, kNoteName};

std::string folder_of(const std::map<int, Tenant>& stores) {
  const std::string& folders = stores.begin()->second.folders;
  return folders.substr(0, folders.find('\n'));
}

}  // namespace

struct Steward::Ward {
  const Stores* stores = nullptr;
  Roster roster;
  Manifest manifest;
  std::set<int> outdated;  ///< Machines that missed its last start, and may take copies.
  std::map<int, Inventory> inventories;
  std::map<PieceId, std::vector<int>> holders;
  std::vector<PieceSet> sets;  ///< With their present holders.

  bool is_at_rest() const { return roster.failed.count == 0; }
  /// Whether any piece of the set that is left has a number of copies that `fits`.
  bool has_piece(const SetId& set, const std::function<bool(int)>& fits) const {
    for (auto at = holders.lower_bound({set, 0}); at != holders.end() && at->first.set == set;
         ++at) {
      if (fits(static_cast<int>(at->second.size()))) return true;
    }
    return false;
  }
};

Task<std::vector<Steward::Stores>> Steward::list() const {
  std::vector<Stores> found;
  if (!cluster_->settings().shares_stores) co_return found;
  std::vector<int> keepers = cluster_->keepers();
  std::erase_if(keepers, [this](int rank) {
    return cluster_->placement().is_excluded(cluster_->placement().machine_of(rank));
  });
  const request::ListTenants ask;
  auto round = cluster_->calls().ask_all(keepers, ask, cluster_->deadline_s());
  auto replies = co_await round;
  std::map<std::uint64_t, Stores> runs;
  for (auto& reply : replies) {
    for (Tenant& tenant : reply.value) {
      Stores& stores = runs[tenant.lodging.owner.run()];
      const int machine = cluster_->placement().machine_of(reply.rank);
      if (!stores.contains(machine) || stores[machine].lodging.owner < tenant.lodging.owner)
        stores[machine] = std::move(tenant);
    }
  }
  runs.erase(cluster_->run());
  for (auto& run : runs) found.push_back(std::move(run.second));
  co_return found;
}

template <class Record>
Task<std::optional<Record>> Steward::fetch(const Stores& stores, std::string name) const {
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

/// A machine whose disk was full has an older one, or has missed the end.
Task<std::optional<Roster>> Steward::last_roster(const Stores& stores, Incarnation last) const {
  std::vector<int> all;
  for (const auto& store : stores) all.push_back(cluster_->keepers()[store.first]);
  const std::vector<std::vector<int>> asked{{all.front()}, all};
  std::optional<Roster> found;
  for (const std::vector<int>& keepers : asked) {
    for (const char* name : kRosterNames) {
      const request::GetRecord get{Place::other, name};
      auto round = cluster_->calls().ask_all(keepers, get, cluster_->deadline_s());
      const auto replies = co_await round;
      throw_if_final(replies);
      for (const auto& reply : replies) {
        auto roster = unseal_if_whole<Roster>(reply.value);
        if (!roster || roster->start.incarnation != last) continue;
        if (roster->failed.count == 0) co_return roster;
        found = std::move(roster);
      }
    }
  }
  co_return found;
}

Task<std::optional<Steward::Ward>> Steward::call_on(const Stores& stores) const {
  Incarnation last;
  for (const auto& store : stores) last = std::max(last, store.second.lodging.owner);
  // A machine that missed the run's last start may have anything in its store, which is not read.
  Stores current = stores;
  std::erase_if(current, [&](const auto& store) { return store.second.lodging.owner != last; });
  std::set<SetId> checkpoints;
  for (const auto& store : current)
    checkpoints.insert(store.second.manifests.begin(), store.second.manifests.end());
  if (checkpoints.empty()) co_return std::nullopt;
  const SetId best = best_first(checkpoints).front();
  // It takes copies under that start's name, unless it has a further checkpoint, which may be of a
  // job that is still running.
  std::set<int> outdated;
  for (const auto& store : stores) {
    const auto is_further = [&](const SetId& id) {
      return std::pair(id.step, id) > std::pair(best.step, best);
    };
    if (!current.contains(store.first) && std::ranges::none_of(store.second.manifests, is_further))
      outdated.insert(store.first);
  }

  const Lodging anew{place_apart(folder_of(current), last.run()).string(), last};
  std::map<int, request::CallOn> calls;
  std::vector<int> keepers;
  for (int m = 0; m < std::ssize(cluster_->keepers()); ++m) {
    Lodging lodging = stores.contains(m) ? stores.at(m).lodging : anew;
    if (outdated.contains(m)) lodging.owner = last;
    for (const int rank : cluster_->placement().machines()[m].ranks) calls[rank] = {lodging};
    if (current.contains(m)) keepers.push_back(cluster_->keepers()[m]);
  }
  auto calling = cluster_->calls().ask_each(calls, cluster_->deadline_s());
  auto called = co_await calling;
  for (auto& reply : called) reply.get();

  auto get_roster = last_roster(current, last);
  const std::optional<Roster> roster = co_await get_roster;
  if (!roster) co_return std::nullopt;
  // A small job on a few of the run's machines must not take the others for lost.
  const auto machines = std::ssize(roster->groups[0]);
  if (2 * std::ssize(current) < machines ||
      std::ssize(cluster_->names()) < machines - std::max<std::int64_t>(machines / 4, 1)) {
    co_return std::nullopt;
  }
  auto get_manifest = fetch<Manifest>(current, manifest_name(best));
  std::optional<Manifest> manifest = co_await get_manifest;
  if (!manifest) co_return std::nullopt;

  Ward ward{&stores, *roster, std::move(*manifest), std::move(outdated), {}, {}, {}};
  const request::Inspect inspect{Place::other};
  auto round = cluster_->calls().ask_all(keepers, inspect, cluster_->deadline_s());
  auto replies = co_await round;
  throw_if_final(replies);
  for (auto& reply : replies) {
    if (reply.error) continue;
    if (reply.value.owner != last) co_return std::nullopt;
    const int machine = cluster_->placement().machine_of(reply.rank);
    for (const PieceId& piece : std::exchange(reply.value.pieces, {}))
      ward.holders[piece].push_back(machine);
    ward.inventories[machine] = std::move(reply.value);
  }
  co_return ward;
}

Task<> Steward::find_sets(Ward& ward, std::function<bool(const Manifest::Part&)> wanted) const {
  ward.sets = ward.manifest.sets;
  const auto parts = ward.manifest.parts();
  for (const auto& part : parts) {
    if (!wanted(part) || std::ranges::count(ward.manifest.sets, part.set, &PieceSet::id) > 0)
      continue;
    auto get = fetch<PartList>(*ward.stores, list_name(part.set));
    if (auto list = co_await get; list && list->set.id == part.set)
      ward.sets.push_back(std::move(list->set));
  }
  for (PieceSet& set : ward.sets) {
    for (int p = 0; p < std::ssize(set.pieces); ++p)
      set.pieces[p].holders = ward.holders[{set.id, p}];
  }
}

Task<> Steward::tend_next() {
  if (!untended_) untended_ = co_await list();
  if (untended_->empty()) co_return;
  const Stores stores = std::move(untended_->back());
  untended_->pop_back();
  try {
    co_await tend(stores);
  } catch (const Error& error) {
    cluster_->world().say(
        fmt::format("the run of {} may lack copies: {}", folder_of(stores), error.what()));
  }
}

Task<> Steward::tend(const Stores& stores) {
  std::optional<Ward> ward = co_await call_on(stores);
  if (!ward) co_return;
  const std::uint64_t run = ward->roster.start.incarnation.run();
  // Its folder may be one that only an absent machine sees.
  const auto is_here = [this](const std::string& name) {
    return std::ranges::count(cluster_->names(), name) > 0;
  };
  const bool has_saved = ward->manifest.state().id.incarnation.run() == run;
  if (!has_saved && std::ranges::all_of(ward->roster.groups[0], is_here) &&
      std::ranges::all_of(stores, [](const auto& store) { return store.second.is_forsaken; })) {
    const request::Evict evict{run};
    auto round = cluster_->calls().ask_all(cluster_->keepers(), evict, cluster_->deadline_s());
    co_await round;
  } else if (ward->is_at_rest()) {
    co_await repair(*ward);
  }
}

Task<> Steward::repair(Ward& ward) {
  const Manifest& manifest = ward.manifest;
  const auto lacks = [&](const SetId& set, int least) {
    least = std::min<int>(least, std::ssize(cluster_->names()));
    return ward.has_piece(set, [=](int copies) { return copies < least; });
  };
  const auto lacks_manifest = [&](int machine) {
    return !ward.inventories.contains(machine) ||
           std::ranges::count(ward.inventories[machine].manifests, manifest.id()) == 0;
  };
  const auto with_manifest = std::ranges::count_if(
      ward.inventories, [&](const auto& store) { return !lacks_manifest(store.first); });
  const auto left_out =
      std::ssize(*ward.stores) - std::ssize(ward.inventories) - std::ssize(ward.outdated);
  bool is_short = with_manifest < std::min<std::int64_t>(std::ssize(ward.roster.groups[0]),
                                                         cluster_->sound_disks() - left_out);
  bool has_extra = false;
  bool lacks_extra = false;
  const auto count = [&](const SetId& set, int least, int wanted) {
    is_short |= lacks(set, least);
    lacks_extra |= lacks(set, wanted);
    has_extra |= wanted > least && ward.has_piece(set, [=](int copies) { return copies > least; });
  };
  for (const PieceSet& set : manifest.sets)
    count(set.id, manifest.copies_of(manifest.state()), manifest.copies_of(set));
  for (const auto& part : manifest.parts())
    count(part.set, manifest.least_copies_of(*part.series), part.series->copies);
  // Full disks give up all the extra copies, and a machine that is gone takes only some.
  is_short |= has_extra && lacks_extra && with_manifest < std::ssize(ward.roster.groups[0]);
  if (!is_short) co_return;

  cluster_->world().say(
      fmt::format("the run of {} has lost copies, which are made again", folder_of(*ward.stores)));
  repaired_[ward.roster.start.incarnation.run()] = ward.holders;
  const std::function all = [](const Manifest::Part&) { return true; };
  co_await find_sets(ward, all);
  const std::set<int> lodged = co_await lodge(ward);
  co_await copy_pieces(ward, lodged);
  if (std::ssize(lodged) <
      std::min<std::int64_t>(manifest.copies_of(manifest.state()), std::ssize(cluster_->names()))) {
    cluster_->world().say(
        fmt::format("the run of {} still LACKS copies: too few machines can take them",
                    folder_of(*ward.stores)));
  }

  // The manifest comes last, so that the next start goes on if this one is cut short.
  std::vector<int> lacking;
  for (const int machine : lodged) {
    if (lacks_manifest(machine)) lacking.push_back(cluster_->keepers()[machine]);
  }
  const auto put = [&](std::string name, Buffer bytes) {
    const request::PutRecord record{Place::other, std::move(name), std::move(bytes)};
    return cluster_->calls().ask_all(lacking, record, cluster_->deadline_s());
  };
  for (const PieceSet& set : std::span(ward.sets).subspan(manifest.sets.size())) {
    auto round = put(list_name(set.id), seal(PartList::of(set)));
    throw_if_final(co_await round);
  }
  auto noted = put(kNoteName, seal(ward.roster));
  throw_if_final(co_await noted);
  auto round = put(manifest_name(manifest.id()), seal(manifest));
  throw_if_final(co_await round);
  request::Log log{Event("copies_restored", manifest.id().step), Sync::with_name};
  log.event->with("checkpoint", set_name(manifest.id()));
  log.place = Place::other;
  auto logged = cluster_->calls().ask_all(lacking, log, cluster_->deadline_s());
  co_await logged;
}

Task<std::set<int>> Steward::lodge(const Ward& ward) const {
  std::vector<int> keepers;
  for (int m = 0; m < std::ssize(cluster_->keepers()); ++m) {
    if (cluster_->placement().is_excluded(m)) continue;
    if (ward.inventories.contains(m) || ward.outdated.contains(m) || !ward.stores->contains(m))
      keepers.push_back(cluster_->keepers()[m]);
  }
  const std::string folder = folder_of(*ward.stores);
  const request::Lodge request{folder.empty() ? "" : folder + '\n'};
  auto round = cluster_->calls().ask_all(keepers, request, cluster_->deadline_s());
  const auto replies = co_await round;
  throw_if_final(replies);
  std::set<int> lodged;
  for (const auto& reply : replies) {
    if (!reply.error) lodged.insert(cluster_->placement().machine_of(reply.rank));
  }
  co_return lodged;
}

Task<> Steward::copy_pieces(Ward& ward, std::set<int> lodged) const {
  const Placement& placement = cluster_->placement();
  std::set<int> failed;
  for (int m = 0; m < std::ssize(cluster_->keepers()); ++m) {
    if (!lodged.contains(m)) failed.insert(m);
  }
  const bool is_spread = cluster_->outlives_two() &&
                         ward.manifest.copies_of(ward.manifest.state()) == 2 &&
                         cluster_->settings().stage_of(ward.manifest).is_finished;
  // Every piece gets its second copy before any gets a third.
  for (int copies = 2, round = 0; copies <= std::ssize(lodged) && round < kMostRounds;) {
    std::vector<std::pair<int, Order>> orders;
    std::vector<std::vector<int>*> owners;
    bool wants_more = false;
    for (PieceSet& set : ward.sets) {
      int wanted = ward.manifest.copies_of(set);
      if (set.id == ward.manifest.state().id && is_spread) wanted = std::max(wanted, 3);
      wants_more |= wanted > copies;
      for (int p = 0; p < std::ssize(set.pieces) && wanted >= copies; ++p) {
        std::vector<int>& holders = set.pieces[p].holders;
        if (holders.empty() || std::ssize(holders) >= copies) continue;
        const auto machine = placement.next_holder(p, 1, holders, failed);
        if (!machine) continue;
        const int rank = placement.handler(p, *machine);
        Order& order = orders.emplace_back(rank, cluster_->order(set, p, rank)).second;
        for (Source& source : order.sources) source.place = Place::other;
        owners.push_back(&holders);
      }
    }
    const Failures failures =
        co_await cluster_->copy(orders, Place::other, cluster_->long_deadline_s());
    bool has_failed = false;
    for (std::size_t i = 0; i < orders.size(); ++i) {
      const int machine = placement.machine_of(orders[i].first);
      if (failures[i].empty()) owners[i]->push_back(machine);
      if (failures[i].empty() || !failed.insert(machine).second) continue;
      has_failed = true;
      cluster_->world().say(fmt::format("{}: {}", cluster_->names()[machine], failures[i]));
    }
    if (!has_failed && !wants_more) break;
    ++(has_failed ? round : copies);
  }
}

Task<bool> Steward::shed_next() {
  if (!unshed_) {
    // They are taken from the back, so the repairs are undone last.
    const std::vector<Stores> runs = co_await list();
    unshed_.emplace();
    for (const bool undoes : {true, false}) {
      for (const Stores& stores : runs) {
        if (!undoes || repaired_.contains(stores.begin()->second.lodging.owner.run()))
          unshed_->emplace_back(stores, undoes);
      }
    }
  }
  while (!unshed_->empty()) {
    const std::pair<Stores, bool> next = std::move(unshed_->back());
    unshed_->pop_back();
    try {
      if (const bool has_shed = co_await shed(next.first, next.second); has_shed) co_return true;
    } catch (const Error& error) {
      cluster_->world().say(fmt::format("the run of {} keeps its extra copies: {}",
                                        folder_of(next.first), error.what()));
    }
  }
  co_return false;
}

Task<bool> Steward::shed(const Stores& stores, bool undoes_repair) const {
  std::optional<Ward> ward = co_await call_on(stores);
  if (!ward || !ward->is_at_rest()) co_return false;
  const std::function has_extra = [&](const Manifest::Part& part) {
    const int least = ward->manifest.least_copies_of(*part.series);
    return undoes_repair || ward->has_piece(part.set, [=](int copies) { return copies > least; });
  };
  co_await find_sets(*ward, has_extra);

  bool has_shed = false;
  for (PieceSet& set : ward->sets) {
    const int least = ward->manifest.least_copies_of(set);
    std::vector<Need> needs = needs_of(set, {least, least});
    if (undoes_repair) {
      const auto& before = repaired_.at(ward->roster.start.incarnation.run());
      for (Need& need : needs) {
        const auto held = before.find({set.id, need.rank});
        if (held == before.end() || held->second.empty()) continue;
        const int copies = std::min<int>(least, std::ssize(held->second));
        need.quota = {copies, copies};
      }
    }
    auto work = cluster_->shed_copies(std::move(needs), Place::other);
    if (const bool had_extra = co_await work; had_extra) has_shed = true;
  }
  if (has_shed) {
    cluster_->world().say(
        fmt::format("the disks are full, so the run of {} gives up {}", folder_of(stores),
                    undoes_repair ? "the copies that were just made, and LACKS them again"
                                  : "its extra copies"));
  }
  co_return has_shed;
}

Task<> Steward::find_unarchived(std::set<std::uint64_t> opened, bool only_at_rest) {
  if (!cluster_->settings().asking.is_of_this_command) co_return;
  const std::vector<Stores> runs = co_await list();
  for (const Stores& stores : runs) {
    const auto owner = [](const auto& store) { return store.second.lodging.owner; };
    const auto names_archive = [&](const auto& store) {
      return std::pair(owner(store), !store.second.archive.empty());
    };
    const Tenant& last = std::ranges::max_element(stores, {}, names_archive)->second;
    if (last.archive.empty() || opened.contains(last.lodging.owner.run())) continue;
    try {
      if (const bool lacks = co_await is_behind(stores, last.archive, only_at_rest); !lacks)
        continue;
    } catch (const Error& error) {
      cluster_->world().say(error.what());
      continue;
    }
    archive_behind_ = last.archive;
    co_return;
  }
}

Task<bool> Steward::is_behind(const Stores& stores, std::string archive, bool only_at_rest) const {
  std::set<SetId> saved;
  for (const auto& store : stores)
    saved.insert(store.second.manifests.begin(), store.second.manifests.end());
  if (saved.empty()) co_return false;
  const SetId best = best_first(saved).front();
  const request::CallOn call{{std::move(archive), {}}};
  auto calling = cluster_->calls().ask(0, call, cluster_->deadline_s());
  co_await calling;
  const request::Inspect inspect{Place::other};
  auto round = cluster_->calls().ask_all(std::vector(1, 0), inspect, cluster_->deadline_s());
  const auto replies = co_await round;
  const auto is_as_far = [&](const SetId& id) {
    return std::pair(id.step, id) >= std::pair(best.step, best);
  };
  if (std::ranges::any_of(replies[0].value.manifests, is_as_far)) co_return false;

  const std::optional<Ward> ward = co_await call_on(stores);
  const Settings& settings = cluster_->settings();
  if (!ward) co_return false;
  // It may have ended since the archive was listed, or an outdated roster have named that.
  if (ward->roster.archive.empty() || (only_at_rest && !ward->is_at_rest())) co_return false;
  co_return settings.asking.is_of_this_command(settings.stage_of(ward->manifest),
                                               ward->manifest.summary.ledger);
}

}  // namespace sbx::checkpoint
