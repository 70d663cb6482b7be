#include "store/store_finder.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <sstream>
#include <vector>

#include "base/checksum.hpp"
#include "sbx/error.hpp"

namespace sbx::checkpoint {
namespace {

constexpr std::size_t kMostLettersShown = 40;
constexpr const char* kRegisterName = "tenants";
/// The place that is the machine's store itself, and the key of the claims on it.
constexpr const char* kItself = ".";

std::string line_of(const Path& folder) {
  std::string text = folder.string();
  std::ranges::replace(text, '\n', '\r');
  return text + '\n';
}

Path own_place(const Path& folder) {
  const std::string line = line_of(folder);
  return fmt::format("{}/{}-{:016x}", kRunsFolder,
                     folder.filename().string().substr(0, kMostLettersShown),
                     base::checksum(std::as_bytes(std::span(line))));
}

std::string ending_of(std::uint64_t run) { return fmt::format("-{:08x}", run >> 32); }

/// Lines of a key and a place, each followed by a zero byte, which no path has.
class Register {
 public:
  Register(FileSystem& files, Path base) : files_(&files), base_(std::move(base)) {}

  /// In the order that they were added.
  std::vector<Path> places(const std::string& key) const {
    if (std::ranges::count(files_->list(base_), kRegisterName) == 0) return {};
    const Buffer bytes = files_->read(base_ / kRegisterName, 0, kMostRecordBytes);
    const std::string_view text(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    const std::string head = head_of(key);
    std::vector<Path> found;
    for (auto at = text.find(head); at != std::string::npos; at = text.find(head, at + 1)) {
      const std::string_view rest = text.substr(at + head.size());
      const std::string_view place = rest.substr(0, rest.find('\0'));
      // A crash may have cut the line short.
      if (rest.substr(place.size()).starts_with(kTail)) found.emplace_back(place);
    }
    return found;
  }

  void add(const std::string& key, const Path& place, Sync sync) const {
    append(entry_of(key, place), sync);
  }

  /// Gives the store at `place` to the folder whose key is `own`.
  void hand_over(const Path& place, const Path& own) const {
    append(entry_of(owner_key(place), own) + entry_of(own, place), Sync::with_name);
  }

  bool is_anothers(const Path& place, const Path& own) const {
    const auto owners = places(owner_key(place));
    return !owners.empty() && owners.back() != own;
  }

  bool is_unadopted_branch(const Path& place, std::uint64_t run) const {
    return place.string().ends_with(ending_of(run)) && places(owner_key(place)).empty();
  }

  /// Where in `runs` a folder with that key begins: the first place that no other has taken along.
  Path home_of(const Path& own) const {
    Path home = own;
    for (int n = 2; is_anothers(home, own); ++n) home = fmt::format("{}.{}", own.string(), n);
    return home;
  }

  /// Asks for `place` under a key that only one can have, and returns the place that has it.
  Path contend(const std::string& key, const Path& place) const {
    try {
      if (places(key).empty()) add(key, place, Sync::no);
    } catch (const std::system_error&) {
      return place;  // A full disk takes no copies, and must still be read.
    }
    return places(key).at(0);
  }

 private:
  static constexpr std::string_view kTail{"\0;\n", 3};
  static std::string head_of(const std::string& key) { return '>' + key + '\0'; }
  static std::string owner_key(const Path& place) { return '=' + place.string(); }
  static std::string entry_of(const std::string& key, const Path& place) {
    return head_of(key) + place.string() + std::string(kTail);
  }

  void append(const std::string& lines, Sync sync) const {
    files_->make_folder(base_);
    Store(*files_, base_).add_line(kRegisterName, lines, sync);
  }

  FileSystem* files_;
  Path base_;
};

std::optional<Path> place_of(FileSystem& files, const Path& base, const Path& folder) {
  const Register entries(files, base);
  const Path own = own_place(folder);
  const auto moves = entries.places(own);
  if (!moves.empty() && !entries.is_anothers(moves.back(), own)) return moves.back();
  const Path home = entries.home_of(own);
  if (std::ranges::count(files.list(base / kRunsFolder), home.filename().string()) > 0) return home;
  if (entries.is_anothers(kItself, own)) return std::nullopt;
  // In this order: a rank claims the store before it signs it, and 0.3 only signed.
  const std::string signed_by = Store(files, base).folders();
  if (const auto claims = entries.places(kItself); !claims.empty()) {
    if (claims.front() == own) return kItself;
  } else if (('\n' + signed_by).find('\n' + line_of(folder)) != std::string::npos) {
    return kItself;
  }
  return std::nullopt;
}

bool is_taken(FileSystem& files, const Path& base) {
  return !Store(files, base).folders().empty() || !Register(files, base).places(kItself).empty();
}

/// Every store that can be read, by its place. Damage to another run's is not this one's concern.
std::map<Path, Inventory> all_stores(FileSystem& files, const Path& base) {
  std::vector<Path> places{kItself};
  for (const auto& name : files.list(base / kRunsFolder))
    places.push_back(Path(kRunsFolder) / name);
  std::map<Path, Inventory> stores;
  for (const Path& place : places) {
    try {
      Inventory inventory = Store(files, place == kItself ? base : base / place).inventory();
      inventory.pieces = {};
      stores.emplace(place, std::move(inventory));
    } catch (const std::exception&) {
      continue;
    }
  }
  return stores;
}

/// A spare may have the run's roster and none of its checkpoints.
std::optional<Path> place_of_run(FileSystem& files, const Path& base, std::uint64_t run) {
  std::optional<Path> spare;
  for (const auto& [place, store] : all_stores(files, base)) {
    if (store.holds_run(run)) return place;
    if (store.manifests.empty() && store.start && store.start->incarnation.run() == run)
      spare = place;
  }
  return spare;
}

/// Whether the output folder's `.sbx` passes the test. It may, if it cannot be read.
template <class Test>
bool may_show(FileSystem& files, const Path& folder, const Test& test) {
  try {
    return test(Store(files, folder / kOutStoreName).inventory());
  } catch (const std::exception&) {
    return true;
  }
}

}  // namespace

void remove_tree(FileSystem& files, const Path& path) {
  try {
    return files.remove(path);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::directory_not_empty) throw;
  }
  for (const auto& name : files.list(path)) remove_tree(files, path / name);
  files.remove(path);
}

Path place_apart(const Path& folder, std::uint64_t run) {
  return own_place(folder).string() + ending_of(run);
}

Path base_of(const Path& store) {
  return store.parent_path().filename() == kRunsFolder ? store.parent_path().parent_path() : store;
}

bool name_leads_to(FileSystem& files, const Path& folder, const Path& store) {
  return place_of(files, base_of(store), folder) == store.lexically_relative(base_of(store));
}

void lead_name_to(FileSystem& files, const Path& folder, const Path& store) {
  const Path base = base_of(store);
  if (!place_of(files, base, folder))
    Register(files, base).hand_over(store.lexically_relative(base), own_place(folder));
}

bool is_unadopted_branch(FileSystem& files, const Path& store, std::uint64_t run) {
  const Path base = base_of(store);
  return Register(files, base).is_unadopted_branch(store.lexically_relative(base), run);
}

std::optional<Path> StoreFinder::find(FileSystem& files) {
  if (!folder_) return kItself;
  // As it is spelled first: 0.3 went by that, and it needs no look at the folder's own disk.
  if (!place_) place_ = place_of(files, base_, *folder_);
  if (place_ || folder_->empty()) return place_;
  std::error_code error;
  const Path real = std::filesystem::weakly_canonical(*folder_, error);
  if (error && error != std::errc::permission_denied) {
    throw std::system_error(error, "cannot look at " + folder_->string());
  }
  if (error || real == *folder_) return std::nullopt;
  folder_ = real;
  return place_ = place_of(files, base_, real);
}

void StoreFinder::enter(const std::optional<Entry>& entry) {
  if (std::exchange(entry_, entry) == entry) return;
  has_sought_entry_ = false;
  entered_.reset();
}

std::optional<Path> StoreFinder::find_entered(FileSystem& files) {
  if (!folder_ || !entry_ || has_sought_entry_) return entered_;
  if (!Store(files, look_by_name(files)).inventory().holds_run(entry_->run)) {
    entered_ = place_of_run(files, base_, entry_->run);
    if (!entered_ && entry_->keeps_apart) entered_ = place_apart(*folder_, entry_->run);
  }
  has_sought_entry_ = true;
  return entered_;
}

Path StoreFinder::look_by_name(FileSystem& files) {
  if (const auto place = find(files)) return whole(*place);
  // In this order, or another run that begins just now would pass for one that names no folder.
  const bool is_used = !files.list(base_ / kCheckpointsFolder).empty();
  if (is_used && !is_taken(files, base_)) return base_;
  return whole(Register(files, base_).home_of(own_place(folder_.value())));
}

Path StoreFinder::look(FileSystem& files) {
  const auto entered = find_entered(files);
  return entered ? whole(*entered) : look_by_name(files);
}

Path StoreFinder::settle(FileSystem& files, const Incarnation& start) {
  if (!folder_) return base_;
  if (is_settled_) return look(files);
  find(files);
  find_entered(files);
  const Path own = own_place(*folder_);
  const Register entries(files, base_);
  // Two machines on one disk, with a folder each, would pass for two copies.
  if (entries.contend(folder_name(start), own) != own) throw shared_by_machines(base_);
  // A store that names no folder is claimed also by one that branches off from it.
  if (!place_ && (!entered_ || look_by_name(files) == base_)) {
    if (!is_taken(files, base_)) entries.add(kItself, own, Sync::with_name);
    const auto claims = entries.places(kItself);
    const bool has_top = !claims.empty() && claims.front() == own;
    place_ = has_top && !entries.is_anothers(kItself, own) ? kItself : entries.home_of(own);
  }
  is_settled_ = true;
  return look(files);
}

std::optional<std::vector<SetId>> StoreFinder::seek(FileSystem& files,
                                                    const std::string& fingerprint) {
  if (!folder_) return std::nullopt;
  const Inventory own = Store(files, look(files)).inventory();
  if (own.start || !own.manifests.empty()) return std::nullopt;
  std::vector<SetId> found;
  for (const auto& [place, store] : all_stores(files, base_)) {
    if (!store.start || store.start->fingerprint != fingerprint) continue;
    found.insert(found.end(), store.manifests.begin(), store.manifests.end());
  }
  return found;
}

Inventory StoreFinder::branch(FileSystem& files, const BranchFiles& taken) {
  if (!folder_) return {};
  const Path root = whole(place_apart(*folder_, taken.founder.run()));
  Store(files, look(files)).branch(root, taken);
  return Store(files, root).inventory();
}

void StoreFinder::evict(FileSystem& files, std::uint64_t run) {
  for (const auto& name : files.list(base_ / kRunsFolder)) {
    const Path place = Path(kRunsFolder) / name;
    if (!Register(files, base_).is_unadopted_branch(place, run)) continue;
    // No reader looks into a folder of this name, so a crash leaves no half of a store in view.
    files.rename(base_ / place, base_ / folder_name({0, run}));
  }
  for (const auto& name : files.list(base_)) {
    if (const auto bin = parse_folder_name(name); bin && bin->number == 0)
      remove_tree(files, base_ / name);
  }
}

Inventory StoreFinder::borrow(FileSystem& files, const BranchFiles& taken) {
  const Path own = look(files);
  for (const auto& [place, store] : all_stores(files, base_)) {
    if (whole(place) != own && !store.manifests.empty())
      Store(files, whole(place)).branch(own, taken);
  }
  return Store(files, own, taken.founder).inventory();
}

std::vector<RunStore> StoreFinder::list(FileSystem& files) {
  std::vector<RunStore> found;
  for (auto& [place, store] : all_stores(files, base_)) {
    if (store.owner == Incarnation{}) continue;
    const std::uint64_t run = store.owner.run();
    RunStore& listed = found.emplace_back();
    listed.address = {place.string(), store.owner};
    listed.manifests = std::move(store.manifests);
    listed.folders = Store(files, whole(place)).folders();
    std::istringstream names(listed.folders);
    for (std::string folder; std::getline(names, folder);) {
      if (place_of(files, base_, folder) == place) listed.found_by = folder;
    }
    // With a roster, its start has claimed the folder already.
    listed.is_orphan = store.start && !listed.folders.empty() &&
                       Register(files, base_).is_unadopted_branch(place, run);
    std::istringstream folders(listed.folders);
    for (std::string folder; listed.is_orphan && std::getline(folders, folder);) {
      listed.is_orphan =
          !may_show(files, folder, [=](const Inventory& out) { return out.owner.run() == run; });
    }
  }
  return found;
}

void StoreFinder::adopt(FileSystem& files) {
  if (!folder_ || !entered_) return;
  Register(files, base_).hand_over(*entered_, own_place(*folder_));
}

void StoreFinder::sign(FileSystem& files) {
  if (!folder_ || folder_->empty()) return;
  Store(files, look(files)).note_folder(line_of(*folder_));
}

}  // namespace sbx::checkpoint
