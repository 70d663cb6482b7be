#pragma once

#include <cstddef>
#include <cstdint>

namespace sbx::base {

/// `checksum` for a CPU that has AVX2. It takes no span, since the linker could give other files
/// this one's copy of an inline function.
std::uint64_t checksum_avx2(const void* bytes, std::size_t size, std::uint64_t seed);

}  // namespace sbx::base
