#include "store/debt_notes.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/checksum.hpp"
#include "base/process.hpp"
#include "store/owed_stores.hpp"
#include "store/run_archive.hpp"

namespace sbx::checkpoint {
namespace {

constexpr const char* kListName = "elsewhere";

Path notes_in(const Path& parent) { return parent / kOwedFolder / "notes"; }
Path note_of(const Path& folder) { return notes_in(folder.parent_path()) / folder.filename(); }

template <class Record>
std::optional<Record> read_if_there(FileSystem& files, const Path& file) try {
  return from_bytes<Record>(files.read(file, 0, kMostRecordBytes), "note");
} catch (const Error&) {
  return std::nullopt;  // It is being written.
} catch (const std::system_error& error) {
  if (is_gone(error.code()) || error.code() == std::errc::permission_denied) return std::nullopt;
  throw;
}

std::vector<NotedRun> read_list(FileSystem& files, const Path& store) {
  using List = std::vector<NotedRun>;
  return read_if_there<List>(files, store / kListName).value_or(List());
}

std::vector<Path> noted_folders(FileSystem& files, const std::set<RunPlaces>& known) {
  std::set<Path> parents;
  std::vector<Path> folders;
  for (const RunPlaces& places : known) {
    const Path parent = places.folder.parent_path();
    if (parent.empty() || !parents.insert(parent).second) continue;
    try {
      for (const std::string& name : files.list(notes_in(parent))) folders.push_back(parent / name);
    } catch (const std::system_error&) {
      continue;  // This machine does not see that folder.
    }
  }
  return folders;
}

class Debts {
 public:
  Debts(FileSystem& files, const std::set<RunPlaces>& known, const std::set<std::string>& present)
      : files_(&files), present_(&present) {
    for (const RunPlaces& places : known) {
      if (places.is_survey) surveys_[places.folder.parent_path()] = places.archive.parent_path();
    }
  }

  bool is_of_survey(const Path& folder) const { return surveys_.contains(folder.parent_path()); }

  /// Empty if it has none.
  std::string absent_machine(const DebtNote& note) const {
    for (const std::string& machine : note.machines) {
      if (!present_->contains(machine)) return machine;
    }
    return "";
  }

  /// Returns whether the run is archived. `source` is the file that tells of it.
  bool test(const Path& folder, const DebtNote& note, const std::string& source) {
    const Path archive = is_of_survey(folder)
                             ? surveys_.at(folder.parent_path()) / folder.filename()
                             : Path(note.archive);
    if (archive.empty()) return false;
    const auto mark = Store(*files_, folder / kOutStoreName).inventory().mark;
    // The folder may have been moved, or lie on a disk of those machines.
    if (mark ? mark->saved.incarnation.run() != note.run : !note.saved) return false;
    const SetId id = mark ? mark->saved : note.saved.value();
    if (has(note.archive, folder, id, note.was_archived) ||
        (archive != note.archive && has(archive, folder, id, note.was_archived))) {
      return true;
    }
    const std::string absent = absent_machine(note);
    if (absent.empty()) return false;
    base::RunFinding finding{
        .run = note.run,
        .start = {id.incarnation.number, id.incarnation.id},
        .checkpoint = {id.step, id.incarnation.number, id.serial},
        .lack = fmt::format("step {} of the run in {} is not archived in {}, and lies on "
                            "machines with no ranks, such as {} (give them ranks, or to give "
                            "that run up, delete {})",
                            id.step, folder.string(), archive.string(), absent, source)};
    found.push_back({std::move(finding), folder, note.has_ended && !note.was_archived});
    return false;
  }

  std::vector<AbsentDebt> found;

 private:
  /// The folder stands for a store that holds none of the pieces.
  bool has(const Path& archive, const Path& folder, const SetId& id, bool had_it) const {
    if (archive.empty()) return false;
    HeldRun run{folder / kOutStoreName, {folder}, {}, id};
    run.roster.start.incarnation = id.incarnation;
    (had_it ? run.roster.archived_in : run.roster.archive) = archive;
    run.rescue = HeldRun::Rescue::wanted;
    return look_at_archive(*files_, run, Mending::nothing, {}).kind <= ArchiveState::Kind::moved;
  }

  FileSystem* files_;
  const std::set<std::string>* present_;
  std::map<Path, Path> surveys_;
};

}  // namespace

std::uint64_t store_key(const Path& store) {
  const std::string place = base::host_name() + '\n' + store.string();
  return base::checksum(std::as_bytes(std::span(place)));
}

void leave_note(const Path& folder, const DebtNote& note) try {
  remove_note(folder);
  std::filesystem::create_directories(note_of(folder).parent_path());
  posix_file_system()->append(note_of(folder), to_bytes(note), true);
} catch (const std::system_error&) {
  return;
}

void remove_note(const Path& folder) {
  std::error_code ignored;
  std::filesystem::remove(note_of(folder), ignored);
}

void list_runs_elsewhere(const Path& store, const std::vector<NotedRun>& runs) try {
  const auto files = posix_file_system();
  std::set<std::string> folders;
  for (const NotedRun& run : runs) folders.insert(run.folder);
  std::vector<NotedRun> all = read_list(*files, store);
  std::erase_if(all, [&](const NotedRun& run) { return folders.contains(run.folder); });
  for (const NotedRun& run : runs) {
    std::error_code ignored;
    all.emplace_back(run).is_out_of_sight =
        run.note.has_ended && !std::filesystem::exists(note_of(run.folder), ignored);
  }
  const Path draft = store / fmt::format("{}.draft", kListName);
  files->make_folder(store);
  std::filesystem::remove(draft);
  files->append(draft, to_bytes(all), true);
  files->rename(draft, store / kListName);
} catch (const std::system_error&) {
  return;
}

bool has_notes(FileSystem& files, const std::set<RunPlaces>& known, const std::set<Path>& stores) {
  const auto has_list = [](const Path& store) {
    std::error_code ignored;
    return std::filesystem::exists(store / kListName, ignored);
  };
  return std::ranges::any_of(stores, has_list) || !noted_folders(files, known).empty();
}

std::vector<AbsentDebt> debts_of_absent(FileSystem& files, const std::set<RunPlaces>& known,
                                        const std::set<Path>& stores,
                                        const std::set<std::string>& present) {
  Debts debts(files, known, present);
  for (const Path& folder : noted_folders(files, known)) {
    const auto note = read_if_there<DebtNote>(files, note_of(folder));
    if (!note) continue;
    const bool is_of_this_job = std::ranges::any_of(stores, [&](const Path& store) {
      return std::ranges::count(note->job_stores, store_key(store)) > 0;
    });
    // A job array's neighbour leaves the same note as an earlier job of this survey.
    const bool counts = note->has_ended || (is_of_this_job && !debts.absent_machine(*note).empty());
    if (counts && debts.test(folder, *note, note_of(folder)) && note->has_ended)
      remove_note(folder);
  }
  for (const Path& store : stores) {
    for (const auto& [folder, note, is_out_of_sight] : read_list(files, store)) {
      if (debts.absent_machine(note).empty()) continue;
      if (note.was_archived || note.archive.empty() || is_out_of_sight) {
        debts.test(folder, note, (store / kListName).string() + " on each machine");
      } else if (files.status_of(note_of(folder))) {
        debts.test(folder, note, note_of(folder));
      }
    }
  }
  return std::move(debts.found);
}

}  // namespace sbx::checkpoint
