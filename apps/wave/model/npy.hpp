// NumPy's .npy header, which also describes a raw file once the run file has supplied it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace wave {

/// A real number's type, as in NumPy's "<f4".
struct SampleType {
  char kind = 'f';  ///< 'f', 'i' or 'u'.
  int bytes = 4;
  bool big_endian = false;
};

std::optional<SampleType> parse_dtype(std::string_view code);

/// Converts `values.size()` samples.
void decode_samples(const SampleType& type, std::span<const std::byte> bytes,
                    std::span<double> values);

struct ArrayHeader {
  SampleType type{};
  bool fortran_order = false;
  std::vector<std::int64_t> shape{};
  std::int64_t data_offset = 0;
};

constexpr std::int64_t kMaxNpyHeaderBytes = 1 << 16;

/// Parses the start of a .npy file. Throws `Exit::bad_input`, with `name` in the message.
ArrayHeader parse_npy_header(std::string_view start, const std::string& name);

}  // namespace wave
