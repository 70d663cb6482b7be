#include "base/fiber.hpp"

#include <sys/mman.h>

#include <csignal>
#include <new>
#include <utility>

#include "base/assert.hpp"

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

namespace sbx::base {
namespace {

/// Twice a main thread's usual stack. Only the pages that are touched take memory.
constexpr std::size_t kStackBytes = 16 << 20;
constexpr std::size_t kGuardBytes = 1 << 20;

/// `makecontext` can pass no pointer.
thread_local Fiber* resumed = nullptr;

void unmap_stack(void* memory) { munmap(memory, kGuardBytes + kStackBytes); }

void* map_stack() {
  void* memory = mmap(nullptr, kGuardBytes + kStackBytes, PROT_NONE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  return memory;
}

}  // namespace

Fiber::Fiber(std::function<void()> work)
    : work_(std::move(work)), memory_(map_stack(), unmap_stack) {
  void* stack = static_cast<std::byte*>(memory_.get()) + kGuardBytes;
  if (mprotect(stack, kStackBytes, PROT_READ | PROT_WRITE) != 0) throw std::bad_alloc();
  own_.stack = stack;
  own_.stack_bytes = kStackBytes;
  getcontext(&own_.context);
  own_.context.uc_stack.ss_sp = const_cast<void*>(own_.stack);
  own_.context.uc_stack.ss_size = kStackBytes;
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

}  // namespace sbx::base
