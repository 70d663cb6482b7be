#pragma once

#include <sched.h>

namespace sbx::base {

/// Those of this thread, and those of OpenMP's places, since that binds it to the first of them.
cpu_set_t own_cores();

/// How many threads the client says that it runs: `OMP_NUM_THREADS`, or else 1.
int threads_of_client();

}  // namespace sbx::base
