#include "verify/no_traps.hpp"

#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <cstdint>
#include <mutex>
#include <thread>

namespace sbx::run {
namespace {

#if defined(__x86_64__)
constexpr std::uint32_t kVectorMasks = 0x1f80;
/// The x87 unit traps an instruction late, when the result is lost.
constexpr int kVectorTrap = 19;

/// The masks that were set for one thread. Only its own signal handler touches them.
struct Spared {
  std::atomic<std::int64_t> thread = 0;
  std::uint32_t vector_masks = 0;
};

std::array<Spared, 1024> spared;
std::mutex mutex;
int users = 0;
struct sigaction clients_action {};

Spared* entry_of(std::int64_t thread) {
  auto* found = std::ranges::find_if(spared, [=](auto& one) { return one.thread == thread; });
  return found != spared.end() ? found : nullptr;
}

Spared* new_entry(std::int64_t thread) {
  for (Spared& one : spared) {
    if (std::int64_t none = 0; one.thread.compare_exchange_strong(none, thread)) return &one;
  }
  return nullptr;
}

// An instruction that has trapped is run again, in the modes that this leaves in the context.
void on_signal(int /*signal*/, siginfo_t* info, void* context) {
  const mcontext_t& registers = static_cast<ucontext_t*>(context)->uc_mcontext;
  auto& modes = *registers.fpregs;
  const std::int64_t thread = syscall(SYS_gettid);
  const bool is_trap = info->si_code > 0 && registers.gregs[REG_TRAPNO] == kVectorTrap;
  Spared* own = entry_of(thread);
  if (own == nullptr && is_trap) own = new_entry(thread);
  if (own == nullptr || !(is_trap || info->si_code == SI_TKILL)) {
    sigaction(SIGFPE, &clients_action, nullptr);
    if (info->si_code <= 0) std::ignore = std::raise(SIGFPE);
    return;
  }
  if (is_trap) {
    own->vector_masks = ~modes.mxcsr & kVectorMasks;
    modes.mxcsr |= kVectorMasks;
  } else {
    modes.mxcsr &= ~own->vector_masks;
    own->thread = 0;
  }
}

void let_threads_through() {
  const std::scoped_lock lock(mutex);
  if (users++ > 0) return;
  struct sigaction action {};
  action.sa_sigaction = on_signal;
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  sigaction(SIGFPE, &action, &clients_action);
}

void give_traps_back() {
  const std::scoped_lock lock(mutex);
  if (--users > 0) return;
  for (Spared& one : spared) {
    const std::int64_t thread = one.thread;
    if (thread == 0) continue;
    const auto send = [=](int signal) {
      return syscall(SYS_tgkill, getpid(), thread, signal) == 0;
    };
    for (bool lives = send(SIGFPE); lives && one.thread != 0; lives = send(0))
      std::this_thread::yield();
    one.thread = 0;
  }
  sigaction(SIGFPE, &clients_action, nullptr);
}
#else
void let_threads_through() {}
void give_traps_back() {}
#endif

}  // namespace

NoTraps::NoTraps(const std::fenv_t& clients) {
  std::fenv_t trapping;
  std::fesetenv(&clients);
  if (fegetexcept() > 0) {
    let_threads_through();
    client_traps_ = true;
  }
  std::feholdexcept(&trapping);
}

NoTraps::~NoTraps() {
  if (client_traps_) give_traps_back();
}

}  // namespace sbx::run
