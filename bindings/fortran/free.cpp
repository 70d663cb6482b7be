// A compiler's copy of an array shows itself only in the `free` that ends it. So a Fortran
// program's calls of `free` pass through here. See journal/fortran-heap-copies.md.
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

}  // extern "C"
// NOLINTEND(bugprone-reserved-identifier,cert-dcl*,readability-*,*-no-malloc)
