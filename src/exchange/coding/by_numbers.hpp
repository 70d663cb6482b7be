#pragma once

#include <array>
#include <cstddef>
#include <span>
#include <unordered_map>

#include "base/checksum.hpp"

namespace sbx::exchange {

struct HashOfNumbers {
  std::size_t operator()(std::span<const std::size_t> numbers) const {
    return base::checksum(std::as_bytes(numbers));
  }
};

/// For what is looked up once for each chunk and step. The step's own data pushes a tree out of the
/// cache, so each of its levels would wait for memory. See journal/the-step-on-the-large-run.md.
template <std::size_t kNumbers, class Value>
using ByNumbers = std::unordered_map<std::array<std::size_t, kNumbers>, Value, HashOfNumbers>;

}  // namespace sbx::exchange
