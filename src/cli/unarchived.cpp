#include "cli/unarchived.hpp"

#include <algorithm>
#include <chrono>
#include <optional>

#include "checkpoint/store/holdings.hpp"
#include "launch/os/background.hpp"
#include "launch/os/files.hpp"
#include "sbx/error.hpp"

namespace sbx::cli {
namespace {

using checkpoint::Path;
using checkpoint::SetId;

constexpr std::chrono::seconds kStorePatience{10};
constexpr std::chrono::seconds kArchivePatience{2};

/// A run's furthest checkpoint on this machine.
struct Held {
  SetId id;
  Path archive;
};

/// A roster names the archive for as long as that may lack a save.
std::vector<Held> in_doubt(const Path& store) {
  std::vector<Held> all;
  for (const Path& path : launch::list_tree(store)) try {
      if (path.filename() != checkpoint::kRosterName) continue;
      const std::string bytes = launch::read_file(path);
      const auto roster = checkpoint::unseal<checkpoint::Roster>(std::as_bytes(std::span(bytes)));
      if (roster.archive.empty()) continue;
      std::set<SetId> saved;
      for (const Path& file : launch::list_tree(path.parent_path())) {
        if (const auto id = checkpoint::parse_manifest_name(file.filename())) saved.insert(*id);
      }
      if (!saved.empty()) all.push_back({checkpoint::best_first(saved).front(), roster.archive});
    } catch (const Error&) {
      continue;  // Other machines have copies.
    }
  return all;
}

/// A start that was killed has left its roster as it was, and so has a machine that is now idle.
bool is_archived(const Held& held) {
  const auto files = launch::list_tree(held.archive / checkpoint::kCheckpointsFolder);
  return std::ranges::any_of(files, [&](const Path& file) {
    const auto id = checkpoint::parse_manifest_name(file.filename());
    return id && id->incarnation.run() == held.id.incarnation.run() &&
           std::pair(id->step, *id) >= std::pair(held.id.step, held.id);
  });
}

/// Nothing if the store does not answer.
std::optional<std::vector<Held>> read_in_time(const Path& store) {
  auto listed = launch::in_background([store] { return in_doubt(store); });
  if (listed.wait_for(kStorePatience) != std::future_status::ready) return std::nullopt;
  return listed.get();
}

}  // namespace

bool may_hold_unarchived(const Path& store) {
  const auto held = read_in_time(store);
  return !held || !held->empty();
}

bool holds_unarchived(const Path& store) {
  const auto held = read_in_time(store);
  if (!held) return true;
  auto compared =
      launch::in_background([all = *held] { return std::ranges::all_of(all, is_archived); });
  return compared.wait_for(kArchivePatience) != std::future_status::ready || !compared.get();
}

}  // namespace sbx::cli
