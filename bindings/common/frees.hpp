// Tells whether the block of the heap that holds an address has been freed, whatever lies there
// now. See journal/fortran-heap-copies.md.
#pragma once

#include <memory>

#include "sbx/export.h"

namespace sbx::bindings {

/// libsbx_fortran calls it before each `free`, on any thread. It takes no lock and no memory.
SBX_EXPORT void note_free(void* block) noexcept;

class FreeWatch {
 public:
  struct Slot;

  SBX_EXPORT explicit FreeWatch(const void* address);
  [[nodiscard]] SBX_EXPORT bool is_freed() const;

 private:
  std::unique_ptr<Slot, void (*)(Slot*)> slot_;
};

}  // namespace sbx::bindings
