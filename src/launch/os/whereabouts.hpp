// Where a process is, when the kernel's counters cannot tell a wait in MPI from work. This needs a
// debugger's rights over it, and finds nothing without them. See journal/where-a-rank-is.md.
#pragma once

#include <sys/types.h>

namespace sbx::launch {

enum class Whereabouts { unknown, mpi, own_code };

/// Halts each running thread a few times, for a moment, and sees whose code it is in. If the
/// process `polls` through system calls, its own code may be that loop, and so counts only if it
/// goes on for a millisecond with no call. The caller must not be the process's parent.
Whereabouts whereabouts_of(pid_t pid, bool polls);

/// Whether it sleeps in a read of that descriptor.
bool is_reading(pid_t pid, int descriptor);

}  // namespace sbx::launch
