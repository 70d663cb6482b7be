// See journal/bugs/mpich-drops-a-stops-code.md.
#include "run/mpich_exit.hpp"

#include <unistd.h>

#include <csignal>
#include <cstdlib>

#include "base/environment.hpp"
#include "checkpoint/host/stop_request.hpp"
#include "comm/request.hpp"
#include "pulse/pulse.hpp"

namespace sbx::run {
namespace {

constexpr useconds_t kNap_us = 100'000;
constexpr int kMostNaps = 20;

[[gnu::constructor]] void begin_process() {
  if (!kLauncherLosesCodes) return;
  static const pid_t rank = getpid();
  on_exit(
      [](int status, void* /*unused*/) {
        if (status != 0 && getpid() == rank) keep_exit_code();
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
