// A network may damage a message unseen. These let the solver's own messages show that.
#pragma once

#include <cstdint>
#include <span>

#include "sbx/error.hpp"

namespace wave {

inline void require_undamaged(bool holds) {
  if (!holds)
    throw sbx::Error(sbx::Exit::halted, "a message was damaged on its way; check the network");
}

/// The seal of a sum is the sum of its terms' seals, modulo 2^64. A change to one word changes it.
template <class Word>
Word linear_seal(std::span<Word> words) {
  constexpr std::uint64_t kOdd = 0x9e3779b97f4a7c15;
  std::uint64_t seal = 0;
  for (const Word word : words) seal = (seal + static_cast<std::uint64_t>(word)) * kOdd;
  return static_cast<Word>(seal);
}

}  // namespace wave
