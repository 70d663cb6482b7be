// Sorts stores by the run that they belong to, for the operator's tools and the readers. A survey
// makes a run for each shot, and one machine may keep a shot in its store itself where another has
// it in STORE/runs. See journal/bugs/readers-join-runs.md.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "store/store.hpp"

namespace sbx::checkpoint {

/// Only a machine's files count as copies. An archive must be whole by itself.
enum class Role : std::uint8_t { machine, archive, out };

struct StoredRun {
  std::set<Path> stores;
  std::map<Path, Role> roles;  ///< Of each.
  /// Its output folders, as its machines spell them. Empty if no store says.
  std::set<Path> folders;
  /// What stands in for those: an archive's own path, or the folder around a store.
  std::set<Path> places;
  std::set<std::uint64_t> ids;  ///< Each `Incarnation::run` that its stores tell of.
  std::set<std::uint64_t>
      writers;              ///< The same for its pieces. A branch has some of its original's.
  std::int64_t reach = -1;  ///< The step of its furthest manifest.
  /// Second stores of its machines. They add no copies, but any may be the one that a job will use.
  std::set<Path> backups;
  std::set<Path> rescued;  ///< Folders with the copies that nodes have made of its pieces.

  bool has(Role role) const;
  /// What to call it, and to give `--folder`.
  const Path& name() const { return *(folders.empty() ? places : folders).begin(); }
};

/// A machine's log up to its first piece, which has times to the microsecond. So only a copy of its
/// store has the same. Empty if it has been given no piece.
std::string head_of_log(const Path& root);

/// The runs that an archive has set aside. Readers take an archive for its present run.
enum class SetAside : std::uint8_t { skipped, included };

class Survey {
 public:
  /// Each path is a store or an archive, or has them at any depth. A store is a folder that has
  /// `marker`. Throws `Exit::bad_input` if a path does not exist, or a folder cannot be read.
  explicit Survey(const std::vector<Path>& paths, const char* marker = kCheckpointsFolder,
                  SetAside aside = SetAside::skipped);

  /// In the order of their names.
  const std::vector<StoredRun>& runs() const { return runs_; }
  /// Those that the folder's mark names. With no mark, those with this output folder, or else with
  /// one that ends so.
  std::vector<StoredRun> of_folder(const Path& folder) const;
  /// The same, or all if `folder` is empty. Throws `Exit::bad_input` if there is none.
  std::vector<StoredRun> select(const Path& folder) const;
  /// The same, and those copies of them that have no output folder of their own.
  std::vector<StoredRun> select_with_copies(const Path& folder) const;
  /// As `select`, but it also throws if there are several.
  StoredRun only(const Path& folder) const;

 private:
  std::vector<Path> paths_;
  std::vector<StoredRun> runs_;
};

}  // namespace sbx::checkpoint
