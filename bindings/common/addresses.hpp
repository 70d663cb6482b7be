// A Fortran compiler may hand a procedure a copy of an array, which dies on return. Nothing in the
// call shows that. See journal/fortran-stack-arrays.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "common/frees.hpp"
#include "sbx/export.h"

namespace sbx::bindings {

SBX_EXPORT std::uint64_t digest_of(std::span<const std::byte> memory);

class Addresses {
 public:
  void add(std::string name, std::span<const std::byte> memory) {
    if (!memory.empty()) held_.push_back({std::move(name), memory, FreeWatch(memory.data())});
  }
  /// A list that begins empty has a block too, which it gives up as it grows.
  void add_if_empty(std::string name, std::span<const std::byte> memory) {
    if (memory.empty() && memory.data() != nullptr)
      held_.push_back({std::move(name), memory, FreeWatch(memory.data())});
  }
  /// For `why_unfit` to give.
  void refuse(std::string why) {
    if (refusal_.empty()) refusal_ = std::move(why);
  }
  /// A copy on the stack is never freed, and so cannot be told from a local array. `why_unfit`
  /// refuses both. Call it on the thread that gave the array.
  SBX_EXPORT void forbid_stack(const std::string& name, std::span<const std::byte> memory);
  /// Throws `Exit::bad_input` only on proof: the memory was freed, or is not mapped, or lies past
  /// the end of the stack, or the allocator hands it out.
  /// Each look takes about a millisecond, so an array gets one only at the next few calls.
  SBX_EXPORT void require_new_ones_alive();
  /// The first of those proofs alone, which is cheap enough for every step.
  SBX_EXPORT void require_none_freed() const;
  /// Takes a last look at all of them. A refusal, or nothing.
  [[nodiscard]] SBX_EXPORT std::string why_unfit();

 private:
  struct Held {
    std::string name;
    std::span<const std::byte> memory;
    FreeWatch watch;
    int looks_left = 3;
  };

  static std::string why_dead(const Held& held);

  std::vector<Held> held_;
  std::string refusal_;  ///< The first one.
};

}  // namespace sbx::bindings
