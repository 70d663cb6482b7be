// What a start does with a stored run whose very folder it is not known to have. sbx does not guess
// whether a folder was moved or copied: the user says so. See journal/declared-folders.md.
#pragma once

#include <cstdint>

namespace sbx::checkpoint {

/// The value of `SBX_FOLDER`.
enum class FolderWord : std::uint8_t { none, moved, copied, fresh };

/// How a start's output folder stands to a stored run.
struct FolderFacts {
  bool has_mark = false;          ///< The folder has that run's.
  bool is_at_saved_path = false;  ///< The run's folder had this path.
  /// Each machine has its own folder, and the one that had the mark is away or wiped.
  bool has_lost_mark = false;
  bool is_restart = false;     ///< An earlier start of the launcher's job saved the run.
  bool may_have_twin = false;  ///< Other ranks of this job may be running it.
  bool is_archived = false;    ///< This start's archive has a checkpoint.
  bool is_on_machines = true;  ///< And not only there.
  bool is_finished = false;
  bool is_named = false;  ///< This run's own options have a fingerprint.
  bool has_other_fingerprint = false;
  bool can_serve = true;     ///< It is not past the last step, and has kept what is asked for.
  bool is_next_job = false;  ///< It is unfinished, has the same request, and holds no result.
};

enum class FolderUse : std::uint8_t {
  take,    ///< Go on in the run's stores, which become this folder's.
  branch,  ///< Go on in links to them, and leave the run as it is.
  start_anew,
  refuse,
};

FolderUse decide_folder(FolderWord word, const FolderFacts& run);

}  // namespace sbx::checkpoint
