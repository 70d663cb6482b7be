#include "store/held_runs.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "store/debt_notes.hpp"
#include "store/holdings.hpp"
#include "store/store_finder.hpp"
#include "store/tape_marker.hpp"

namespace sbx::checkpoint {
namespace {

/// A repair leaves the last start's roster under another name, beside any that the machine had.
/// So do `assign_archive` and `note_archived`.
std::optional<Roster> newest_roster(const Store& store) {
  const auto age = [](const Roster& roster) {
    return std::pair(roster.start.incarnation, roster.failed.count == 0);
  };
  const auto replaces = [&](const Roster& second, const Roster& first) {
    const bool is_assigned =
        second.archive != first.archive || second.archived_in != first.archived_in;
    return is_assigned ? age(second) >= age(first) : age(second) > age(first);
  };
  std::optional<Roster> newest;
  for (const char* name : {kRosterName, kEndedName}) {
    try {
      auto roster = unseal_if_whole<Roster>(store.read_record(name));
      if (roster && (!newest || replaces(*roster, *newest))) newest = std::move(roster);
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
  // A start that was killed as it began has claimed the archive too, and left no roster.
  const Incarnation& last = run.roster.start.incarnation;
  if (const auto owner = store.owner(); owner && owner->run() == last.run()) run.writer = *owner;
  run.writer = std::max(run.writer, last);
  const SetId best = best_first({saved.begin(), saved.end()}).front();
  // To erase frames after the end replaces the manifest, and leaves the roster as it is.
  if (!run.was_archived() ||
      (best.step == run.id.step && best > run.id && std::ranges::count(saved, run.id) == 0))
    run.id = best;
  std::istringstream folders(store.folders());
  for (std::string folder; std::getline(folders, folder);) run.folders.emplace_back(folder);
  // With no `SBX_STORE`, the store lies in its folder.
  if (const Path above = store.root().parent_path();
      run.folders.empty() && store.files().status_of(above / kOutStoreName))
    run.folders.push_back(above);
  run.has_forgotten_archive = run.archive().empty() && run.has_ended() && has_been_archived(store);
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

/// Also notes whether the run has finished.
std::optional<HeldRun> find_earlier_result(const Store& store, HeldRun& run) {
  const auto newest = read_if_whole<Manifest>(store, manifest_name(run.id));
  if (!newest) return std::nullopt;
  const Stage stage = run.stage_of(*newest);
  run.is_finished = stage.is_finished;
  if (stage.is_finished || stage.given_up == 0) return std::nullopt;
  const std::vector<SetId> saved = store.inventory().manifests;
  for (const SetId& id : best_first({saved.begin(), saved.end()})) {
    const auto older = read_if_whole<Manifest>(store, manifest_name(id));
    if (!older || !run.stage_of(*older).outlives(stage)) continue;
    HeldRun result = run;
    result.id = id;
    result.is_earlier_result = true;
    return result;
  }
  return std::nullopt;
}

void amend_roster(FileSystem& files, const HeldRun& run, const Roster& roster) {
  const Store store(files, run.root, run.writer);
  store.reclaim();
  store.put(kEndedName, run.writer.id, seal(roster));
}

}  // namespace

bool has_been_archived(const Store& store, const std::optional<SetId>& id) {
  if (!store.files().status_of(store.root() / kEventsName)) return false;
  const Buffer log = store.files().read(store.root() / kEventsName, 0, kMostRecordBytes);
  const std::string_view text(reinterpret_cast<const char*>(log.data()), log.size());
  std::string event = R"("checkpoint_archived")";
  if (id)
    event += fmt::format(R"(, "step": {}, "incarnation": {}}})", id->step, id->incarnation.number);
  return text.find(event) != std::string::npos;
}

void assign_archive(FileSystem& files, const HeldRun& run, const Path& archive) {
  // A result that was set aside lies inside it.
  const bool is_inside =
      !archive.empty() && run.archive().native().starts_with((archive / "").native());
  if (run.is_occupied || run.archive() == archive || is_inside) return;
  const auto is_on_tape = [&](const Path& place) {
    return !place.empty() && is_marked_as_moved(Store(files, place), run.run());
  };
  const bool is_there = !archive.empty() && files.status_of(archive / kCheckpointsFolder) &&
                        Store(files, archive).owner().value_or(Incarnation{}).run() == run.run();
  if (!is_there && run.was_archived() && is_on_tape(run.archive())) return;
  const bool was_whole =
      (run.was_archived() || run.has_forgotten_archive) && (is_there || is_on_tape(archive));
  Roster roster = run.roster;
  roster.archive = roster.archived_in = "";
  (was_whole ? roster.archived_in : roster.archive) = archive;
  roster.archived = run.id;
  if (archive.empty() && !run.folders.empty()) remove_note(run.folders.back());
  amend_roster(files, run, roster);
}

bool note_archived(FileSystem& files, const HeldRun& run) {
  if (run.roster.archive.empty() || !run.has_ended() || run.is_occupied || run.is_earlier_result ||
      Store(files, run.root).owner() != run.writer)
    return false;
  outdate_marker(Store(files, run.archive()), run.run());
  Roster roster = run.roster;
  roster.archived_in = std::exchange(roster.archive, {});
  roster.archived = run.id;
  amend_roster(files, run, roster);
  return true;
}

std::optional<HeldRun> held_run(const Store& store, ReadStage read_stage) {
  auto run = read_run(store);
  if (!run) return std::nullopt;
  run->read_stage = read_stage;
  find_earlier_result(store, *run);
  return run;
}

std::vector<HeldRun> held_runs(FileSystem& files, const Path& store, ReadStage read_stage) {
  std::vector<HeldRun> runs;
  collect(files, store, runs);
  const bool has_teams = files.status_of(store / kTeamsName).has_value();
  for (HeldRun& run : runs) run.is_beside_teams = has_teams;
  for (std::size_t i = read_stage == nullptr ? 0 : runs.size(); i-- > 0;) {
    runs[i].read_stage = read_stage;
    if (auto result = find_earlier_result(Store(files, runs[i].root), runs[i]))
      runs.push_back(std::move(*result));
  }
  return runs;
}

}  // namespace sbx::checkpoint
