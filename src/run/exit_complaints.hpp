// What sbx holds against a run that its program never finishes.
#pragma once

#include <string>

#include "sbx/error.hpp"

namespace sbx::run {

/// If the process is about to exit with 0, or to `exec`, it prints the `complaint` and exits with
/// that code. Any other code stays. Each run has one for each code, and an empty one withdraws it.
void complain_at_exit(const std::string& run, Exit exit, const std::string& complaint);

}  // namespace sbx::run
