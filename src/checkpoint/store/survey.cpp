#include "checkpoint/store/survey.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <functional>
#include <sstream>

#include "checkpoint/store/tenancy.hpp"
#include "sbx/error.hpp"

namespace sbx::checkpoint {
namespace {

namespace fs = std::filesystem;

Error no_store(const Path& path) {
  return {Exit::bad_input, fmt::format("{} is no store, and has none inside it", path.string())};
}

/// Finds the stores in `folder` or up to `depth` folders down, and those of their later runs.
void find_stores(const Path& folder, const char* marker, int depth, std::set<Path>& found) {
  std::error_code unreadable;
  const bool is_store = fs::exists(folder / marker, unreadable);
  if (is_store) found.insert(fs::canonical(folder));
  for (const Path& inner : fs::directory_iterator(folder / kRunsFolder, unreadable)) {
    find_stores(inner, marker, 0, found);
  }
  if (depth == 0 || fs::exists(folder / kCheckpointsFolder / "", unreadable)) return;
  for (const Path& inner : fs::directory_iterator(folder, unreadable)) {
    find_stores(inner, marker, depth - 1, found);
  }
}

/// As much of a run as one store tells.
StoredRun run_of(FileSystem& files, const Path& root) {
  const Store store(files, root);
  const Inventory inventory = store.inventory();
  StoredRun run;
  run.stores = {root};
  if (inventory.start) run.ids.insert(inventory.start->incarnation.run());
  if (inventory.mark) run.ids.insert(inventory.mark->saved.incarnation.run());
  for (const SetId& id : inventory.manifests) run.ids.insert(id.incarnation.run());

  std::istringstream tenants(store.tenants());
  for (std::string line; std::getline(tenants, line);) run.folders.insert(line);
  const Path around = root.parent_path();
  const std::string name = root.filename();
  if (name == kOutStoreName || (run.folders.empty() && name.starts_with("store-"))) {
    run.folders.insert(around);
  } else if (around.filename() == kRunsFolder) {
    run.places.insert(name);
  } else if (run.folders.empty()) {
    run.places.insert(inventory.mark ? root : around);
  }
  return run;
}

bool are_one(const StoredRun& a, const StoredRun& b) {
  const auto share = [&](auto set) {
    return std::ranges::any_of(a.*set, [&](const auto& key) { return (b.*set).contains(key); });
  };
  return share(&StoredRun::ids) || share(&StoredRun::folders) || share(&StoredRun::places);
}

void absorb(StoredRun& run, StoredRun& other) {
  run.stores.merge(other.stores);
  run.folders.merge(other.folders);
  run.places.merge(other.places);
  run.ids.merge(other.ids);
}

/// Such as an idle spare's store.
bool is_blank(const StoredRun& run) {
  return run.ids.empty() && run.folders.empty() && run.name().is_absolute();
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

Survey::Survey(const std::vector<Path>& paths, const char* marker) : paths_(paths) {
  if (paths.empty()) throw Error(Exit::bad_input, "no store was given");
  std::set<Path> stores;
  for (const Path& path : paths) {
    if (!fs::exists(path)) throw no_store(path);
    find_stores(path, marker, 2, stores);
  }
  const auto files = posix_file_system();
  for (const Path& root : stores) {
    StoredRun run = run_of(*files, root);
    const auto is_other = [&](const StoredRun& each) { return !are_one(run, each); };
    const auto same = std::partition(runs_.begin(), runs_.end(), is_other);
    std::for_each(same, runs_.end(), [&](StoredRun& part) { absorb(run, part); });
    runs_.erase(same, runs_.end());
    runs_.push_back(std::move(run));
  }
  if (runs_.empty()) return;
  const auto blank = std::partition(runs_.begin(), runs_.end(), std::not_fn(is_blank));
  if (blank == runs_.begin() + 1) {
    std::for_each(blank, runs_.end(), [&](StoredRun& idle) { runs_[0].stores.merge(idle.stores); });
  }
  if (blank != runs_.begin()) runs_.erase(blank, runs_.end());
  std::ranges::sort(runs_, {}, &StoredRun::name);
}

std::vector<StoredRun> Survey::of_folder(const Path& folder) const {
  std::vector<StoredRun> found;
  const auto take = [&](const auto& fits) {
    if (found.empty()) std::ranges::copy_if(runs_, std::back_inserter(found), fits);
  };
  const auto take_named = [&](const auto& fits) {
    take([&](const StoredRun& run) {
      return fits(run.name()) || std::ranges::any_of(run.folders, fits);
    });
  };
  const Path whole = normal_path(folder);
  if (fs::is_directory(whole / kOutStoreName)) {
    const auto mark = Store(*posix_file_system(), whole / kOutStoreName).inventory().mark;
    take([&](const auto& run) { return mark && run.ids.contains(mark->saved.incarnation.run()); });
  }
  const Path real = fs::weakly_canonical(whole);
  take_named([&](const Path& name) { return name == whole || name == real; });
  const std::string ending = '/' + (folder / "").lexically_normal().parent_path().string();
  take_named([&](const Path& name) { return ('/' + name.string()).ends_with(ending); });
  // One run that names no folder may be of any.
  take([&](const StoredRun& run) { return runs_.size() == 1 && run.folders.empty(); });
  return found;
}

std::vector<StoredRun> Survey::select(const Path& folder) const {
  if (runs_.empty()) throw no_store(paths_.front());
  auto found = folder.empty() ? runs_ : of_folder(folder);
  if (!found.empty()) return found;
  throw Error(Exit::bad_input,
              fmt::format("these stores hold no run with the output folder {}. They hold: {}",
                          folder.string(), names_of(runs_)));
}

StoredRun Survey::only(const Path& folder) const {
  auto found = select(folder);
  if (found.size() == 1) return std::move(found.front());
  throw Error(
      Exit::bad_input,
      fmt::format("these stores hold {} runs, such as shots or a run from another job. Name one by "
                  "its output folder, with --folder or a reader's option folder: {}",
                  found.size(), names_of(found)));
}

}  // namespace sbx::checkpoint
