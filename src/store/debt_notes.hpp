// Under mpirun, a stop reads no store of a machine without ranks. It learns of their runs from
// notes. See journal/bugs/stop-misses-a-machine-with-no-ranks.md.
#pragma once

#include <map>
#include <set>

#include "base/archive_findings.hpp"
#include "store/store.hpp"

namespace sbx::checkpoint {

struct DebtNote {
  std::uint64_t run = 0;
  std::string archive;
  std::vector<std::string> machines;
  bool has_ended = false;
  bool was_archived = false;
  std::vector<std::uint64_t> job_stores;  ///< The `store_key` of each that its job had.
  std::optional<SetId> saved{};           ///< Its last save, once it has finished or stopped.
  static auto fields(auto& s) {
    return std::tie(s.run, s.archive, s.machines, s.has_ended, s.was_archived, s.job_stores,
                    s.saved);
  }
};

struct NotedRun {
  std::string folder;
  DebtNote note;
  bool is_out_of_sight = false;  ///< This machine has never seen the note beside that folder.
  static auto fields(auto& s) { return std::tie(s.folder, s.note, s.is_out_of_sight); }
};

struct RunPlaces {
  Path folder;
  Path archive;
  bool is_survey = false;  ///< `assign_archives` has declared all the runs beside them.
  auto operator<=>(const RunPlaces&) const = default;
  bool covers(const Path& other) const {
    return is_survey ? folder.parent_path() == other.parent_path() : folder == other;
  }
};

/// Tells a store on this host from all others.
std::uint64_t store_key(const Path& store);

/// These three do nothing if the disk fails. A note beside a run's folder outlasts a killed job.
void leave_note(const Path& folder, const DebtNote& note);
void remove_note(const Path& folder);
/// Adds to the store's list of the runs that its jobs had on other machines.
void list_runs_elsewhere(const Path& store, const std::vector<NotedRun>& runs);

/// Whether these stores have such a list, or a note lies beside a `known` folder.
bool has_notes(FileSystem& files, const std::set<RunPlaces>& known, const std::set<Path>& stores);

struct AbsentDebt {
  base::RunFinding finding;
  Path folder;
  bool is_owed = false;  ///< It has ended in good order, and never was archived.
};

/// The noted runs that their archives lack, and that have a machine besides those `present`. A run
/// counts if its job had one of these `stores`, or if it has ended beside a `known` folder.
std::vector<AbsentDebt> debts_of_absent(FileSystem& files, const std::set<RunPlaces>& known,
                                        const std::set<Path>& stores,
                                        const std::set<std::string>& present);

}  // namespace sbx::checkpoint
