#include "store/debt_notes.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/checksum.hpp"
#include "base/process.hpp"
#include "store/owed_stores.hpp"

namespace sbx::checkpoint {
namespace {

Path notes_in(const Path& parent) { return parent / kOwedFolder / "notes"; }
Path note_of(const Path& folder) { return notes_in(folder.parent_path()) / folder.filename(); }

/// As archive/shot1 and archive/shot2 do, or shot1/archive and shot2/archive.
bool lie_side_by_side(const Path& one, const Path& other) {
  auto [a, b] = std::mismatch(one.begin(), one.end(), other.begin(), other.end());
  return a != one.end() && b != other.end() && std::equal(++a, one.end(), ++b, other.end());
}

std::optional<DebtNote> read_note(FileSystem& files, const Path& folder) try {
  return from_bytes<DebtNote>(files.read(note_of(folder), 0, kMostRecordBytes), "note");
} catch (const Error&) {
  return std::nullopt;  // It is being written.
} catch (const std::system_error& error) {
  if (is_gone(error.code()) || error.code() == std::errc::permission_denied) return std::nullopt;
  throw;
}

bool is_archived(FileSystem& files, const Path& archive, const SetId& saved) try {
  return std::ranges::any_of(Store(files, archive).inventory().manifests, [&](const SetId& id) {
    return id.incarnation.run() == saved.incarnation.run() &&
           (id.step > saved.step || (id.step == saved.step && id >= saved));
  });
} catch (const std::exception&) {
  return false;
}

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

std::vector<base::RunFinding> debts_of_absent(FileSystem& files, const std::set<RunPlaces>& known,
                                              const std::set<Path>& stores,
                                              const std::set<std::string>& present) {
  std::vector<base::RunFinding> debts;
  for (const Path& folder : noted_folders(files, known)) {
    const auto note = read_note(files, folder);
    if (!note) continue;
    const auto absent = std::ranges::find_if(
        note->machines, [&](const std::string& machine) { return !present.contains(machine); });
    const bool is_of_this_job = std::ranges::any_of(stores, [&](const Path& store) {
      return std::ranges::count(note->job_stores, store_key(store)) > 0;
    });
    if (!note->has_ended && (absent == note->machines.end() || !is_of_this_job)) continue;

    const bool is_of_survey = std::ranges::any_of(known, [&](const RunPlaces& places) {
      return places.folder.parent_path() == folder.parent_path() &&
             lie_side_by_side(places.archive, note->archive);
    });
    if (!is_of_this_job && !is_of_survey) continue;
    const auto mark = Store(files, folder / kOutStoreName).inventory().mark;
    if (!mark || mark->saved.incarnation.run() != note->run) continue;
    const SetId& id = mark->saved;
    if (is_archived(files, note->archive, id)) {
      if (note->has_ended) remove_note(folder);
    } else if (absent != note->machines.end()) {
      debts.push_back(
          {.run = note->run,
           .start = {id.incarnation.number, id.incarnation.id},
           .checkpoint = {id.step, id.incarnation.number, id.serial},
           .lack = fmt::format("step {} of the run in {} is not archived in {}, and lies on "
                               "machines with no ranks, such as {} (give them ranks, or to give "
                               "that run up, delete {})",
                               id.step, folder.string(), note->archive, *absent,
                               note_of(folder).string())});
    }
  }
  return debts;
}

}  // namespace sbx::checkpoint
