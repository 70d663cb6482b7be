#pragma once

#include <cstddef>
#include <functional>
#include <span>

#include "problem.hpp"

namespace wave {

/// Where the two arrays of a snapshot come from.
struct Levels {
  int value_bytes = 0;
  /// They are in memory, and nothing has been written of them.
  bool is_new = false;
  /// Level 0 or 1, dense over a box. If they are new, that is whole planes of this rank's own.
  /// The bytes last until the next call with a box that is not empty. Collective.
  std::function<std::span<const std::byte>(int level, const Box& box)> get;
};

template <class T>
Levels levels_in_memory(const Box& home, std::span<const T> first, std::span<const T> second) {
  return {sizeof(T), true, [=](int level, const Box& box) {
            const auto count = sbx::volume(box.extent);
            const auto offset = count > 0 ? offset_in(home, box.origin) : 0;
            return std::as_bytes((level == 0 ? first : second).subspan(offset, count));
          }};
}

}  // namespace wave
