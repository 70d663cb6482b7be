#include <cstdlib>

#include "exchange/transport/parcel.hpp"
#include "sbx/error.hpp"

/// A parcel is either refused, or holds letters that take no more room when packed again.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  try {
    std::vector<std::byte> again;
    for (const auto& letter : sbx::exchange::open_parcel(std::as_bytes(std::span(data, size)))) {
      sbx::exchange::add_to_parcel(again, letter);
    }
    if (again.size() > size) std::abort();
  } catch (const sbx::Error&) {
  }
  return 0;
}
