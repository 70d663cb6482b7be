#include "common/frees.hpp"

#include <malloc.h>

#include <atomic>
#include <cstdint>

namespace sbx::bindings {

/// Slots are used again and never freed, so that any thread may walk their list at any time.
struct FreeWatch::Slot {
  static constexpr std::uintptr_t kUnused = 0;
  static constexpr std::uintptr_t kFreed = 1;

  std::atomic<std::uintptr_t> address;
  Slot* next;

  bool replace(std::uintptr_t old, std::uintptr_t with) {
    return address.compare_exchange_strong(old, with);
  }
};

namespace {

using Slot = FreeWatch::Slot;

constinit std::atomic<Slot*> first_slot = nullptr;

Slot* take_slot(std::uintptr_t address) {
  for (Slot* slot = first_slot; slot != nullptr; slot = slot->next)
    if (slot->replace(Slot::kUnused, address)) return slot;
  auto* slot = new Slot{address, first_slot};
  while (!first_slot.compare_exchange_weak(slot->next, slot)) {
  }
  return slot;
}

}  // namespace

void note_free(void* block) noexcept {
  Slot* slot = first_slot;
  if (slot == nullptr || block == nullptr) return;
  const auto first = reinterpret_cast<std::uintptr_t>(block);
  const std::size_t size = malloc_usable_size(block);
  for (; slot != nullptr; slot = slot->next) {
    const std::uintptr_t address = slot->address;
    if (address >= first && address < first + size) slot->replace(address, Slot::kFreed);
  }
}

FreeWatch::FreeWatch(const void* address)
    : slot_(take_slot(reinterpret_cast<std::uintptr_t>(address)),
            [](Slot* slot) { slot->address = Slot::kUnused; }) {}

bool FreeWatch::is_freed() const { return slot_->address == Slot::kFreed; }

}  // namespace sbx::bindings
