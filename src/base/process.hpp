#pragma once

#include <sys/types.h>

#include <array>
#include <cstdint>

namespace sbx::base {

/// The numbers of /proc/PID/stat from the third on, which is the state's letter, indexed as in
/// proc(5). All are 0 if there is no such process or thread.
std::array<std::int64_t, 53> process_stat(pid_t pid);

/// The time since this process began, or 0 if the kernel does not tell.
double age_of_process_s();

/// If stderr is a pipe, waits up to a second for its reader. MPICH drops what is unread at an
/// abort.
void let_errors_out();

}  // namespace sbx::base
