// The archive of a stored run, as one machine sees and completes it without opening that run.
#pragma once

#include "store/held_runs.hpp"

namespace sbx::checkpoint {

struct ArchiveState {
  enum class Kind : std::uint8_t {
    whole,
    withdrawn,  ///< The user has moved it away, or given the run up.
    lacks_manifest,
    lacks_others_files,
    lacks_own_files,
  };

  Kind kind = Kind::lacks_own_files;
  SetId id{};  ///< Of the checkpoint that is whole.
  std::string failure{};
  /// These two are known for a run that is not whole.
  std::uint64_t name_in_cuts = 0;
  Cut cut{};
  std::int64_t spare_bytes = 0;  ///< What is left of those that were given.
};

/// Files are only added, or replaced if damaged. They are written in the name of the run's last
/// start, so any later one fences that.
enum class Mending : std::uint8_t { nothing, pieces, all };

/// It blocks on both disks. Of an archive that was whole, it reads at most `spare_bytes` again.
ArchiveState look_at_archive(FileSystem& files, const HeldRun& run, Mending mending,
                             std::int64_t spare_bytes);

}  // namespace sbx::checkpoint
