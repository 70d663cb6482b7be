#pragma once

#include <filesystem>
#include <utility>

#include "output/folder.hpp"
#include "team.hpp"

namespace wave {

/// Where each machine has its own `--out`, only rank 0's gets the results, and no job can set them
/// aside while that machine is away. So the others keep a note of where they are. Every call is
/// collective. See journal/bugs/idle_machine_keeps_old_summary.md.
class ResultsElsewhere {
 public:
  ResultsElsewhere(const Team& team, std::filesystem::path out)
      : team_(team), out_(std::move(out)) {}

  /// Call this before the summary is written. Only the root has a `folder`.
  void note(const OutputFolder* folder) const;
  /// Throws if a machine with no rank has results that further steps would leave stale.
  void require_within_reach() const;
  /// Call this once the machines with ranks have set their summaries aside.
  void withdraw_notes() const;

 private:
  const Team& team_;
  std::filesystem::path out_;
};

}  // namespace wave
