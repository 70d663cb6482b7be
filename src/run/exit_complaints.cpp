#include "run/exit_complaints.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdarg>
#include <cstdlib>
#include <map>
#include <mutex>
#include <utility>

#include "run/divert.hpp"
#include "sbx/run.hpp"

namespace sbx::run {
namespace {

struct Complaints {
  std::mutex mutex;
  std::map<std::pair<std::string, Exit>, std::string> by_run;
  std::string work_left;
  pid_t process = 0;  ///< A forked child has none.
};

/// Never destroyed, since it is needed at the exit.
Complaints& all_complaints() {
  static auto& complaints = *new Complaints;
  return complaints;
}

[[noreturn]] void exit_with(Exit exit, const std::string& complaint) {
  fmt::print(stderr, "sbx: {}\n", complaint);
  std::fflush(nullptr);
  note_exit(exit);
  _exit(static_cast<int>(exit));
}

void fail_for_runs(int status) {
  const Complaints& complaints = all_complaints();
  if (status != 0 || complaints.by_run.empty() || getpid() != complaints.process) return;
  const auto& [key, complaint] = *complaints.by_run.begin();
  exit_with(key.second, complaint);
}

void fail_success(int status) {
  fail_for_runs(status);
  const Complaints& complaints = all_complaints();
  if (status == 0 && !complaints.work_left.empty() && getpid() == complaints.process)
    exit_with(Exit::run_again, complaints.work_left);
}

/// The first handler to be given is the last to run.
[[gnu::constructor(101)]] void watch_last_of_exit() {
  on_exit([](int status, void* /*unused*/) { fail_success(status); }, nullptr);
}

template <auto Call>
void exit_unless_complained(int status) {
  fail_success(status);
  Call(status);
}

/// The next program would know of no complaint.
template <auto Call, class... Arguments>
int exec_unless_complained(Arguments... arguments) {
  fail_success(0);
  return Call(arguments...);
}

/// For `execl`, `execlp` and, with an environment after the list, `execle`.
template <auto Call, bool HasEnvironment>
int exec_list_unless_complained(const char* file, char* first, ...) {  // NOLINT(cert-dcl50-cpp)
  fail_success(0);
  // A forked child must not allocate.
  std::array<char*, 1024> words{first};
  va_list list;
  va_start(list, first);
  std::size_t last = 0;
  while (words[last] != nullptr && last + 1 < words.size()) words[++last] = va_arg(list, char*);
  char** const environment = HasEnvironment ? va_arg(list, char**) : environ;
  va_end(list);
  if (words[last] == nullptr) return Call(file, words.data(), environment);
  errno = E2BIG;
  return -1;
}

/// These ways to end run no exit handler.
void watch_other_endings() {
  using Name = const char*;
  using List = char* const*;
  const auto divert = [](Name name, auto* call) {
    divert_calls(name, reinterpret_cast<void*>(call));
  };
  divert("_exit", &exit_unless_complained<_exit>);
  divert("_Exit", &exit_unless_complained<_exit>);
  divert("quick_exit", &exit_unless_complained<quick_exit>);
  divert("execv", &exec_unless_complained<execv, Name, List>);
  divert("execvp", &exec_unless_complained<execvp, Name, List>);
  divert("execve", &exec_unless_complained<execve, Name, List, List>);
  divert("execvpe", &exec_unless_complained<execvpe, Name, List, List>);
  divert("fexecve", &exec_unless_complained<fexecve, int, List, List>);
  divert("execl", &exec_list_unless_complained<execve, false>);
  divert("execlp", &exec_list_unless_complained<execvpe, false>);
  divert("execle", &exec_list_unless_complained<execve, true>);
}

void watch_endings(Complaints& complaints) {
  if (std::exchange(complaints.process, getpid()) != 0) return;
  on_exit([](int status, void* /*unused*/) { fail_for_runs(status); }, nullptr);
  watch_other_endings();
}

}  // namespace

void complain_of_work_left(const std::string& complaint) {
  Complaints& complaints = all_complaints();
  const std::scoped_lock lock(complaints.mutex);
  complaints.work_left = complaint;
  if (!complaint.empty()) watch_endings(complaints);
}

void complain_at_exit(const std::string& run, Exit exit, const std::string& complaint) {
  Complaints& complaints = all_complaints();
  const std::scoped_lock lock(complaints.mutex);
  complaints.by_run.erase({run, exit});
  if (complaint.empty()) return;
  complaints.by_run[{run, exit}] = complaint;
  watch_endings(complaints);
}

}  // namespace sbx::run
