// A compiler's copy of an array shows itself only in the `free` that ends it. So a Fortran
// program's calls of `free` and `realloc` pass through here. See journal/fortran-heap-copies.md.
#include <dlfcn.h>

#include <atomic>
#include <cstdlib>

#include "common/frees.hpp"

namespace {

using Free = void (*)(void*);

/// Null within the search for it, since `dlsym` may free an old message. That one block is lost.
Free next_free() {
  static constinit std::atomic<Free> next = nullptr;
  [[gnu::tls_model("initial-exec")]] static thread_local volatile bool is_searching = false;
  if (next == nullptr && !is_searching) {
    is_searching = true;
    next = reinterpret_cast<Free>(dlsym(RTLD_NEXT, "free"));
    is_searching = false;
  }
  return next;
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,cert-dcl*,readability-*,*-no-malloc)
extern "C" {

/// It is reached however the program was linked, unless another allocator is loaded first.
SBX_EXPORT void free(void* block) noexcept {
  sbx::bindings::note_free(block);
  if (const Free next = next_free()) next(block);
}

/// It is reached under any allocator, if the program was linked with sbx's flags.
SBX_EXPORT void __wrap_free(void* block) noexcept {
  sbx::bindings::note_free(block);
  static constinit const volatile Free programs_free = &free;  // Never inlined as the one above.
  programs_free(block);
}

/// gfortran calls it for `a = [a, x]`. Even if the block stays, the array has another size.
SBX_EXPORT void* realloc(void* block, std::size_t size) noexcept {
  using Realloc = void* (*)(void*, std::size_t);
  static constinit std::atomic<Realloc> next = nullptr;
  if (next == nullptr) next = reinterpret_cast<Realloc>(dlsym(RTLD_NEXT, "realloc"));
  sbx::bindings::note_free(block);
  return next.load()(block, size);
}

SBX_EXPORT void* __wrap_realloc(void* block, std::size_t size) noexcept {
  sbx::bindings::note_free(block);
  static constinit const volatile auto programs_realloc = &realloc;
  return programs_realloc(block, size);
}

}  // extern "C"
// NOLINTEND(bugprone-reserved-identifier,cert-dcl*,readability-*,*-no-malloc)
