// A snapshot that is too large for one machine: a file for each box, and a list of them.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "output/draft.hpp"
#include "output/levels.hpp"
#include "output/part_folders.hpp"
#include "setup.hpp"
#include "team.hpp"

namespace wave {

/// Whether every part that the root's list `name` has is in this job's reach. Collective.
[[nodiscard]] bool has_parts(const Team& team, const std::filesystem::path& out,
                             const std::string& name);

/// Every call is collective.
class PartsWriter {
 public:
  /// `meanwhile` is called in each wait.
  PartsWriter(const Team& team, const Setup& setup, const Index3& grid,
              const Stopwatch& since_start, const std::function<void()>& meanwhile);

  /// Writes what no machine in reach has of the snapshot from the root's `origin`, and returns
  /// whether its list `name` is published.
  bool write(std::int64_t step, const std::string& name, const std::string& origin,
             const Levels& levels, const GoesOn& goes_on);
  [[nodiscard]] const PartFolders& folders() const { return folders_; }

 private:
  [[nodiscard]] std::vector<std::int64_t> claim_parts(const Tiling& tiling) const;
  /// A rank's report has its machine, and the number and the proof of each of its parts.
  [[nodiscard]] std::string list_of(const Tiling& tiling,
                                    std::span<const std::vector<std::byte>> reports,
                                    int value_bytes) const;

  const Team& team_;
  const Setup& setup_;
  Index3 grid_;
  std::function<void()> meanwhile_;
  PartFolders folders_;
  Pace pace_;
};

}  // namespace wave
