// What sbx holds against a run that its program never finishes.
#pragma once

#include <string>

#include "sbx/error.hpp"

namespace sbx::run {

/// If the process is about to exit with 0, or to `exec`, it prints the `complaint` and exits with
/// that code. Any other code stays. Each run has one for each code, and an empty one withdraws it.
void complain_at_exit(const std::string& run, Exit exit, const std::string& complaint);

/// The same for work that is left to the next job, so the code is 75. Any other complaint goes
/// first, and so do the program's own exit handlers, which may yet end MPI.
void complain_of_work_left(const std::string& complaint);

}  // namespace sbx::run
