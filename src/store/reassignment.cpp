#include "store/reassignment.hpp"

#include <algorithm>
#include <atomic>
#include <map>
#include <set>
#include <tuple>

#include "store/holdings.hpp"
#include "store/store_finder.hpp"
#include "store/survey.hpp"

namespace sbx::checkpoint {
namespace {

struct Claimed {
  std::string name;
  Incarnation owner;
  std::vector<SetId> manifests;
  PieceIds pieces;
  bool is_left = false;  ///< Its machine is not in the job.
  std::string log{};     ///< Its first lines, which a backup shares.

  /// A start that was refused, or killed early, may have claimed stores that hold nothing.
  std::pair<bool, Incarnation> worth() const { return {!manifests.empty(), owner}; }
};

std::optional<Claimed> examine(FileSystem& files, const Path& root) {
  const Inventory inventory = Store(files, root).inventory();
  if (inventory.owner == Incarnation{}) return std::nullopt;
  return Claimed{root.filename(), inventory.owner, inventory.manifests, inventory.pieces};
}

/// Those of the run that last started in the folder. The best come first, and of those the job's
/// own. A backup's name is longer than its original's.
std::vector<Claimed> stores_of_run(FileSystem& files, const Path& folder,
                                   const std::vector<std::string>& names,
                                   const std::set<std::string>& own) {
  // On a shared file system each call waits for a round trip.
  constexpr std::size_t kReaders = 32;
  std::vector<std::optional<Claimed>> found(names.size());
  std::atomic<std::size_t> next = 0;
  const std::function<void()> read = [&] {
    for (std::size_t i = next++; i < names.size(); i = next++) {
      try {
        auto store = examine(files, folder / names[i]);
        if (store) store->log = head_of_log(folder / names[i]);
        found[i] = std::move(store);
      } catch (const std::exception&) {
        continue;  // It would serve no machine.
      }
    }
  };
  files.side_by_side(std::vector(std::min(kReaders, names.size()), read));
  std::vector<Claimed> stores;
  for (const auto& store : found) {
    if (store) stores.emplace_back(*store).is_left = !own.contains(store->name);
  }
  std::ranges::sort(stores, [](const Claimed& a, const Claimed& b) {
    return std::tuple(b.worth(), a.is_left, a.name.size(), a.name) <
           std::tuple(a.worth(), b.is_left, b.name.size(), b.name);
  });
  if (stores.empty()) return stores;
  const Incarnation last = Store(files, folder / kOutStoreName).owner().value_or(stores[0].owner);
  std::erase_if(stores, [&](const Claimed& store) { return store.owner.run() != last.run(); });
  return stores;
}

/// Those of the furthest checkpoint that any of the stores has.
std::set<SetId> sets_needed(FileSystem& files, const Path& folder,
                            const std::vector<Claimed>& stores) {
  std::set<SetId> checkpoints;
  for (const Claimed& store : stores)
    checkpoints.insert(store.manifests.begin(), store.manifests.end());
  if (checkpoints.empty()) return {};
  const SetId furthest = best_first(checkpoints).front();
  std::set<SetId> sets;
  for (const Claimed& store : stores) {
    if (!sets.empty() || std::ranges::count(store.manifests, furthest) == 0) continue;
    const Buffer bytes = Store(files, folder / store.name).read_record(manifest_name(furthest));
    const auto manifest = unseal_if_whole<Manifest>(bytes);
    if (!manifest) continue;
    for (const PieceSet& set : manifest->sets) sets.insert(set.id);
    for (const auto& part : manifest->parts()) sets.insert(part.set);
  }
  return sets;
}

/// Keeps the first `count`, and links the files of the rest into those. Nothing if they are too few
/// to start on, so that such a refusal changes no file.
std::vector<Claimed> fold(FileSystem& files, const Path& folder, std::vector<Claimed> stores,
                          std::size_t count, const std::set<SetId>& needed) {
  const auto latest = stores.front().worth();
  if (2 * count <= static_cast<std::size_t>(std::ranges::count(stores, latest, &Claimed::worth)))
    return {};
  for (std::size_t i = count; i < stores.size(); ++i) {
    std::set<SetId> sets = needed;
    // The checkpoint before is what a restart falls back on.
    for (const PieceId& piece : stores[i].pieces) {
      if (stores[i].worth() == latest) sets.insert(piece.set);
    }
    Store(files, folder / stores[i].name).lend(sets, Store(files, folder / stores[i % count].name));
  }
  stores.resize(count);
  return stores;
}

/// Leaves out the last stores that the others can make up for, until `count` are left.
std::vector<Claimed> choose(FileSystem& files, const Path& folder, std::vector<Claimed> stores,
                            std::size_t count) {
  if (stores.size() <= count) return stores;
  const std::set<SetId> needed = sets_needed(files, folder, stores);
  std::map<PieceId, int> copies;
  for (const Claimed& store : stores) {
    for (const PieceId& piece : store.pieces) ++copies[piece];
  }
  const auto is_last = [&](const PieceId& id) {
    return needed.contains(id.set) && copies[id] == 1;
  };
  std::vector<Claimed> all = stores;
  for (auto at = stores.end(); at != stores.begin() && stores.size() > count;) {
    if (std::ranges::any_of((--at)->pieces, is_last)) continue;
    for (const PieceId& piece : at->pieces) --copies[piece];
    at = stores.erase(at);
  }
  if (stores.size() > count) return fold(files, folder, std::move(all), count, needed);
  return stores;
}

}  // namespace

std::string store_name(std::string machine) {
  std::ranges::replace(machine, '/', '_');
  return kStorePrefix + machine;
}

std::vector<std::string> reassign_stores(FileSystem& files, const Path& folder,
                                         const std::vector<std::string>& own) {
  std::vector<std::string> offered(own.size());
  const std::set present(own.begin(), own.end());
  std::vector<std::string> names = files.list(folder);
  std::erase_if(names, [](const std::string& name) { return !name.starts_with(kStorePrefix); });
  if (std::ranges::all_of(names, [&](auto& name) { return present.contains(name); }))
    return offered;

  std::set<std::string> logs;
  std::vector<Claimed> stores;
  for (Claimed& store : stores_of_run(files, folder, names, present)) {
    const bool is_backup = !store.log.empty() && !logs.insert(store.log).second;
    if (!store.is_left || !is_backup) stores.push_back(std::move(store));
  }
  std::set<std::string> kept;
  std::vector<std::string> left;
  for (const Claimed& store : choose(files, folder, std::move(stores), own.size()))
    store.is_left ? left.push_back(store.name) : void(kept.insert(store.name));
  // Machines that have no store go first, so that older stores stay in use if there is room.
  auto next = left.begin();
  for (const int has_store : {0, 1}) {
    for (std::size_t m = 0; m < own.size() && next != left.end(); ++m) {
      if (!kept.contains(own[m]) && std::ranges::count(names, own[m]) == has_store)
        offered[m] = *next++;
    }
  }
  return offered;
}

bool supersedes(FileSystem& files, const Path& offered, const Path& own) {
  const auto other = examine(files, offered);
  const auto held = examine(files, own);
  if (!other || !held) return other.has_value();
  return held->owner.run() == other->owner.run() && held->worth() <= other->worth();
}

}  // namespace sbx::checkpoint
