// Tells a folder that was moved from a copy of it. A move keeps the inode, and a copy does not.
#pragma once

#include "store/store.hpp"

namespace sbx::checkpoint {

/// Where a store lies, whatever it is called.
struct Location {
  std::string path;  ///< With no links in it. Empty if it does not exist.
  /// Of the nearest folder that exists. Machines that share the store see the same.
  std::string stamp;
  /// False for a copy, and nothing if no inode was noted in it. See `note_inode`.
  std::optional<bool> is_original;
  std::string archive;  ///< What was noted with that.
  static auto fields(auto& s) { return std::tie(s.path, s.stamp, s.is_original, s.archive); }
};

/// Notes which folder on its disk the root is, and its run's archive, unless a note is there and
/// not to be replaced.
void note_inode(const Store& store, const Path& archive, std::uint64_t nonce, bool replaces);
Location location_of(const Store& store);

}  // namespace sbx::checkpoint
