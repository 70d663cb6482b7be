// A launcher gives a machine one store, but a job may make several runs, such as shots with an
// output folder each. The first run has the store itself, and each other one a store in STORE/runs.
#pragma once

#include <string>

#include "checkpoint/store/file_system.hpp"

namespace sbx::checkpoint {

/// The store in an output folder that holds the mark.
inline constexpr const char* kOutStoreName = ".sbx";
inline constexpr const char* kRunsFolder = "runs";

struct Tenant {
  Path folder{};  ///< Absolute, as this machine spells it. If it is empty, there is no choice.
  std::string fingerprint{};
  bool follows_another = false;  ///< This process has used the store for another folder.

  /// Its line in the store's list of output folders.
  std::string line() const;
};

/// The tenant's store, given the machine's. The answer does not change once the tenant has begun.
Path store_of(FileSystem& files, const Path& base, const Tenant& tenant);

}  // namespace sbx::checkpoint
