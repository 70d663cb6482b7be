#include <cstdlib>
#include <vector>

#include "../exchange/golden_identity.hpp"
#include "exchange/coding/frame.hpp"
#include "sbx/error.hpp"

/// A message is either refused, or is exactly what sealing its contents gives.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  namespace exchange = sbx::exchange;
  const auto input = std::as_bytes(std::span(data, size));
  const std::vector<std::byte> message(input.begin(), input.end());
  try {
    const auto& identity = exchange::test::kGoldenIdentity;
    const auto frame = exchange::open(message, identity);
    auto again = message;
    exchange::seal(again, identity, frame.coded ? std::optional(frame.bound_rms) : std::nullopt);
    if (again != message) std::abort();
  } catch (const sbx::Error&) {
  }
  return 0;
}
