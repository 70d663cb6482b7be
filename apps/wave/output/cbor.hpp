// The solver's own checkpoint items are CBOR maps (docs/formats/wave.md).
#pragma once

#include <cstddef>
#include <cstdint>
#include <nlohmann/json.hpp>
#include <span>
#include <vector>

#include "problem.hpp"

namespace wave {

/// Those of version 1 do not say so.
constexpr int kItemsVersion = 2;

inline std::vector<std::byte> to_cbor(nlohmann::json map) {
  map["version"] = kItemsVersion;
  const auto cbor = nlohmann::json::to_cbor(map);
  const auto bytes = std::as_bytes(std::span(cbor));
  return {bytes.begin(), bytes.end()};
}

inline nlohmann::json from_cbor(std::span<const std::byte> bytes) {
  const auto* cbor = reinterpret_cast<const std::uint8_t*>(bytes.data());
  auto value = nlohmann::json::from_cbor(cbor, cbor + bytes.size());
  if (value.is_object() && value.value("version", 1) > kItemsVersion) {
    throw bad_input("a newer sbx-wave wrote this store; resume it with that one");
  }
  return value;
}

}  // namespace wave
