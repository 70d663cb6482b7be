#include "common/addresses.hpp"

#include <fmt/format.h>
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdint>
#include <memory>
#include <new>
#include <utility>

#include "base/checksum.hpp"
#include "sbx/error.hpp"

namespace sbx::bindings {
namespace {

constexpr const char* kAdvice =
    "If it reached sbx through a procedure of yours, that may have been handed a copy: declare its "
    "dummy with (:, :, :) and target, and give it a whole array";

using Span = std::span<const std::byte>;

std::uintptr_t number_of(const void* address) { return reinterpret_cast<std::uintptr_t>(address); }

bool is_unmapped(Span memory) {
  const auto skipped = number_of(memory.data()) % sysconf(_SC_PAGESIZE);
  auto* page = const_cast<std::byte*>(memory.data() - skipped);
  return msync(page, skipped + memory.size(), MS_ASYNC) != 0 && errno == ENOMEM;
}

/// The lowest address of this thread's stack, and the one past its highest.
std::pair<std::uintptr_t, std::uintptr_t> find_stack() {
  pthread_attr_t thread;
  if (pthread_getattr_np(pthread_self(), &thread) != 0) {
    throw Error(Exit::halted, "this thread's stack cannot be found. Is /proc mounted?");
  }
  void* lowest = nullptr;
  std::size_t size = 0;
  pthread_attr_getstack(&thread, &lowest, &size);
  pthread_attr_destroy(&thread);
  return {number_of(lowest), number_of(lowest) + size};
}

bool is_on_the_stack(Span memory) {
  thread_local const auto stack = find_stack();
  // With no limit on the stack, its range reaches down to the heap, which then grows into it.
  const auto first = number_of(memory.data());
  if (first + 2 * memory.size() + (1 << 20) < number_of(__builtin_frame_address(0))) return false;
  return first >= stack.first && first < stack.second;
}

bool is_past_the_stack(Span memory) {
  return number_of(memory.data()) < number_of(__builtin_frame_address(0)) &&
         is_on_the_stack(memory);
}

/// The allocator fills the holes of its heap before it grows that. The blocks are never touched,
/// and so take next to no memory. Nothing else is allocated here, since it could take the hole.
bool is_handed_out(Span memory, std::size_t block_bytes) {
  constexpr std::size_t kBytesOfHoles = 16 << 20;
  std::array<std::unique_ptr<std::byte[]>, 256> blocks;  // NOLINT(*-avoid-c-arrays)
  const auto tries = std::clamp<std::size_t>(kBytesOfHoles / block_bytes, 8, blocks.size());
  return std::any_of(blocks.begin(), blocks.begin() + tries, [&](auto& block) {
    block.reset(new (std::nothrow) std::byte[block_bytes]);
    const auto first = number_of(block.get());
    return block != nullptr && first < number_of(memory.data()) + memory.size() &&
           number_of(memory.data()) < first + block_bytes;
  });
}

/// A part of it may have been taken again.
bool is_freed(Span memory) {
  return is_handed_out(memory, memory.size()) || is_handed_out(memory, memory.size() / 4 + 1);
}

}  // namespace

std::uint64_t digest_of(Span memory) { return base::checksum(memory); }

std::string Addresses::why_dead(const Held& held) {
  const Span memory = held.memory;
  const bool is_dead =
      held.watch.is_freed() ||
      (!memory.empty() && (is_unmapped(memory) || is_freed(memory) || is_past_the_stack(memory)));
  if (!is_dead) return {};
  return fmt::format(
      "an array that was given as '{}' no longer exists. If an assignment has changed its size, "
      "allocate it at its full size from the start. {}",
      held.name, kAdvice);
}

void Addresses::forbid_stack(const std::string& name, Span memory) {
  if (!refusal_.empty() || memory.empty() || !is_on_the_stack(memory)) return;
  refusal_ = fmt::format(
      "an array of '{}' lies on the stack, where sbx cannot tell it from a compiler's copy. "
      "Declare it with save or allocatable. {}",
      name, kAdvice);
}

void Addresses::require_new_ones_alive() {
  for (auto held = held_.rbegin(); held != held_.rend() && held->looks_left > 0; ++held) {
    --held->looks_left;
    if (const auto why = why_dead(*held); !why.empty()) throw Error(Exit::bad_input, why);
  }
}

void Addresses::require_none_freed() const {
  for (const Held& held : held_)
    if (held.watch.is_freed()) throw Error(Exit::bad_input, why_dead(held));
}

std::string Addresses::why_unfit() {
  std::string why = refusal_;
  for (Held& held : held_) {
    held.looks_left = 0;
    if (why.empty()) why = why_dead(held);
  }
  return why;
}

}  // namespace sbx::bindings
