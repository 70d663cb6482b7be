#include "store/held_runs.hpp"

#include <algorithm>
#include <sstream>

#include "store/holdings.hpp"
#include "store/store_finder.hpp"

namespace sbx::checkpoint {
namespace {

/// A repair leaves the last start's roster under another name, beside any that the machine had.
std::optional<Roster> newest_roster(const Store& store) {
  const auto age = [](const Roster& roster) {
    return std::pair(roster.start.incarnation, roster.failed.count == 0);
  };
  std::optional<Roster> newest;
  for (const char* name : {kRosterName, kEndedName}) {
    try {
      auto roster = unseal_if_whole<Roster>(store.read_record(name));
      if (roster && (!newest || age(*roster) > age(*newest))) newest = std::move(roster);
    } catch (const std::system_error& error) {
      if (!is_gone(error.code())) throw;
    }
  }
  return newest;
}

std::optional<HeldRun> read_run(const Store& store) {
  const std::vector<SetId> saved = store.inventory().manifests;
  // Other machines have copies of a damaged roster.
  const auto roster = saved.empty() ? std::nullopt : newest_roster(store);
  if (!roster) return std::nullopt;
  HeldRun run{store.root(), {}, *roster, roster->archived, store.is_occupied()};
  const SetId best = best_first({saved.begin(), saved.end()}).front();
  // To erase frames after the end replaces the manifest, and leaves the roster as it is.
  if (!run.was_archived() ||
      (best.step == run.id.step && best > run.id && std::ranges::count(saved, run.id) == 0))
    run.id = best;
  std::istringstream folders(store.folders());
  for (std::string folder; std::getline(folders, folder);) run.folders.emplace_back(folder);
  return run;
}

/// Links are followed only where a start would follow them, since others may lead anywhere.
void collect(FileSystem& files, const Path& folder, std::vector<HeldRun>& runs) {
  for (const std::string& name : files.list(folder)) {
    try {
      if (name == kCheckpointsFolder) {
        if (auto run = read_run(Store(files, folder))) runs.push_back(std::move(*run));
      } else if (name == kRunsFolder || folder.filename() == kRunsFolder ||
                 files.status_of(folder / name).value_or(FileSystem::Status()).is_folder) {
        collect(files, folder / name, runs);
      }
    } catch (const std::system_error& error) {
      // Such as lost+found, which is not ours.
      if (error.code() != std::errc::permission_denied && !is_gone(error.code()) &&
          error.code() != std::errc::not_a_directory) {
        throw;
      }
    }
  }
}

}  // namespace

std::vector<HeldRun> held_runs(FileSystem& files, const Path& store) {
  std::vector<HeldRun> runs;
  collect(files, store, runs);
  return runs;
}

}  // namespace sbx::checkpoint
