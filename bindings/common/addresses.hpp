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
  /// Collective. A copy of fixed size is on the stack or static, and is never freed. The only sign
  /// of one is that all steps leave the arrays as they were before the restore.
  SBX_EXPORT void require_change(const comm::Communicator& comm) const;
  /// The steps may change that one in place of these.
  void note_followed_array() { has_followed_ = true; }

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
  bool has_followed_ = false;
};

}  // namespace sbx::bindings
