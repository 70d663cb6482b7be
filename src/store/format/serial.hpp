// The encoding of the store's files and messages, as docs/formats/checkpoint.md describes it.
#pragma once

#include "base/serial.hpp"

namespace sbx::checkpoint {

using Serial = base::Serial<base::Integers::varints>;
using Buffer = Serial::Buffer;

template <class T>
Buffer to_bytes(const T& value) {
  return Serial::to_bytes(value);
}

template <class T>
T from_bytes(std::span<const std::byte> bytes, std::string_view what) {
  return Serial::from_bytes<T>(bytes, what);
}

}  // namespace sbx::checkpoint
