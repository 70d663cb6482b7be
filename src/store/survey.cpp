#include "store/survey.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <fstream>
#include <functional>
#include <sstream>

#include "sbx/error.hpp"
#include "store/earlier_results.hpp"
#include "store/reassignment.hpp"
#include "store/rescue.hpp"
#include "store/store_finder.hpp"

namespace sbx::checkpoint {
namespace {

namespace fs = std::filesystem;

Error no_store(const Path& path) {
  return {Exit::bad_input, fmt::format("{} is no store, and has none inside it", path.string())};
}

Error unreadable(const Path& path, const std::error_code& error) {
  return {Exit::bad_input,
          fmt::format("cannot look for stores in {}: {}. Mend it, or name the stores",
                      path.string(), error.message())};
}

/// What cannot be looked at may be a store, so only what is surely not there counts as absent.
bool is_absent(const std::error_code& error) {
  return error == std::errc::no_such_file_or_directory || error == std::errc::not_a_directory ||
         error == std::errc::too_many_symbolic_link_levels;
}

fs::file_status status_of(const Path& path) {
  std::error_code error;
  const fs::file_status status = fs::status(path, error);
  if (error && !is_absent(error)) throw unreadable(path, error);
  return status;
}

bool has(const Path& folder, const char* name) { return fs::exists(status_of(folder / name)); }

bool lies_in(const Path& path, const Path& folder) {
  return std::ranges::mismatch(folder, path).in1 == folder.end();
}

std::vector<Path> entries_of(const Path& folder) {
  std::error_code error;
  const fs::directory_iterator entries(folder, error);
  if (error && !is_absent(error)) throw unreadable(folder, error);
  return {begin(entries), end(entries)};
}

/// A user's own folder may be called `checkpoints` too, and a purge may have taken a store's.
bool is_store(const Path& folder, std::string_view marker) {
  if (marker != kCheckpointsFolder) return has(folder, marker.data());
  if (has(folder, kEventsName) && (has(folder, kFoldersName) || has(folder, "drafts"))) return true;
  const auto is_owner = [](const Path& path) { return parse_folder_name(path.filename()); };
  return std::ranges::any_of(entries_of(folder / kCheckpointsFolder),
                             [&](const Path& path) { return is_owner(path).has_value(); });
}

void find_stores(const Path& folder, const char* marker, SetAside aside, std::set<Path>& visited,
                 std::set<Path>& found) {
  std::error_code ignored;
  if (!fs::is_directory(status_of(folder))) return;
  const Path real = fs::canonical(folder, ignored);
  if (!visited.insert(real).second) return;
  if (is_store(real, marker)) found.insert(real);
  for (const Path& inner : entries_of(real)) {
    const std::string name = inner.filename();
    // A link to a folder above would bring in every run there is.
    const Path target = fs::is_symlink(inner, ignored) ? fs::canonical(inner, ignored) : inner;
    if (name == "lost+found" || parse_folder_name(name) || lies_in(real, target)) continue;
    if (name == kEarlierFolder && aside == SetAside::skipped && found.contains(real)) continue;
    find_stores(inner, marker, aside, visited, found);
  }
}

/// One store, and what it says of itself.
struct Found {
  Path root;
  std::optional<Role> role;  ///< Nothing if it has lost the files that would tell.
  std::set<std::uint64_t> ids;
  std::set<std::uint64_t> writers;
  std::set<Path> folders;
  Path home;            ///< The folder around it, or around the machine's store that it lies in.
  std::string machine;  ///< The same for a store and its backup. Empty if it is not known.
  std::int64_t reach = -1;  ///< The step of its furthest manifest.
  SetId newest;             ///< Of its manifests. An array that is kept after the end adds one.
  Incarnation owner;
  bool has_roster = false;
  std::set<Path> backups;

