// The archive of a stored run, as one machine sees and completes it without opening that run.
#pragma once

#include <functional>
#include <map>

#include "store/held_runs.hpp"

namespace sbx::checkpoint {

/// A stop reads all that is archived. A job's start reads a sample, to learn how long that takes.
struct Rereading {
  /// From there on, only sizes are compared in the archives that were whole.
  std::int64_t enough_bytes = INT64_MAX;
  std::int64_t read_bytes = 0;
  std::int64_t skipped_bytes = 0;
  double read_s = 0;
  /// If given, the reading goes on from this job's `ReadNotes`, and adds to them.
  std::string job{};
  std::function<void()> on_noted{};

  double whole_s() const {
    if (read_bytes == 0) return 0;
    return read_s * static_cast<double>(read_bytes + skipped_bytes) /
           static_cast<double>(read_bytes);
  }
};

struct ArchiveState {
  enum class Kind : std::uint8_t {
    whole,
    moved,     ///< By the user's word.
    homeless,  ///< It has no place there any more, and this look was not to make one.
    lacks_manifest,
    lacks_others_files,
    lacks_own_files,
  };

  Kind kind = Kind::lacks_own_files;
  SetId id{};  ///< Of the checkpoint that is whole.
  std::string failure{};
  /// These three are known for a run that is not whole.
  Path place{};  ///< The archive, or the run's own place under `earlier`.
  std::uint64_t name_in_cuts = 0;
  Cut cut{};
  bool has_vanished = false;  ///< It had this checkpoint once, and now has no sign of the run.
  bool is_rescued = false;    ///< Its folder is gone, and `place` lies under `earlier`.
  Rereading rereading{};      ///< The one that was given, with this archive added.
};

/// Files are only added, or replaced if damaged. They are written in the name of the run's last
/// start, so any later one fences that.
enum class Mending : std::uint8_t {
  nothing,
  pieces,
  all,
  with_fallbacks,  ///< If the checkpoint cannot be completed, the run's others go there too.
};

/// For a run that `has_forgotten_archive`. Its output folder has the name too, and may block.
HeldRun with_archive_recalled(FileSystem& files, HeldRun run);

/// Those in that folder, by the start that has claimed each. It may block.
std::map<Incarnation, Path> archives_in(FileSystem& files, const Path& folder);

/// It blocks on both disks.
ArchiveState look_at_archive(FileSystem& files, const HeldRun& run, Mending mending,
                             Rereading rereading);

}  // namespace sbx::checkpoint
