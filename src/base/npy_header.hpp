// It needs nothing else of sbx, so that the applications can share it.
#pragma once

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cstdint>
#include <span>
#include <string>

namespace sbx::base {

/// The start of a .npy file of little-endian values in C order. The data follows at a multiple of
/// 64 bytes.
inline std::string npy_header(int value_bytes, std::span<const std::int64_t> shape,
                              bool is_complex = false) {
  constexpr std::size_t kBeforeText = 10;
  auto text = fmt::format("{{'descr': '<{}{}', 'fortran_order': False, 'shape': ({},), }}",
                          is_complex ? 'c' : 'f', value_bytes, fmt::join(shape, ", "));
  text.resize((kBeforeText + text.size() + 64) / 64 * 64 - kBeforeText - 1, ' ');
  text += '\n';
  const std::string version_and_length{'\1', '\0', static_cast<char>(text.size() & 255),
                                       static_cast<char>(text.size() >> 8)};
  return "\x93NUMPY" + version_and_length + text;
}

}  // namespace sbx::base
