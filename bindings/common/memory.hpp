// Memory of a fixed size, which C and Fortran protect in place of `Bytes` with their own functions.
#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <vector>

#include "sbx/state.hpp"

namespace sbx::bindings {

/// It holds one rank's share at most, so a sum resumes on no fewer ranks. A note never refuses a
/// resume: it keeps its value if the store has none of its rank and size.
struct Memory {
  std::string name;
  std::span<std::byte> values;
  int rank = 0;
  int ranks = 0;
  bool is_note = false;
  bool fits_fewer_ranks = false;

  /// They refer to this object.
  [[nodiscard]] Bytes as_bytes() const;

 private:
  [[nodiscard]] std::string header(bool of_note) const;
  [[nodiscard]] std::vector<std::byte> save() const;
  void load(std::span<const std::byte> saved) const;
};

}  // namespace sbx::bindings
