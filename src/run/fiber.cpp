#include "run/fiber.hpp"

#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <new>
#include <utility>

#include "base/assert.hpp"
#include "base/life.hpp"

// They are null unless the program has that sanitizer, whether or not sbx was built with it.
// NOLINTBEGIN(bugprone-reserved-identifier,cert-dcl*,readability-identifier-naming)
#pragma GCC visibility push(default)
extern "C" {
[[gnu::weak]] void __sanitizer_start_switch_fiber(void**, const void*, std::size_t);
[[gnu::weak]] void __sanitizer_finish_switch_fiber(void*, const void**, std::size_t*);
[[gnu::weak]] void* __tsan_get_current_fiber();
[[gnu::weak]] void* __tsan_create_fiber(unsigned);
[[gnu::weak]] void __tsan_destroy_fiber(void*);
[[gnu::weak]] void __tsan_switch_to_fiber(void*, unsigned);
}
#pragma GCC visibility pop
// NOLINTEND(bugprone-reserved-identifier,cert-dcl*,readability-identifier-naming)

namespace sbx::run {
namespace {

/// Twice a main thread's usual stack. Only the pages that are touched take memory.
constexpr std::size_t kLeastStackBytes = 16 << 20;
constexpr std::size_t kMostStackBytes = std::size_t{4} << 30;
constexpr std::size_t kGuardBytes = 1 << 20;

/// `makecontext` can pass no pointer.
thread_local Fiber* resumed = nullptr;

std::size_t limit_of(int resource) {
  rlimit limit{};
  getrlimit(resource, &limit);
  return limit.rlim_cur;
}

// Where even untouched pages count against a limit, most of that is left to the program.
std::size_t stack_bytes() {
  constexpr int kNeverOvercommit = 2;
  std::size_t room = std::min(limit_of(RLIMIT_AS), limit_of(RLIMIT_DATA));
  int policy = 0;
  std::ifstream("/proc/sys/vm/overcommit_memory") >> policy;
  if (policy == kNeverOvercommit) {
    room = std::min<std::size_t>(
        room, sysconf(_SC_PHYS_PAGES) / sysconf(_SC_NPROCESSORS_CONF) * sysconf(_SC_PAGESIZE));
  }
  const std::size_t wanted = std::min(limit_of(RLIMIT_STACK), room / 8);
  return std::clamp(wanted / kGuardBytes * kGuardBytes, kLeastStackBytes, kMostStackBytes);
}

std::shared_ptr<void> map_stack(std::size_t bytes) {
  void* memory = mmap(nullptr, bytes, PROT_NONE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  return {memory, [bytes](void* mapped) { munmap(mapped, bytes); }};
}

}  // namespace

Fiber::Fiber(std::function<void()> work) : work_(std::move(work)) {
  own_.stack_bytes = stack_bytes();
  memory_ = map_stack(kGuardBytes + own_.stack_bytes);
  void* stack = static_cast<std::byte*>(memory_.get()) + kGuardBytes;
  if (mprotect(stack, own_.stack_bytes, PROT_READ | PROT_WRITE) != 0) throw std::bad_alloc();
  own_.stack = stack;
  getcontext(&own_.context);
  own_.context.uc_stack.ss_sp = const_cast<void*>(own_.stack);
  own_.context.uc_stack.ss_size = own_.stack_bytes;
  makecontext(&own_.context, enter, 0);
  if (__tsan_create_fiber != nullptr) own_.handle = __tsan_create_fiber(0);
}

Fiber::~Fiber() {
  if (own_.handle != nullptr) __tsan_destroy_fiber(own_.handle);
}

bool Fiber::resume() {
  SBX_ASSERT(!has_ended_);
  resumed = this;
  if (own_.handle != nullptr) caller_.handle = __tsan_get_current_fiber();
  switch_over(caller_, own_);
  if (failure_) std::rethrow_exception(std::exchange(failure_, {}));
  return !has_ended_;
}

void Fiber::enter() {
  Fiber& fiber = *resumed;
  fiber.arrive(fiber.caller_, nullptr);
  try {
    fiber.work_();
  } catch (...) {
    fiber.failure_ = std::current_exception();
  }
  fiber.has_ended_ = true;
  fiber.pause();
}

void Fiber::switch_over(Side& from, Side& to) {
  const WorkScope other_side(Work::clients);
  std::fegetenv(&arithmetic_);
  pthread_sigmask(SIG_SETMASK, nullptr, &to.context.uc_sigmask);
  void* fake_stack = nullptr;
  if (__sanitizer_start_switch_fiber != nullptr)
    __sanitizer_start_switch_fiber(has_ended_ ? nullptr : &fake_stack, to.stack, to.stack_bytes);
  if (to.handle != nullptr) __tsan_switch_to_fiber(to.handle, 0);
  swapcontext(&from.context, &to.context);
  arrive(to, fake_stack);
}

void Fiber::arrive(Side& from, void* fake_stack) {
  if (__sanitizer_finish_switch_fiber != nullptr)
    __sanitizer_finish_switch_fiber(fake_stack, &from.stack, &from.stack_bytes);
  std::fesetenv(&arithmetic_);
}

}  // namespace sbx::run
