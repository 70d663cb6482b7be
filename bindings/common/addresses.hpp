// A Fortran compiler may hand a procedure a copy of an array, which dies on return. Nothing in the
// call shows that, so sbx looks for signs of it later. See journal/bugs/fortran-copies.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "comm/communicator.hpp"
#include "sbx/export.h"

namespace sbx::bindings {

SBX_EXPORT std::uint64_t digest_of(std::span<const std::byte> memory);

class Addresses {
 public:
  void add(std::string name, std::span<const std::byte> memory) {
    if (!memory.empty()) held_.push_back({std::move(name), memory});
  }
  /// Throws `Exit::bad_input` only on proof: the memory is not mapped, or lies past the end of the
  /// stack, or the allocator hands it out. Memory that the program has taken again is not noticed.
  /// Each look takes about a millisecond, so an array gets one only at the next few calls.
  SBX_EXPORT void require_new_ones_alive();
  /// Takes a last look at all of them.
  void note_restore();
  /// For a loop on `end_step`. A state may come back to its start, so it is looked at on the way.
  SBX_EXPORT void note_step();
  /// Collective. A small copy of fixed size may be on the stack, and is never freed. The only sign
  /// of one is that all steps leave the arrays as they were before the restore.
  SBX_EXPORT void require_change(const comm::Communicator& comm) const;
  /// The steps may change that one in place of these.
  void note_followed_array() { may_have_changed_ = true; }

 private:
  struct Held {
    std::string name;
    std::span<const std::byte> memory;
    int looks_left = 3;
  };

  static void require_alive(const Held& held);
  [[nodiscard]] std::uint64_t digest() const;

  std::vector<Held> held_;
  std::optional<std::uint64_t> initial_digest_;
  std::uint64_t steps_ = 0;  ///< Of this start.
  bool may_have_changed_ = false;
};

}  // namespace sbx::bindings
