#include "fortran/callers.hpp"

#include <dlfcn.h>
#include <execinfo.h>
#include <link.h>

#include <cstdlib>
#include <string_view>
#include <vector>

#include "common/frees.hpp"

namespace sbx::bindings {
namespace {

/// Not if another allocator was loaded before libsbx_fortran, as the C library is under `dlopen`.
bool sees_every_free() {
  const auto plain_free = reinterpret_cast<void (*)(void*)>(dlsym(RTLD_DEFAULT, "free"));
  void* block = std::calloc(1, 1);  // NOLINT(*-no-malloc)
  const FreeWatch watch(block);
  plain_free(block);
  return watch.is_freed();
}

/// The names of the libraries that an object needs, and of all that it imports and exports.
std::string_view names_in(const link_map& object) {
  ElfW(Addr) first = 0;
  std::size_t size = 0;
  for (const auto* entry = object.l_ld; entry->d_tag != DT_NULL; ++entry) {
    if (entry->d_tag == DT_STRTAB) first = entry->d_un.d_ptr;
    if (entry->d_tag == DT_STRSZ) size = entry->d_un.d_val;
  }
  if (first < object.l_addr) first += object.l_addr;    // A read-only table is not relocated.
  return {reinterpret_cast<const char*>(first), size};  // NOLINT(performance-no-int-to-ptr)
}

bool is_fortran_with_plain_frees(const link_map& object) {
  const auto has = [names = names_in(object)](std::string_view part) {
    return names.find(part) != std::string_view::npos;
  };
  return (has("fortran") || has("_MOD_")) && has({"free", sizeof "free"}) && !has("__wrap_free");
}

std::vector<void*> callers() {
  for (int room = 64;; room *= 2) {
    std::vector<void*> frames(room);
    frames.resize(backtrace(frames.data(), room));
    if (std::ssize(frames) < room) return frames;
  }
}

}  // namespace

std::string caller_with_unseen_frees() {
  if (sees_every_free()) return {};
  for (void* frame : callers()) {
    Dl_info info{};
    link_map* object = nullptr;
    if (dladdr1(frame, &info, reinterpret_cast<void**>(&object), RTLD_DL_LINKMAP) != 0 &&
        is_fortran_with_plain_frees(*object)) {
      return info.dli_fname;
    }
  }
  return {};
}

}  // namespace sbx::bindings
