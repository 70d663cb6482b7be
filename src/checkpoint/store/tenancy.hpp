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

#include "checkpoint/format/names.hpp"
#include "checkpoint/store/file_system.hpp"

namespace sbx::checkpoint {

/// The store in an output folder that holds the mark.
inline constexpr const char* kOutStoreName = ".sbx";
inline constexpr const char* kRunsFolder = "runs";

/// Finds one run's store. Every call blocks on the disk.
class Tenancy {
 public:
  /// `folder` is the output folder, which is absolute, or empty for a run that has none. Without
  /// it, `base` is not shared, and is the answer.
  explicit Tenancy(Path base, std::optional<Path> folder = {})
      : base_(std::move(base)), folder_(std::move(folder)) {}

  /// Where to look before the run has begun: in the store of a `visited` run, or else its own.
  /// It changes nothing.
  Path look(FileSystem& files, std::optional<std::uint64_t> visited = {});
  /// The checkpoints of other folders that have this fingerprint. Nothing if this one has a store.
  std::optional<std::vector<SetId>> seek(FileSystem& files, const std::string& fingerprint);
  /// Where to write. All ranks with this folder get the same place, and no other folder gets it.
  /// Throws `Exit::halted` if another machine of this start has come to the same disk.
  Path settle(FileSystem& files, const Incarnation& start);

  /// The folder is known to be of `run`, by its mark or by a comparison. If that was saved under
  /// another folder's name, its store is this folder's from now on.
  void follow(FileSystem& files, std::uint64_t run);
  /// Writes the folder's name in its settled store, for the tools.
  void sign(FileSystem& files);

 private:
  /// Nothing if the folder is new here. Otherwise relative to the base.
  std::optional<Path> find(FileSystem& files);
  Path whole(const Path& place) const { return place == "." ? base_ : base_ / place; }

  Path base_;
  std::optional<Path> folder_;
  std::optional<Path> place_;  ///< Once it is known.
  bool is_settled_ = false;
};

}  // namespace sbx::checkpoint
