// The library is built for one MPI, and loads it. In a program of another it would pass handles of
// the wrong kind, or silently make each rank a job of its own.
#pragma once

#include <string>

namespace sbx::preload {

// Each returns the complaint, or nothing.

/// Before MPI starts: whether the process has loaded another MPI too.
std::string find_second_mpi();
/// After that: whether MPI has missed the other ranks that the launcher began.
std::string find_other_launcher();

}  // namespace sbx::preload
