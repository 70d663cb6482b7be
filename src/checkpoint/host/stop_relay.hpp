// Passes one team's stop on to the other ranks of a job that has called `join_job`. Any thread may
// call these, and they do nothing before `open`. See journal/a-stop-waits-for-every-team.md.
#pragma once

#include <mpi.h>

namespace sbx::checkpoint::stop_relay {

/// Nothing else may send messages on `all`.
void open(MPI_Comm all);
/// Tells every rank, unless this one has told or been told of the same stop.
void tell(bool has_archive);
/// Whether that is so.
[[nodiscard]] bool is_told();
/// Whether, besides, a run that has told of it has an archive.
[[nodiscard]] bool is_told_of_archive();
/// Tells every rank that so many more have stopped, with all the runs in their stores archived. A
/// negative count takes that back.
void tell_passed(int ranks);
[[nodiscard]] bool have_all_passed();
/// Notes whether this rank has. Returns what that adds to the count.
int note_passed(bool has_passed);
/// The program goes on after a stop, so late word of that one does not count.
void forget();
/// Takes the messages that are left. Collective, and it blocks.
void close();

}  // namespace sbx::checkpoint::stop_relay
