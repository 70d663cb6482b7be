// Any bytes are either refused, or give a watch that can judge a reading.
#include <cstddef>
#include <cstdint>
#include <tuple>

#include "sbx/error.hpp"
#include "verify/energy/memory.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  try {
    const auto memory = sbx::run::WatchMemory::read(std::as_bytes(std::span(data, size)));
    sbx::run::JumpTest test(memory.jumps, 1, 0);
    std::ignore = test.hold({.step = 2, .energy = 1}, {});
  } catch (const sbx::Error&) {
    return 0;
  }
  return 0;
}
