#pragma once

#include <sys/types.h>

#include <csignal>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/usage.hpp"
#include "launch/membership/settings.hpp"
#include "launch/os/files.hpp"

namespace sbx::launch {

using Environment = std::map<std::string, std::string>;

Environment current_environment();
/// Adds the NAME=VALUE entries of a list that ends with a null pointer.
void add_entries(Environment& environment, const char* const* entries);

struct Child {
  std::vector<std::string> arguments;
  Environment environment = current_environment();
  std::map<int, int> descriptors{};  ///< The child's number for each of ours. It also gets 0 to 2.
  int death_signal = SIGKILL;        ///< What it gets when this thread dies. 0: nothing.
  std::string program{};             ///< Empty: the first argument, looked up in PATH.
};

/// Starts a process with default signal handling. Throws `Exit::bad_input` if it cannot run.
pid_t spawn(const Child& child);

/// A child that runs this same program with other arguments.
Child own_subcommand(std::vector<std::string> arguments);

/// All zeros for a process that is gone.
struct ProcessStat {
  pid_t parent = 0;
  bool runs = false;  ///< Or is ready to.
  bool is_zombie = false;
};
ProcessStat stat_of(pid_t pid);
/// Since it began.
base::Usage usage_of(pid_t pid);
/// Whether it sleeps in a read of that descriptor. Only one with a debugger's rights can tell.
bool is_reading(pid_t pid, int descriptor);
std::vector<pid_t> all_processes();
/// What the process was started with, and the variables that libsbx restores from that.
Environment environment_of(pid_t pid);
/// Whether the process was started with this NAME=VALUE.
bool has_variable(pid_t pid, const std::string& variable);
/// Of all the processes on this host that began with this value of a variable.
std::map<pid_t, Environment> environments_with(const std::string& name, const std::string& value);
/// Whether it is known to be in another network namespace than this process.
bool has_own_network(pid_t pid);
std::vector<pid_t> children_of(pid_t pid);
/// The wait status of a child that has exited, but cannot be reaped while one of its threads is
/// stuck in the kernel, as on a hung disk.
std::optional<int> status_if_stuck(pid_t child);

/// Makes orphaned descendants our children, so that `kill_descendants` finds them. It spares the
/// children that this process has inherited by now, such as the `tee` of its log.
void adopt_orphans();
/// Returns whether there was any.
bool signal_descendants(int signal);
/// Kills and reaps them. One that is stuck in the kernel is left behind after a second.
void kill_descendants();

/// Lifts the limit on open files as far as allowed. Children inherit it.
void allow_many_files();

/// The exit code as a shell gives it: 128 + N for signal N.
int exit_code_of(int wait_status);
/// "exited with code 64 (bad input)", "was killed by SIGSEGV"
std::string describe_exit(int exit_code);
/// Whether running the program again at once cannot help.
bool is_final(int exit_code);
/// Of two ranks' codes: a refusal before a stop, a final one, or else any but 0. Else the first.
int weightier(int first, int second);
/// Whether the output has Open MPI's notice of a fatal error. It then aborts with the error's
/// number, which may be any of sbx's codes: MPI_ERR_PROC_FAILED is 75.
inline bool tells_of_mpi_error(std::string_view output) {
  return output.find("MPI_ERRORS_ARE_FATAL (") != std::string_view::npos;
}

Time monotonic_now();

/// Sets `SBX_STARTED_AT`, unless the user has. A wall-time limit then counts from now, and does not
/// begin again with each start of the ranks. Call it before starting any thread.
void export_start_time();
inline constexpr const char* kStartTimeVariable = "SBX_STARTED_AT";
/// Its value, in whole seconds.
std::int64_t start_time();

/// Blocks some signals in this thread and in its later threads, and queues them for reading.
class SignalQueue {
 public:
  explicit SignalQueue(std::initializer_list<int> numbers);

  [[nodiscard]] int descriptor() const { return queue_.get(); }
  /// The next signal, if one comes in time.
  [[nodiscard]] std::optional<int> next(Time wait = Time{0}) const;

 private:
  Descriptor queue_;
};

}  // namespace sbx::launch
