#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "input/settings.hpp"
#include "team.hpp"

namespace wave {

/// The refusal of a restart that cannot get the files that its job began with.
sbx::Error inputs_have_changed();

/// The run file of one command, with its tables and its wavelet. A restart by one of sbx's
/// launchers gets them as the job first read them. Every call is collective.
class RunFile {
 public:
  RunFile(const Team& team, const std::filesystem::path& path, const std::filesystem::path& out,
          const std::vector<std::string>& overrides);

  /// The same on every rank.
  [[nodiscard]] const Settings& settings() const { return settings_; }
  /// Once `--out` is there, and is this job's.
  void note_begun() const;
  /// If the job gives this command again, it is a script's, which may write the file for each run.
  void note_finished() const;

 private:
  Settings settings_;
  std::string own_copy_;       ///< Its suffix as a job's file, on the first rank of each machine.
  std::string shared_copy_;    ///< On the root.
  std::string archived_copy_;  ///< On the root, since each machine may have its own `--out`.
  std::string command_;        ///< A digest of the job's name and of the command.
  mutable std::string to_share_;  ///< The root's copy, until `note_begun`.
};

}  // namespace wave
