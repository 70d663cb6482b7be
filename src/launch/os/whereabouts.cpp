#include "launch/os/whereabouts.hpp"

#include <fmt/format.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>

#include <fstream>
#include <regex>
#include <thread>

#include "launch/os/process.hpp"

namespace sbx::launch {
namespace {

constexpr int kSamples = 8;
constexpr std::chrono::microseconds kPause{500};
/// For a thread to get a processor.
constexpr Time kPatience{200};
constexpr std::int64_t kLongestPoll_ns = 1'000'000;

/// By the address at which each mapping ends.
using Code = std::map<std::uint64_t, Whereabouts>;

Code code_of(pid_t pid) {
  static const std::regex kOfMpi(
      R"(/(lib(mpi|mpich|open-pal|open-rte|pmix|event|uc[cmpst]|fabric|psm2?|ibverbs|mlx\d|hcoll))"
      R"(|mca)[-._][^/]*$)");
  static const std::regex kOfBoth(R"(/(libc|libpthread|ld)[-.][^/]*$|\[vdso\])");
  Code code;
  std::ifstream maps(fmt::format("/proc/{}/maps", pid));
  for (std::string range, rights, rest; std::getline(maps >> range >> rights, rest);) {
    if (rights[2] != 'x') continue;
    code[std::stoull(range.substr(range.find('-') + 1), nullptr, 16)] =
        std::regex_search(rest, kOfMpi)    ? Whereabouts::mpi
        : std::regex_search(rest, kOfBoth) ? Whereabouts::unknown
                                           : Whereabouts::own_code;
  }
  return code;
}

/// The system call's number and its arguments, or -1, and last the program counter. Empty while
/// the thread runs.
std::vector<std::int64_t> registers_of(pid_t thread) {
  std::vector<std::int64_t> numbers;
  std::ifstream file(fmt::format("/proc/{}/syscall", thread));
  for (std::string word; file >> word && word != "running";)
    numbers.push_back(static_cast<std::int64_t>(std::strtoull(word.c_str(), nullptr, 0)));
  return numbers;
}

std::int64_t run_time_ns(pid_t thread) {
  std::int64_t time = 0;
  std::ifstream(fmt::format("/proc/{}/schedstat", thread)) >> time;
  return time;
}

bool soon(const auto& holds) {
  for (const Time end = monotonic_now() + kPatience; !holds();) {
    if (monotonic_now() > end) return false;
    std::this_thread::sleep_for(kPause / 10);
  }
  return true;
}

/// The thread goes on when the calling one ends, and then gets any signal that has come meanwhile.
Whereabouts trace(pid_t thread, const Code& code, bool polls) {
  siginfo_t cause{};
  const auto is_halted = [&] { return ptrace(PTRACE_GETSIGINFO, thread, nullptr, &cause) == 0; };
  if (ptrace(PTRACE_SEIZE, thread, nullptr, long{PTRACE_O_TRACESYSGOOD}) != 0 ||
      ptrace(PTRACE_INTERRUPT, thread, nullptr, nullptr) != 0 || !soon(is_halted) ||
      cause.si_code != (SIGTRAP | PTRACE_EVENT_STOP << 8)) {
    return Whereabouts::unknown;
  }
  const std::vector<std::int64_t> registers = registers_of(thread);
  const auto mapping = registers.empty() ? code.end() : code.upper_bound(registers.back());
  if (mapping == code.end()) return Whereabouts::unknown;
  if (mapping->second != Whereabouts::own_code || !polls) return mapping->second;

  const std::int64_t end_ns = run_time_ns(thread) + kLongestPoll_ns;
  const auto has_computed = [&] { return run_time_ns(thread) > end_ns; };
  ptrace(PTRACE_SYSCALL, thread, nullptr, nullptr);
  soon([&] { return is_halted() || has_computed(); });
  return has_computed() ? Whereabouts::own_code : Whereabouts::unknown;
}

}  // namespace

Whereabouts whereabouts_of(pid_t pid, bool polls) {
  const Code code = code_of(pid);
  Whereabouts found = Whereabouts::unknown;
  std::error_code gone;
  for (std::filesystem::directory_iterator task(fmt::format("/proc/{}/task", pid), gone);
       !gone && task != end(task); task.increment(gone)) {
    const pid_t thread = std::atoi(task->path().filename().c_str());
    // A halt would end some calls in which a thread sleeps.
    for (int sample = 0; sample < kSamples && stat_of(thread).runs; ++sample) {
      std::thread([&] { found = std::max(found, trace(thread, code, polls)); }).join();
      if (found == Whereabouts::own_code) return found;
      std::this_thread::sleep_for(kPause);
    }
  }
  return found;
}

bool is_reading(pid_t pid, int descriptor) {
  const std::vector<std::int64_t> registers = registers_of(pid);
  return registers.size() > 1 && registers[0] == SYS_read && registers[1] == descriptor;
}

}  // namespace sbx::launch
