// Which of a machine's stores a start goes on in, when its run was saved under another folder's
// name. See journal/which-store-is-whose.md.
#pragma once

#include "checkpoint/protocol/fence.hpp"

namespace sbx::checkpoint {

/// Has every rank go to the store of that run, or back to its folder's own.
Task<> enter(const Cluster& cluster, std::optional<Entry> entry);

/// The run that the folder's last mark names.
std::optional<std::uint64_t> marked_run(const StoresFound& seen);

/// Whether the stores have a finished result that outlives `newest`. No other folder may take them.
Task<bool> has_result(const Cluster& cluster, const StoresFound& seen, const Manifest& newest);

/// Makes a new run out of these `checkpoints` of the stores that were `seen`, and enters it. It has
/// stores of its own, with links to their pieces. Returns false, and changes nothing, if none can
/// be read, or a job that runs there has deleted the newest meanwhile.
Task<bool> branch_off(Cluster& cluster, const StoresFound& seen, std::vector<SetId> checkpoints);

/// Enters the stores that `decide_folder` gives this start, and returns what they hold.
Task<StoresFound> find_own_stores(Cluster& cluster);

/// Refuses a start that would resume a run which only the folder's name or the archive leads to,
/// unless it does not need a mark. It also refuses a folder that its run has left behind.
Task<> require_marked_run(Cluster& cluster, const StoresFound& seen);

/// For a start that is refused: leaves an archive that it found empty as it was.
Task<> vacate_new_archive(Cluster& cluster);

/// For a start that ends with a checkpoint which names another folder: notes in its own that the
/// run now lives there, since wiped machines no longer know.
Task<> note_home(const Cluster& cluster, const Manifest& newest);

/// After the claim: lets the other machines' own folders stand for the marks in rank 0's, and
/// learns whether they have any.
Task<> note_run_in_folders(Cluster& cluster);

/// Notes in the output folder that its bodies have come as far as `save`. That save's manifest must
/// wait for this, so that a folder which is behind a checkpoint was not there for its steps.
/// `noted` is this start's last save that the folder has taken. Returns what the folder has.
Task<OwnFiles> note_reached(const Cluster& cluster, SetId save, std::optional<SetId>& noted);

/// The machines that have their own folder, in which the program has written. Each notes the save's
/// `step` there, or with none begins to watch. One whose disk fails counts if it did `earlier`.
Task<std::vector<std::string>> find_writers(const Cluster& cluster,
                                            std::optional<std::int64_t> step,
                                            std::vector<std::string> earlier);

/// Refuses a folder that may lack files of the steps before `newest`, as an old backup does.
/// See journal/bugs/old-copy-skips-steps.md.
Task<> require_no_gap(Cluster& cluster, const StoresFound& seen, SetId newest);

/// A machine that was absent when a branch was made has its copies only in the original's store.
/// This gives them to the stores that were claimed.
Task<> borrow_from_originals(const Cluster& cluster, StoresFound& found);

/// Gives the folder's name to the stores that this start has entered.
Task<> adopt_stores(const Cluster& cluster);

}  // namespace sbx::checkpoint
