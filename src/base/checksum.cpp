#include "base/checksum.hpp"

#include <xxhash.h>

#include "base/checksum_avx2.hpp"

namespace sbx::base {

// Both give the same bits. On aarch64 the library already uses NEON.
std::uint64_t checksum(std::span<const std::byte> bytes, std::uint64_t seed) {
#ifdef SBX_CHECKSUM_AVX2
  if (__builtin_cpu_supports("avx2")) return checksum_avx2(bytes.data(), bytes.size(), seed);
#endif
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace sbx::base
