// A launcher gives a machine one store, but a job may make many runs, such as shots. Each output
// folder has a store of its own in there, which behaves as if it lay inside that folder.
//
// Every rank works the place out for itself. What they could disagree on is settled by a line in
// STORE/tenants, where the first to append wins. See journal/which-store-is-whose.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "store/store.hpp"

namespace sbx::checkpoint {

inline constexpr const char* kRunsFolder = "runs";

/// A run whose store a start goes to, whichever folder's name that has.
struct Entry {
  std::uint64_t run = 0;
  /// A machine that lacks it makes a new store, and leaves alone the one under the folder's name.
  bool keeps_apart = false;

  bool operator==(const Entry&) const = default;
  static auto fields(auto& s) { return std::tie(s.run, s.keeps_apart); }
};

/// One of the stores in a machine's.
struct StoreAddress {
  std::string place;  ///< Relative to that, unless it is an archive.
  Incarnation owner;
  static auto fields(auto& s) { return std::tie(s.place, s.owner); }
};

/// What one of them tells of its run.
struct RunStore {
  StoreAddress address;
  std::vector<SetId> manifests;
  std::string folders;
  /// A branch that no folder has adopted, and that none seen from this machine has last started in.
  bool is_orphan = false;
  std::string found_by{};  ///< The folder whose name leads to it, if any.
  static auto fields(auto& s) {
    return std::tie(s.address, s.manifests, s.folders, s.is_orphan, s.found_by);
  }
};

void remove_tree(FileSystem& files, const Path& path);

/// Where a run that was in `folder` goes, on a machine that has no store for it.
Path place_apart(const Path& folder, std::uint64_t run);

/// The machine's store that a run's lies in, or is.
Path base_of(const Path& store);
/// Whether a start in `folder` comes to this run's store, if no mark leads it elsewhere.
bool name_leads_to(FileSystem& files, const Path& folder, const Path& store);
/// Makes it so, unless that name leads to some store already.
void lead_name_to(FileSystem& files, const Path& folder, const Path& store);
/// Whether the store was made for a branch that no folder has adopted.
bool is_unadopted_branch(FileSystem& files, const Path& store, std::uint64_t run);

/// Finds one run's store. Every call blocks on the disk.
class StoreFinder {
 public:
  /// `folder` is the output folder, which is absolute, or empty for a run that has none. Without
  /// it, `base` is not shared, and is the answer.
  explicit StoreFinder(Path base, std::optional<Path> folder = {})
      : base_(std::move(base)), folder_(std::move(folder)) {}

  /// From now on the calls below are about that run's store, if there is one. It blocks on nothing.
  void enter(const std::optional<Entry>& entry);
  /// Where to look before the run has begun. It changes nothing.
  Path look(FileSystem& files);
  /// The checkpoints of other folders that have this fingerprint. Nothing if this one has a store.
  std::optional<std::vector<SetId>> seek(FileSystem& files, const std::string& fingerprint);
  /// Where to write. All ranks with this folder get the same place, and no other folder gets it.
  /// Throws `Exit::halted` if another machine of this start has come to the same disk.
  Path settle(FileSystem& files, const Incarnation& start);

  /// Makes a store for the branch's run, which no folder has yet, and returns what it holds.
  Inventory branch(FileSystem& files, const BranchFiles& taken);
  /// Deletes the store of a branch that no folder has adopted.
  void evict(FileSystem& files, std::uint64_t run);
  /// Links the branch's sets into the settled store, from any other that has them.
  Inventory borrow(FileSystem& files, const BranchFiles& taken);
  /// Every store here.
  std::vector<RunStore> list(FileSystem& files);
  /// The settled store is this folder's from now on, and no longer any other's.
  void adopt(FileSystem& files);
  /// Writes the folder's name in its settled store, for the tools.
  void sign(FileSystem& files);

 private:
  /// Nothing if the folder is new here. Otherwise relative to the base.
  std::optional<Path> find(FileSystem& files);
  /// The folder's own store, though it may not exist yet.
  Path look_by_name(FileSystem& files);
  /// Nothing if the run that was entered, if any, is in that one or nowhere.
  std::optional<Path> find_entered(FileSystem& files);
  Path whole(const Path& place) const { return place == "." ? base_ : base_ / place; }

  Path base_;
  std::optional<Path> folder_;
  std::optional<Path> place_;  ///< By the folder's name, once it is known.
  std::optional<Entry> entry_;
  bool has_sought_entry_ = false;
  std::optional<Path> entered_;
  bool is_settled_ = false;
};

}  // namespace sbx::checkpoint
