// See journal/bugs/mpich-drops-a-stops-code.md.
#include "run/mpich_exit.hpp"

#include <spawn.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdlib>
#include <string>
#include <tuple>

#include "base/environment.hpp"
#include "checkpoint/host/stop_request.hpp"
#include "comm/request.hpp"
#include "pulse/pulse.hpp"

namespace sbx::run {
namespace {

constexpr useconds_t kNap_us = 100'000;
constexpr int kMostNaps = 20;

constexpr const char* kWatchedVariable = "SBX_RANK_IS_WATCHED";
/// It has the launcher's socket as its input, and gets the rank's signals. Once the rank is gone,
/// it aborts a job that was asked to stop. After `MPI_Finalize` nobody reads that socket.
constexpr const char* kWatcher = R"(
  trap '' PIPE; exec 4<&0
  (trap 'asked=1' TERM USR1; (trap '' TERM USR1; read -r end <&3)
   [ "$asked" ] && echo cmd=abort exitcode=70 >&4 2>&-) &)";

/// The launcher gives 0 if a rank dies after it has passed a signal on. A fork would keep a copy of
/// the rank's memory, so a shell watches. Returns the pipe on which it waits, or -1.
int start_watcher() {
  const std::string launcher = base::environment_text("PMI_FD");
  struct stat status {};
  std::array<int, 2> ends{};
  if (launcher.empty() || fstat(std::atoi(launcher.c_str()), &status) != 0 ||
      !S_ISSOCK(status.st_mode) || !base::environment_text(kWatchedVariable).empty() ||
      pipe(ends.data()) != 0)
    return -1;
  setenv(kWatchedVariable, "1", 1);
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, std::atoi(launcher.c_str()), STDIN_FILENO);
  posix_spawn_file_actions_addclose(&files, ends[1]);
  posix_spawn_file_actions_adddup2(&files, ends[0], 3);
  std::string name = "sh";
  std::string option = "-c";
  std::string script = kWatcher;
  const std::array<char*, 4> words{name.data(), option.data(), script.data(), nullptr};
  if (pid_t shell = 0;
      posix_spawn(&shell, "/bin/sh", &files, nullptr, words.data(), &words[3]) == 0)
    waitpid(shell, nullptr, 0);
  posix_spawn_file_actions_destroy(&files);
  return ends[1];  // The other end stays open, so that a write raises no signal.
}

[[gnu::constructor]] void begin_process() {
  if (!kLauncherLosesCodes) return;
  static const pid_t rank = getpid();
  static const int watcher =
      base::environment_text(pulse::kJobVariable).empty() ? start_watcher() : -1;
  on_exit(
      [](int status, void* /*unused*/) {
        if (getpid() != rank) return;
        if (status != 0) keep_exit_code();
        // A process that the rank leaves behind may hold the pipe.
        if (comm::finalized()) std::ignore = write(watcher, "\n", 1);
      },
      nullptr);
}

}  // namespace

void keep_exit_code() {
  if (!kLauncherLosesCodes || checkpoint::StopRequest::signals() == 0 || !comm::finalized() ||
      !pulse::job().empty() || base::environment_text("PMI_RANK").empty()) {
    return;
  }
  const pid_t rank = getpid();
  if (fork() != 0) return;
  while (getppid() == rank) usleep(kNap_us / 10);
  // The launcher reaps one rank whenever something happens to their output.
  close(STDOUT_FILENO);
  for (int naps = 0; naps < kMostNaps; ++naps) {
    usleep(kNap_us);
    if (kill(rank, 0) != 0 || write(STDERR_FILENO, "\n", 1) < 0) break;
  }
  _exit(0);
}

}  // namespace sbx::run
