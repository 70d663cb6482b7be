// Under mpirun, a stop reads no store of a machine without ranks. So a run whose archive may be
// behind leaves a note beside its folder. See journal/bugs/stop-misses-a-machine-with-no-ranks.md.
#pragma once

#include <set>

#include "base/archive_findings.hpp"
#include "store/store.hpp"

namespace sbx::checkpoint {

struct DebtNote {
  std::uint64_t run = 0;
  std::string archive;
  std::vector<std::string> machines;
  bool has_ended = false;
  std::vector<std::uint64_t> job_stores;  ///< The `store_key` of each that its job had.
  static auto fields(auto& s) {
    return std::tie(s.run, s.archive, s.machines, s.has_ended, s.job_stores);
  }
};

struct RunPlaces {
  Path folder;
  Path archive;
  auto operator<=>(const RunPlaces&) const = default;
};

/// Tells a store on this host from all others.
std::uint64_t store_key(const Path& store);

/// These two do nothing if the disk fails.
void leave_note(const Path& folder, const DebtNote& note);
void remove_note(const Path& folder);

/// The folders with a note that lie beside the `known` ones.
std::vector<Path> noted_folders(FileSystem& files, const std::set<RunPlaces>& known);

/// The noted runs that their archives lack, and that have a machine besides those `present`. A run
/// counts if its job had one of these `stores`, or if it has ended, and both its folder and its
/// archive lie beside those of a `known` run.
std::vector<base::RunFinding> debts_of_absent(FileSystem& files, const std::set<RunPlaces>& known,
                                              const std::set<Path>& stores,
                                              const std::set<std::string>& present);

}  // namespace sbx::checkpoint
