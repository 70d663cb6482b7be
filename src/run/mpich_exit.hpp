#pragma once

#include <mpi.h>

namespace sbx::run {

/// Once MPICH's mpirun has passed a signal on, it keeps the code of an abort, but a rank's own only
/// if it reaps that rank while some output is still open.
#ifdef MPICH_VERSION
inline constexpr bool kLauncherLosesCodes = true;
#else
inline constexpr bool kLauncherLosesCodes = false;
#endif

/// Has it keep this process's code. Call it last of all, once MPI has ended.
void keep_exit_code();

}  // namespace sbx::run
