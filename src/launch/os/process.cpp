#include "launch/os/process.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <cstring>
#include <ctime>
#include <fstream>
#include <set>
#include <sstream>
#include <thread>

#include "base/environment.hpp"
#include "base/process.hpp"
#include "pulse/page.hpp"
#include "sbx/error.hpp"

namespace sbx::launch {
namespace {

constexpr int kSignalBase = 128;

std::vector<char*> pointers_to(const std::vector<std::string>& texts) {
  std::vector<char*> pointers;
  pointers.reserve(texts.size() + 1);
  for (const std::string& text : texts) pointers.push_back(const_cast<char*>(text.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

/// Runs between fork and exec, so it must not allocate.
void prepare_child(const Child& child, pid_t parent) {
  prctl(PR_SET_PDEATHSIG, child.death_signal);
  if (child.death_signal != 0 && getppid() != parent) _exit(1);
  for (const int number : {SIGINT, SIGTERM, SIGUSR1, SIGPIPE, SIGCHLD}) signal(number, SIG_DFL);
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  for (const auto& [theirs, ours] : child.descriptors) {
    dup2(ours, theirs);
    fcntl(theirs, F_SETFD, 0);
  }
}

/// Those that this process had before it started any.
std::set<pid_t>& inherited() {
  static std::set<pid_t> pids;
  return pids;
}

std::vector<pid_t> descendants() {
  std::multimap<pid_t, pid_t> children;
  for (const pid_t pid : all_processes()) {
    if (!inherited().contains(pid)) children.emplace(stat_of(pid).parent, pid);
  }
  std::vector<pid_t> found{getpid()};
  for (std::size_t next = 0; next < found.size(); ++next) {
    while (auto child = children.extract(found[next])) found.push_back(child.mapped());
  }
  found.erase(found.begin());
  return found;
}

/// Returns whether any child is left.
bool reap() {
  pid_t pid = 0;
  while ((pid = waitpid(-1, nullptr, WNOHANG)) > 0) inherited().erase(pid);
  return pid == 0;
}

}  // namespace

void add_entries(Environment& environment, const char* const* entries) {
  for (; entries != nullptr && *entries != nullptr; ++entries) {
    const char* equals = std::strchr(*entries, '=');
    if (equals != nullptr) environment[std::string(*entries, equals)] = equals + 1;
  }
}

Environment current_environment() {
  Environment environment;
  add_entries(environment, environ);
  return environment;
}

pid_t spawn(const Child& child) {
  std::vector<std::string> entries;
  for (const auto& [name, value] : child.environment) {
    entries.push_back(fmt::format("{}={}", name, value));
  }
  const std::vector<char*> argv = pointers_to(child.arguments);
  const std::vector<char*> envp = pointers_to(entries);
  const std::string& program = child.program.empty() ? child.arguments.at(0) : child.program;

  Pipe failure;
  const pid_t parent = getpid();
  const pid_t pid = check(fork(), "start a process");
  if (pid == 0) {
    prepare_child(child, parent);
    execvpe(program.c_str(), argv.data(), envp.data());
    write_all(failure.write_end.get(), std::as_bytes(std::span(&errno, 1)));
    _exit(1);
  }
  failure.write_end = Descriptor();
  int error = 0;
  if (TEMP_FAILURE_RETRY(read(failure.read_end.get(), &error, sizeof error)) <= 0) return pid;
  waitpid(pid, nullptr, 0);
  throw Error(Exit::bad_input, fmt::format("cannot run {}: {}", program, std::strerror(error)));
}

Child own_subcommand(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), program_invocation_name);
  // This link still works after the file was replaced by a new build.
  return {.arguments = std::move(arguments), .program = "/proc/self/exe"};
}

std::vector<pid_t> all_processes() {
  std::vector<pid_t> found;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator("/proc", ignored)) {
    if (const pid_t pid = std::atoi(entry.path().filename().c_str()); pid > 0) found.push_back(pid);
  }
  return found;
}

ProcessStat stat_of(pid_t pid) {
  const auto field = base::process_stat(pid);
  return {static_cast<pid_t>(field[4]), field[3] == 'R', field[3] == 'Z'};
}

base::Usage usage_of(pid_t pid) {
  constexpr std::int64_t kPageBytes = 4096;
  const auto field = base::process_stat(pid);
  base::Usage usage{(field[10] + field[12]) * kPageBytes, field[14], field[15]};
  std::ifstream io(fmt::format("/proc/{}/io", pid));
  std::string name;
  // Calls that move nothing, `syscr` and `syscw`, are how some programs poll.
  for (std::int64_t count = 0; io >> name >> count;) {
    if (!name.starts_with("sysc")) usage.transfers += count;
  }
  return usage;
}

bool is_reading(pid_t pid, int descriptor) {
  std::string call;
  std::getline(std::ifstream(fmt::format("/proc/{}/syscall", pid)), call);
  return call.starts_with(fmt::format("{} {:#x} ", SYS_read, descriptor));
}

Environment environment_of(pid_t pid) {
  std::ifstream file(fmt::format("/proc/{}/environ", pid));
  Environment all;
  for (std::string key; std::getline(file, key, '=');) std::getline(file, all[key], '\0');
  all.merge(pulse::dropped_variables(all));
  return all;
}

// A watch asks this of every process, so only one with a likely entry is read in full.
bool has_variable(pid_t pid, const std::string& variable) {
  std::ifstream environment(fmt::format("/proc/{}/environ", pid));
  bool has_copy = false;
  for (std::string entry; std::getline(environment, entry, '\0');) {
    if (entry == variable) return true;
    has_copy |= entry.ends_with(variable);
  }
  const std::size_t equals = variable.find('=');
  return has_copy && environment_of(pid)[variable.substr(0, equals)] == variable.substr(equals + 1);
}

std::map<pid_t, Environment> environments_with(const std::string& name, const std::string& value) {
  std::map<pid_t, Environment> found;
  for (const pid_t pid : all_processes()) {
    Environment all = environment_of(pid);
    if (all[name] == value) found[pid] = std::move(all);
  }
  return found;
}

bool has_own_network(pid_t pid) {
  std::error_code unknown;
  const auto network = std::filesystem::read_symlink(fmt::format("/proc/{}/ns/net", pid), unknown);
  return !unknown && network != std::filesystem::read_symlink("/proc/self/ns/net", unknown);
}

std::vector<pid_t> children_of(pid_t pid) {
  std::vector<pid_t> found = all_processes();
  std::erase_if(found, [pid](pid_t other) { return stat_of(other).parent != pid; });
  return found;
}

std::optional<int> status_if_stuck(pid_t child) {
  // A zombie has no such link. Reading a file at each look would pass for the ranks' work.
  std::error_code gone;
  if (!std::filesystem::read_symlink(fmt::format("/proc/{}/exe", child), gone).empty()) {
    return std::nullopt;
  }
  const auto first = base::process_stat(child);
  if (first[3] != 'Z') return std::nullopt;
  // The first thread may have ended alone. An exit leaves SIGKILL pending for all the others.
  bool stuck = false;
  for (const auto& task :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/task", child), gone)) {
    const auto thread = base::process_stat(std::atoi(task.path().filename().c_str()));
    if (thread[3] == 'Z') continue;
    if (!base::has_signal(thread[31], SIGKILL)) return std::nullopt;
    stuck = true;
  }
  return stuck ? std::optional(static_cast<int>(first[52])) : std::nullopt;
}

void adopt_orphans() {
  if (reap()) {
    for (const pid_t pid : descendants()) inherited().insert(pid);
  }
  prctl(PR_SET_CHILD_SUBREAPER, 1);
}

bool signal_descendants(int signal) {
  const std::vector<pid_t> own = descendants();
  for (const pid_t pid : own) kill(pid, signal);
  return !own.empty();
}

void kill_descendants() {
  const Time deadline = monotonic_now() + Time{1000};
  for (Time pause{2}; reap() && monotonic_now() < deadline; pause *= 2) {
    if (!signal_descendants(SIGKILL)) return;
    std::this_thread::sleep_for(std::min(pause, Time{50}));
  }
}

void allow_many_files() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = std::max(limit.rlim_cur, std::min<rlim_t>(limit.rlim_max, 65'536));
  setrlimit(RLIMIT_NOFILE, &limit);
}

int exit_code_of(int wait_status) {
  return WIFSIGNALED(wait_status) ? kSignalBase + WTERMSIG(wait_status) : WEXITSTATUS(wait_status);
}

std::string describe_exit(int exit_code) {
  if (const char* name = sigabbrev_np(exit_code - kSignalBase); exit_code > kSignalBase && name) {
    return fmt::format("was killed by SIG{}", name);
  }
  static const std::map<Exit, const char*> kMeanings = {
      {Exit::bad_input, " (bad input)"},
      {Exit::promise_lost, " (the run is outside its tolerance)"},
      {Exit::fenced, " (another job has taken the store over)"},
      {Exit::halted, " (halted)"},
      {Exit::run_again, " (saved and stopped; give the command again)"}};
  const auto meaning = kMeanings.find(static_cast<Exit>(exit_code));
  return fmt::format("exited with code {}{}", exit_code,
                     meaning == kMeanings.end() ? "" : meaning->second);
}

bool is_final(int exit_code) {
  const auto exit = static_cast<Exit>(exit_code);
  return exit == Exit::bad_input || exit == Exit::promise_lost || exit == Exit::fenced ||
         exit == Exit::run_again;
}

int weightier(int first, int second) {
  if (first == static_cast<int>(Exit::run_again) && second == static_cast<int>(Exit::bad_input))
    return second;
  return first == 0 || (is_final(second) && !is_final(first)) ? second : first;
}

Time monotonic_now() {
  return std::chrono::duration_cast<Time>(std::chrono::steady_clock::now().time_since_epoch());
}

void export_start_time() {
  // A job that another has submitted inherits that one's variables.
  const bool is_successor = !base::environment_text(pulse::kJobVariable).empty();
  setenv(kStartTimeVariable, std::to_string(std::time(nullptr)).c_str(), is_successor ? 1 : 0);
  unsetenv(pulse::kClaimVariable);
}

std::int64_t start_time() {
  return std::strtoll(base::environment_text(kStartTimeVariable).c_str(), nullptr, 10);
}

SignalQueue::SignalQueue(std::initializer_list<int> numbers) {
  sigset_t set;
  sigemptyset(&set);
  for (const int number : numbers) sigaddset(&set, number);
  // If a parent left SIGCHLD ignored, the kernel would reap the children and drop their codes.
  if (sigismember(&set, SIGCHLD) == 1) signal(SIGCHLD, SIG_DFL);
  pthread_sigmask(SIG_BLOCK, &set, nullptr);
  queue_ = Descriptor(check(signalfd(-1, &set, SFD_CLOEXEC | SFD_NONBLOCK), "queue signals"));
}

std::optional<int> SignalQueue::next(Time wait) const {
  pollfd ready{queue_.get(), POLLIN, 0};
  poll(&ready, 1, static_cast<int>(wait.count()));
  signalfd_siginfo signal{};
  if (read(queue_.get(), &signal, sizeof signal) <= 0) return std::nullopt;
  return static_cast<int>(signal.ssi_signo);
}

}  // namespace sbx::launch
