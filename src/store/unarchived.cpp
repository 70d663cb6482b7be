#include "store/unarchived.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <fstream>
#include <iterator>
#include <optional>

#include "base/background.hpp"
#include "sbx/error.hpp"
#include "store/holdings.hpp"

namespace sbx::checkpoint {
namespace {

/// For one call. An archive has files of every rank, and all machines may be listing it.
constexpr std::chrono::seconds kPatience{10};

/// Set whenever the disk has answered.
using Sign = std::atomic<bool>;

/// A run's furthest checkpoint on this machine.
struct Held {
  SetId id;
  Path archive;
  std::string folder;
};

/// As far as the folder can be read.
std::vector<Path> files_below(const Path& folder, Sign& has_moved) {
  std::vector<Path> found;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error), end; !error && entry != end;
       entry.increment(error)) {
    has_moved = true;
    std::error_code ignored;
    // These two take the type from the listing, whereas a status costs a call for each file.
    if (!entry->is_symlink(ignored) && entry->is_directory(ignored)) {
      std::ranges::move(files_below(entry->path(), has_moved), std::back_inserter(found));
    } else {
      found.push_back(entry->path());
    }
  }
  return found;
}

template <class Record>
std::optional<Record> read_if_whole(const Path& path) try {
  std::ifstream file(path, std::ios::binary);
  const std::string bytes(std::istreambuf_iterator<char>(file), {});
  return unseal_if_whole<Record>(std::as_bytes(std::span(bytes)));
} catch (const std::exception&) {
  return std::nullopt;
}

/// The output folder, or else the store's own.
std::string folder_of(const Path& roster) {
  const Path root = roster.parent_path().parent_path().parent_path();
  try {
    const std::string folders = Store(*posix_file_system(), root).folders();
    return folders.empty() ? root.string() : folders.substr(0, folders.find('\n'));
  } catch (const std::exception&) {
    return root.string();
  }
}

/// A roster names the archive for as long as that may lack a save.
std::vector<Held> in_doubt(const Path& store, Sign& has_moved) {
  std::vector<Held> all;
  for (const Path& path : files_below(store, has_moved)) {
    if (path.filename() != kRosterName) continue;
    // Other machines have copies of a damaged one.
    const auto roster = read_if_whole<Roster>(path);
    if (!roster || roster->archive.empty()) continue;
    std::set<SetId> saved;
    for (const Path& file : files_below(path.parent_path(), has_moved)) {
      if (const auto id = parse_manifest_name(file.filename())) saved.insert(*id);
    }
    if (!saved.empty())
      all.push_back({best_first(saved).front(), roster->archive, folder_of(path)});
  }
  return all;
}

bool has_pieces(const Manifest& manifest, const std::set<std::string>& names) {
  return std::ranges::all_of(manifest.sets, [&](const PieceSet& set) {
    for (int rank = 0; rank < std::ssize(set.pieces) && !set.is_of_series(); ++rank) {
      if (!names.contains(piece_name({set.id, rank}))) return false;
    }
    return true;
  });
}

/// A start that was killed has left its roster as it was, and so has a machine that is now idle.
bool is_archived(const Held& held, Sign& has_moved) {
  const std::vector<Path> files = files_below(held.archive / kCheckpointsFolder, has_moved);
  std::set<std::string> names;
  for (const Path& file : files) names.insert(file.filename());
  return std::ranges::any_of(files, [&](const Path& file) {
    const auto id = parse_manifest_name(file.filename());
    if (!id || id->incarnation.run() != held.id.incarnation.run() ||
        std::pair(id->step, *id) < std::pair(held.id.step, held.id)) {
      return false;
    }
    const auto manifest = read_if_whole<Manifest>(file);
    return manifest && has_pieces(*manifest, names);
  });
}

/// Nothing if the disk does not answer.
template <class Result, class Subject>
std::optional<Result> in_time(Result (*look)(const Subject&, Sign&), const Subject& subject) {
  const auto has_moved = std::make_shared<Sign>();
  auto result = base::in_background([=] { return look(subject, *has_moved); });
  constexpr std::chrono::seconds kTick{1};
  for (auto left = kPatience; result.wait_for(kTick) != std::future_status::ready;) {
    left = (has_moved->exchange(false) ? kPatience : left) - kTick;
    if (left < kTick) return std::nullopt;
  }
  return result.get();
}

}  // namespace

bool may_hold_unarchived(const Path& store) {
  const auto held = in_time(in_doubt, store);
  return !held || !held->empty();
}

std::string find_unarchived(const Path& store) {
  const auto all = in_time(in_doubt, store);
  if (!all) return fmt::format("the store {} does not answer", store.string());
  for (const Held& held : *all) {
    const auto holds = in_time(is_archived, held);
    if (holds.value_or(false)) continue;
    return fmt::format("step {} of the run in {} is not archived in {}{}", held.id.step,
                       held.folder, held.archive.string(), holds ? "" : ", which does not answer");
  }
  return "";
}

}  // namespace sbx::checkpoint
