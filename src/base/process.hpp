#pragma once

#include <sys/types.h>

#include <array>
#include <cstdint>
#include <functional>
#include <string>

namespace sbx::base {

/// The numbers of /proc/PID/stat from the third on, which is the state's letter, indexed as in
/// proc(5). All are 0 if there is no such process or thread.
std::array<std::int64_t, 53> process_stat(pid_t pid);

/// Whether one of its masks has the signal.
inline bool has_signal(std::int64_t mask, int number) { return (mask >> (number - 1) & 1) != 0; }

/// Whether the process is alive, and catches or blocks SIGUSR1.
bool hears_stops(pid_t pid);

/// Whether it does so and is no shell, as mpirun. A script dies of that signal, even if a trap on
/// EXIT catches it first, and may lose its child's exit code.
bool is_launcher(pid_t pid);

/// The time since this process began, or 0 if the kernel does not tell.
double age_of_process_s();

/// If stderr is a pipe, waits up to a second for its reader. MPICH drops what is unread at an
/// abort.
void let_errors_out();

/// Runs `work` on a thread that nothing waits for, and that takes no signal.
void start_detached(std::function<void()> work);

std::string host_name();

}  // namespace sbx::base
