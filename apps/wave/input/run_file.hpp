#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "input/settings.hpp"
#include "team.hpp"

namespace wave {

/// The run file of one command, which a restart by one of sbx's launchers gets as the job first
/// read it, whatever has become of the file. Every call is collective.
class RunFile {
 public:
  RunFile(const Team& team, const std::filesystem::path& path, const std::filesystem::path& out,
          const std::vector<std::string>& overrides);

  /// The same on every rank.
  [[nodiscard]] const Settings& settings() const { return settings_; }
  /// If the job gives this command again, it is a script's, which may write the file for each run.
  void note_finished() const;

 private:
  Settings settings_;
  std::string copy_;  ///< Where the text is kept, on the first rank of each machine.
};

}  // namespace wave
