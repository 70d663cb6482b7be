#include "base/process.hpp"

#include <fmt/format.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <climits>
#include <csignal>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <span>
#include <sstream>
#include <system_error>
#include <thread>
#include <utility>

namespace sbx::base {

std::array<std::int64_t, 53> process_stat(pid_t pid) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), line);
  // "PID (NAME) STATE PARENT ...", where NAME may hold anything.
  std::istringstream rest(line.substr(line.rfind(')') + 1));
  std::array<std::int64_t, 53> field{};
  char state = 0;
  rest >> state;
  field[3] = static_cast<unsigned char>(state);
  for (std::int64_t& value : std::span(field).subspan(4)) {
    std::uint64_t bits = 0;  // Some are unsigned, and use all 64.
    rest >> bits;
    value = static_cast<std::int64_t>(bits);
  }
  return field;
}

bool hears_stops(pid_t pid) {
  constexpr std::int64_t kExiting = 4;
  const auto field = process_stat(pid);
  return (field[9] & kExiting) == 0 && has_signal(field[32] | field[34], SIGUSR1);
}

bool is_launcher(pid_t pid) {
  const std::string program = fmt::format("/proc/{}/exe", pid);
  std::ifstream shells("/etc/shells");
  std::error_code ignored;
  for (std::string shell; std::getline(shells, shell);) {
    if (std::filesystem::equivalent(program, shell, ignored)) return false;
  }
  return hears_stops(pid);
}

std::string host_name() {
  std::array<char, HOST_NAME_MAX + 1> host{};
  gethostname(host.data(), HOST_NAME_MAX);
  return host.data();
}

double age_of_process_s() {
  const auto start_ticks = process_stat(getpid())[22];
  timespec now{};
  if (start_ticks == 0 || clock_gettime(CLOCK_BOOTTIME, &now) != 0) return 0;
  return static_cast<double>(now.tv_sec) + 1e-9 * static_cast<double>(now.tv_nsec) -
         static_cast<double>(start_ticks) / static_cast<double>(sysconf(_SC_CLK_TCK));
}

void let_errors_out() {
  struct stat kind {};
  if (fstat(STDERR_FILENO, &kind) != 0 || !S_ISFIFO(kind.st_mode)) return;
  for (int tries = 0, unread = 0; tries < 1000; ++tries) {
    if (ioctl(STDERR_FILENO, FIONREAD, &unread) != 0 || unread == 0) return;
    usleep(1000);
  }
}

void start_detached(std::function<void()> work) {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  try {
    std::thread(std::move(work)).detach();
  } catch (const std::system_error&) {
    pthread_sigmask(SIG_SETMASK, &before, nullptr);
    throw;
  }
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

}  // namespace sbx::base