  bool is_shared() const { return root.parent_path().filename() == kRunsFolder; }
};
using Group = std::vector<Found>;

Found examine(FileSystem& files, const Path& root) {
  const Store store(files, root);
  const Inventory inventory = store.inventory();
  Found found;
  found.root = root;
  if (inventory.start) found.ids.insert(inventory.start->incarnation.run());
  if (inventory.mark) found.ids.insert(inventory.mark->saved.incarnation.run());
  for (const SetId& id : inventory.manifests) {
    found.ids.insert(id.incarnation.run());
    found.reach = std::max(found.reach, id.step);
    found.newest = std::max(found.newest, id);
  }
  found.owner = inventory.owner;
  found.has_roster = inventory.start.has_value();
  for (const PieceId& id : inventory.pieces) found.writers.insert(id.set.incarnation.run());
  std::istringstream folders(store.folders());
  for (std::string line; std::getline(folders, line);) found.folders.insert(line);

  const std::string name = root.filename();
  const Path around = root.parent_path();
  found.home = found.is_shared() ? around.parent_path().parent_path() : around;
  const bool has_files = inventory.start || !inventory.pieces.empty() || found.reach >= 0;
  if (name == kOutStoreName) {
    found.role = Role::out;
    found.folders.insert(around);
  } else if (inventory.mark) {
    found.role = has_files ? Role::archive : Role::out;
  } else if (found.folders.empty() && name.starts_with(kStorePrefix)) {
    found.role = Role::machine;
    found.folders.insert(around);
    found.machine = has(root, kEventsName) ? head_of_log(root) : name;
  } else if (has(root, kEventsName) || !found.folders.empty()) {
    found.role = Role::machine;
    found.machine = head_of_log(root);
  } else if (found.ids.empty()) {
    found.ids.insert(inventory.owner.run());  // A purge has left only its folders.
  }
  return found;
}

template <class Key>
bool share(const std::set<Key>& a, const std::set<Key>& b) {
  return std::ranges::any_of(a, [&](const Key& key) { return b.contains(key); });
}

/// Only the ids that runs have join stores. Names are given to one run after another.
std::vector<Group> group_by_id(const Group& stores) {
  std::vector<std::pair<std::set<std::uint64_t>, Group>> runs;
  for (const Found& store : stores) {
    if (store.ids.empty()) continue;
    const auto is_other = [&](const auto& run) { return !share(store.ids, run.first); };
    auto same = std::partition(runs.begin(), runs.end(), is_other);
    if (same == runs.end()) same = runs.emplace(same);
    for (auto part = same + 1; part != runs.end(); ++part) {
      same->first.merge(part->first);
      std::ranges::move(part->second, std::back_inserter(same->second));
    }
    runs.erase(same + 1, runs.end());
    same->first.insert(store.ids.begin(), store.ids.end());
    same->second.push_back(store);
  }
  std::vector<Group> groups;
  groups.reserve(runs.size());
  for (auto& run : runs) groups.push_back(std::move(run.second));
  return groups;
}

std::string log_of(const Found& store) {
  std::ostringstream text;
  text << std::ifstream(store.root / kEventsName).rdbuf();
  return text.str();
}

/// Such as `store.bak`, which lies beside its original and has not been run since. Nothing tells
/// which of two with the same log is the original.
bool is_backup_of(const Found& store, const Found& original) {
  if (store.machine.empty() || store.machine != original.machine || store.home != original.home)
    return false;
  const std::string own = log_of(store);
  const std::string other = log_of(original);
  if (own != other) return other.starts_with(own);
  return store.root > original.root;
}

/// A backup that was put on another machine begins with the same log. But once a start has used
/// both stores, their logs part.
void tell_machines_apart(Group& group) {
  std::map<std::string, Group> by_machine;
  for (const Found& store : group) {
    if (!store.machine.empty()) by_machine[store.machine].push_back(store);
  }
  for (Found& store : group) {
    const Group& twins = by_machine[store.machine];
    if (twins.size() < 2) continue;
    const std::string own = log_of(store);
    std::size_t parting = 0;
    for (const Found& twin : twins) {
      if (twin.owner != store.owner) continue;
      const std::string other = log_of(twin);
      const auto at = std::ranges::mismatch(own, other);
      if (at.in1 != own.end() && at.in2 != other.end())
        parting = std::max<std::size_t>(parting, at.in1 - own.begin() + 1);
    }
    if (parting > 0) store.machine = own.substr(0, parting);
  }
}

/// Of one machine's stores, those that are no backups, each with its own backups.
Group originals_of(const Group& twins) {
  Group originals;
  for (const Found& store : twins) {
    const auto is_its_original = [&](const Found& other) {
      return &other != &store && is_backup_of(store, other);
    };
    if (std::ranges::any_of(twins, is_its_original)) continue;
    Found& original = originals.emplace_back(store);
    for (const Found& other : twins) {
      if (&other != &store && is_backup_of(other, store)) original.backups.insert(other.root);
    }
  }
  return originals;
}

/// How alike two stores' paths are: from the start, and then in their last names.
std::pair<std::ptrdiff_t, bool> likeness(const Path& a, const Path& b) {
  return {std::distance(a.begin(), std::ranges::mismatch(a, b).in1), a.filename() == b.filename()};
}

/// Gives each part at most one store of a machine, the one that lies nearest to its first store.
std::vector<Group> deal_out(std::vector<Group> machines) {
  std::ranges::stable_sort(machines, std::greater(), &Group::size);
  std::vector<Group> parts;
  for (const Group& twins : machines) {
    if (parts.empty()) {
      for (const Found& store : twins) parts.emplace_back(1, store);
      continue;
    }
    std::multimap<std::pair<std::ptrdiff_t, bool>, std::pair<Group*, const Found*>, std::greater<>>
        pairs;
    for (Group& part : parts) {
      for (const Found& store : twins)
        pairs.emplace(likeness(part[0].root, store.root), std::pair(&part, &store));
    }
    std::set<const void*> taken;
    for (const auto& [rank, pair] : pairs) {
      if (taken.contains(pair.first) || taken.contains(pair.second)) continue;
      taken.insert({pair.first, pair.second});
      pair.first->push_back(*pair.second);
    }
  }
  return parts;
}

/// A copy has its original's id. It shows as a second store of one machine, or a second archive.
std::vector<Group> split_copies(Group group) {
  // Machines have logs, so a lone store with neither a log nor a mark is what is left of an
  // archive.
  const auto unknown = std::ranges::count(group, std::optional<Role>(), &Found::role);
  for (Found& store : group)
    store.role = store.role.value_or(unknown == 1 ? Role::archive : Role::machine);
  std::ranges::sort(group, [](const Found& a, const Found& b) {
    return std::tie(a.role, b.reach, b.newest, a.root) <
           std::tie(b.role, a.reach, a.newest, b.root);
  });
  tell_machines_apart(group);
  std::map<std::string, Group> by_machine;
  for (const Found& store : group) {
    if (store.role == Role::machine)
      by_machine[store.machine.empty() ? store.root.string() : store.machine].push_back(store);
  }
  std::vector<Group> machines;
  machines.reserve(by_machine.size());
  for (const auto& entry : by_machine) machines.push_back(originals_of(entry.second));
  std::vector<Group> parts = deal_out(std::move(machines));

  const bool has_copies =
      parts.size() > 1 || std::ranges::count(group, Role::archive, &Found::role) > 1;
  for (const Found& store : group) {
    if (store.role == Role::machine) continue;
    const auto fits = [&](const Group& part) {
      if (store.role == Role::archive && part.back().role == Role::archive) return false;
      return !has_copies || std::ranges::count(part, store.home, &Found::home) > 0;
    };
    auto part = std::ranges::find_if(parts, fits);
    if (part == parts.end()) {
      part = store.role == Role::out && !parts.empty() ? parts.begin() : parts.emplace(parts.end());
    }
    part->push_back(store);
  }
  return parts;
}

void add(StoredRun& run, const Found& store) {
  run.stores.insert(store.root);
  run.roles[store.root] = store.role.value_or(Role::machine);
  run.ids.insert(store.ids.begin(), store.ids.end());
  run.writers.insert(store.writers.begin(), store.writers.end());
  run.reach = std::max(run.reach, store.reach);
  run.backups.insert(store.backups.begin(), store.backups.end());
  run.folders.insert(store.folders.begin(), store.folders.end());
  if (store.is_shared()) {
    run.places.insert(store.root.filename());
  } else if (store.folders.empty()) {
    run.places.insert(store.role == Role::archive ? store.root : store.home);
  }
}

/// A store that has lost everything, or is an idle spare's, can only be placed by its names.
void place_blank(const Found& store, std::vector<StoredRun>& runs) {
  StoredRun alone;
  add(alone, store);
  const bool has_name = !store.folders.empty() || store.is_shared();
  const auto fits = [&](const StoredRun& run) {
    if (!has_name) return runs.size() == 1;
    return share(run.folders, alone.folders) ||
           (store.is_shared() && share(run.places, alone.places));
  };
  if (const auto run = std::ranges::find_if(runs, fits); run != runs.end()) {
    has_name ? add(*run, store) : void(run->stores.insert(store.root));
    run->roles.merge(alone.roles);
  } else if (has_name || runs.empty()) {
    runs.push_back(std::move(alone));
  }
}

/// A start was killed as it made this branch. It has only links to its original's pieces.
bool has_never_begun(FileSystem& files, const Group& group) {
  return std::ranges::all_of(group, [&](const Found& store) {
    const std::uint64_t run = store.owner.run();
    return store.role.value_or(Role::machine) == Role::machine && !store.has_roster &&
           !store.writers.contains(run) && is_unadopted_branch(files, store.root, run);
  });
}

/// Whether a machine that has both runs has given the folders of `earlier` to `later`.
bool has_handed_over(const StoredRun& earlier, const StoredRun& later) {
  const auto files = posix_file_system();
  return !earlier.folders.empty() && std::ranges::any_of(later.stores, [&](const Path& store) {
    const auto leads_here = [&](const Path& name) { return name_leads_to(*files, name, store); };
    return std::ranges::count(earlier.stores, base_of(store), base_of) > 0 &&
           std::ranges::all_of(earlier.folders, leads_here);
  });
}

std::string names_of(const std::vector<StoredRun>& runs) {
  constexpr std::size_t kMostShown = 8;
  std::vector<std::string> names;
  for (std::size_t i = 0; i < std::min(runs.size(), kMostShown); ++i) {
    names.push_back(runs[i].name());
  }
  return fmt::format("{}{}", fmt::join(names, ", "),
                     runs.size() > kMostShown ? ", and more that sbx ls lists" : "");
}

}  // namespace

std::string head_of_log(const Path& root) {
  std::ifstream log(root / kEventsName);
  std::string head;
  for (std::string line; std::getline(log, line);) {
    head += line;
    if (line.find("\"copy_written\"") != std::string::npos) return head;
  }
  return {};
}

bool StoredRun::has(Role role) const {
  return std::ranges::any_of(roles, [&](const auto& store) { return store.second == role; });
}

Survey::Survey(const std::vector<Path>& paths, const char* marker, SetAside aside) : paths_(paths) {
  if (paths.empty()) throw Error(Exit::bad_input, "no store was given");
  std::set<Path> visited;
  std::set<Path> roots;
  for (const Path& path : paths) {
    if (!fs::exists(path)) throw no_store(path);
    find_stores(path, marker, aside, visited, roots);
  }
  const auto files = posix_file_system();
  Group stores;
  for (const Path& root : roots) {
    Found store = examine(*files, root);
    if (store.reach >= 0 || !has(root, kRescuingName)) stores.push_back(std::move(store));
  }
  for (Group& group : group_by_id(stores)) {
    if (has_never_begun(*files, group)) continue;
    for (const Group& part : split_copies(std::move(group))) {
      StoredRun& run = runs_.emplace_back();
      for (const Found& store : part) add(run, store);
    }
  }
  std::ranges::stable_sort(stores, {}, [](const Found& store) { return store.folders.empty(); });
  for (const Found& store : stores) {
    if (store.ids.empty()) place_blank(store, runs_);
  }
  for (const Path& folder : visited) {
    if (folder.parent_path().filename() != kRescuedFolder) continue;
    const auto is_of = [&](std::uint64_t id) {
      return folder == rescued_folder(folder.parent_path().parent_path(), id);
    };
    for (StoredRun& run : runs_) {
      if (std::ranges::any_of(run.ids, is_of)) run.rescued.insert(folder);
    }
  }
  std::ranges::stable_sort(runs_, {}, &StoredRun::name);
}

std::vector<StoredRun> Survey::of_folder(const Path& folder) const {
  std::vector<StoredRun> found = runs_;
  const auto narrow = [&](const auto& fits) {
    if (std::ranges::none_of(found, fits)) return false;
    std::erase_if(found, std::not_fn(fits));
    return true;
  };
  const auto narrow_by_name = [&](const auto& fits) {
    return narrow([&](const StoredRun& run) {
      const auto is_named = [&](auto& store) {
        return store.second == Role::archive && fits(store.first);
      };
      return fits(run.name()) || std::ranges::any_of(run.folders, fits) ||
             std::ranges::any_of(run.roles, is_named);
    });
  };
  const Path whole = normal_path(folder);
  const Path real = fs::weakly_canonical(whole);
  const Path out = real / kOutStoreName;
  const Inventory signs =
      fs::is_directory(out) ? Store(*posix_file_system(), out).inventory() : Inventory();
  const auto& mark = signs.mark;
  // Until the first save, only the folder's claim tells its run from an earlier one of the name.
  const auto has_claimed = [&](const StoredRun& run) {
    return run.ids.contains(signs.owner.run()) &&
           (run.folders.contains(whole) || run.folders.contains(real));
  };
  if (!mark && signs.owner != Incarnation{}) narrow(has_claimed);
  const auto has_mark = [&](auto& run) { return run.ids.contains(mark->saved.incarnation.run()); };
  if (mark && !narrow(has_mark)) return {};

  const std::string ending = '/' + (folder / "").lexically_normal().parent_path().string();
  const auto ends_so = [&](const Path& name) { return ('/' + name.string()).ends_with(ending); };
  if (narrow([&](const StoredRun& run) { return run.stores.contains(out); }) ||
      narrow_by_name([&](const Path& name) { return name == whole || name == real; }) || mark) {
    return found;
  }
  if (narrow_by_name(ends_so)) {
    // Of the runs that have had one folder in turn, its mark names the present one.
    const Path name = found.front().name();
    const bool is_one_folder =
        std::ranges::count(found, name, &StoredRun::name) == std::ssize(found);
    auto present =
        found.size() > 1 && is_one_folder && name.is_absolute() ? of_folder(name) : found;
    return present.empty() ? found : present;
  }
  // A run of a client that gave no checkpoint folder may have its other outputs anywhere.
  const bool may_be_any = runs_.size() == 1 && runs_[0].folders.empty() && fs::is_directory(real);
  return may_be_any && !has(real, kCheckpointsFolder) && runs_[0].has(Role::machine)
             ? found
             : std::vector<StoredRun>();
}

std::vector<StoredRun> Survey::select(const Path& folder) const {
  if (runs_.empty()) throw no_store(paths_.front());
  auto found = folder.empty() ? runs_ : of_folder(folder);
  if (!found.empty()) return found;
  throw Error(Exit::bad_input,
              fmt::format("these stores hold no run with the output folder {}. They hold: {}",
                          folder.string(), names_of(runs_)));
}

std::vector<StoredRun> Survey::select_with_copies(const Path& folder) const {
  const auto named = select(folder);
  if (folder.empty()) return runs_;
  std::vector<StoredRun> all;
  std::ranges::copy_if(runs_, std::back_inserter(all), [&](const StoredRun& run) {
    return std::ranges::any_of(named, [&](const StoredRun& one) {
      return run.stores == one.stores ||
             (one.has(Role::out) && !run.has(Role::out) && share(run.ids, one.ids));
    });
  });
  return all;
}

StoredRun Survey::only(const Path& folder) const {
  auto found = select(folder);
  if (found.size() == 1) return std::move(found.front());
  for (const StoredRun& run : found) {
    const auto came_before = [&](const StoredRun& other) {
      return &other == &run || (has_handed_over(other, run) && !has_handed_over(run, other));
    };
    if (!folder.empty() && std::ranges::all_of(found, came_before)) return run;
  }
  // A trial that went on from a run's archive is behind that run, and a restart would ignore it.
  const auto furthest = std::ranges::max_element(found, {}, &StoredRun::reach);
  // But of two bare archives, either may be the one that is wanted.
  const auto is_bare = [](const StoredRun& run) {
    return std::ranges::all_of(run.roles,
                               [](auto& store) { return store.second == Role::archive; });
  };
  const auto is_its_trial = [&](const StoredRun& run) {
    return run.reach < furthest->reach && share(run.writers, furthest->ids) && is_bare(run);
  };
  if (!is_bare(*furthest) && std::ranges::count_if(found, is_its_trial) + 1 == std::ssize(found))
    return std::move(*furthest);
  throw Error(
      Exit::bad_input,
      fmt::format("these stores hold {} runs, such as shots, a copy or a run from another job. "
                  "Give only one's stores, or name it by its output folder, with --folder or a "
                  "reader's option folder: {}",
                  found.size(), names_of(found)));
}

}  // namespace sbx::checkpoint
