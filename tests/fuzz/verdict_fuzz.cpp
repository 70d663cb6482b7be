// Any bytes are either refused, or give a verdict that is written back as it was read.
#include <cstddef>
#include <cstdint>
#include <cstdlib>

#include "sbx/error.hpp"
#include "verify/verdict/stored.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using sbx::run::StoredVerdict;
  std::vector<std::byte> bytes;
  try {
    bytes = StoredVerdict::read(std::as_bytes(std::span(data, size))).write();
  } catch (const sbx::Error&) {
    return 0;
  }
  if (StoredVerdict::read(bytes).write() != bytes) std::abort();
  return 0;
}
