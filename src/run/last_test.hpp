// Exit code 0, like 75, lets the machines' disks be wiped. See journal/one-test-for-0.md.
#pragma once

#include <mpi.h>

namespace sbx::run {

/// If `comm` is the whole job, its ranks test the archives as MPI ends, provided that the job has
/// named one. A lack then turns exit code 0 into 70. Every rank of `comm` must call it.
void test_archives_at_end(MPI_Comm comm);

/// A result that its archive lacks turns exit code 0 into 70, unless the job's last test finds the
/// archive mended.
void complain_of_unarchived_result();

/// While other runs' repair `is_left`, exit code 0 becomes 75, unless the last test makes it 70.
void complain_of_upkeep(bool is_left);

}  // namespace sbx::run
