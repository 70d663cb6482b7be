#pragma once

#include <filesystem>
#include <string>

#include "launch/os/files.hpp"

namespace sbx::launch {

/// A private folder in /dev/shm, for the ranks' pulses and for Open MPI's shared memory. It is
/// removed however this process ends. Make it before calling `adopt_orphans`.
class Scratch {
 public:
  /// No two live processes may have the same `owner`. What an earlier one left is removed.
  explicit Scratch(const std::string& owner);
  Scratch(const Scratch&) = delete;
  Scratch& operator=(const Scratch&) = delete;
  ~Scratch();

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] std::filesystem::path roll() const { return path_ / "roll"; }
  /// Removes all that is in it but the names that start as the roll's, and makes an empty folder.
  /// `path` changes if another user has taken its name.
  [[nodiscard]] std::filesystem::path renew(const std::string& name);

 private:
  std::filesystem::path first_path_;  ///< Each later one begins with it.
  std::filesystem::path path_;
  Descriptor lifeline_;
};

}  // namespace sbx::launch
