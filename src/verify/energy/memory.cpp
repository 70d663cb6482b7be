#include "verify/energy/memory.hpp"

#include "base/serial.hpp"

namespace sbx::run {
namespace {

using Serial = base::Serial<base::Integers::fixed>;

constexpr std::uint8_t kFormatVersion = 1;

}  // namespace

std::vector<std::byte> WatchMemory::write() const {
  std::vector<std::byte> bytes;
  base::ByteWriter out(bytes);
  out.put(kFormatVersion);
  Serial::write(out, *this);
  return bytes;
}

WatchMemory WatchMemory::read(std::span<const std::byte> bytes) {
  base::ByteReader in(bytes, "the watch on the energy");
  if (in.get<std::uint8_t>() != kFormatVersion) in.fail("a newer sbx wrote it");
  WatchMemory memory;
  Serial::read(in, memory);
  in.expect_end();
  if (memory.jumps.own_rates.size() > JumpTest::kOwnRates || memory.course.gap < 1)
    in.fail("a count is out of range");
  return memory;
}

}  // namespace sbx::run
