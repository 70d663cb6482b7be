// The encoding of the nodes' messages and votes.
#pragma once

#include "base/serial.hpp"

namespace sbx::launch::wire {

using Serial = base::Serial<base::Integers::fixed>;

template <class T>
std::vector<std::byte> encode(const T& value) {
  return Serial::to_bytes(value);
}

template <class T>
T decode(std::span<const std::byte> bytes, std::string_view what) {
  return Serial::from_bytes<T>(bytes, what);
}

}  // namespace sbx::launch::wire
