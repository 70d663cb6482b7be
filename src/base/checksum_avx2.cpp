// xxhash's own code, compiled for AVX2. Its library has a dispatcher too, but not in all builds.
#include "base/checksum_avx2.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace sbx::base {

std::uint64_t checksum_avx2(const void* bytes, std::size_t size, std::uint64_t seed) {
  return XXH3_64bits_withSeed(bytes, size, seed);
}

}  // namespace sbx::base
