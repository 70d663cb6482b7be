#include "model/npy.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <cmath>
#include <cstring>

#include "problem.hpp"

namespace wave {
namespace {

constexpr std::string_view kMagic = "\x93NUMPY";
constexpr bool kBigEndianHost = std::endian::native == std::endian::big;

/// IEEE binary16.
struct Half {
  std::uint16_t bits;

  explicit operator double() const {
    const int exponent = (bits >> 10) & 31;
    const int fraction = bits & 1023;
    double size = std::ldexp(exponent == 0 ? 2 * fraction : 1024 + fraction, exponent - 25);
    if (exponent == 31) size = fraction == 0 ? HUGE_VAL : std::nan("");
    return (bits >> 15) != 0 ? -size : size;
  }
};

template <class Sample>
void decode_as(bool swap, std::span<const std::byte> bytes, std::span<double> values) {
  for (std::size_t i = 0; i < values.size(); ++i) {
    std::array<std::byte, sizeof(Sample)> sample{};
    std::memcpy(sample.data(), &bytes[i * sizeof(Sample)], sizeof(Sample));
    if (swap) std::ranges::reverse(sample);
    values[i] = static_cast<double>(std::bit_cast<Sample>(sample));
  }
}

/// Calls `decode_as` for the one of `Samples` that has the right size.
template <class... Samples>
void decode_by_size(const SampleType& type, std::span<const std::byte> bytes,
                    std::span<double> values) {
  const bool swap = type.big_endian != kBigEndianHost;
  ((type.bytes == sizeof(Samples) ? decode_as<Samples>(swap, bytes, values) : void()), ...);
}

/// Reads the Python literal in a header: a dict of strings, booleans and tuples of integers.
class Literal {
 public:
  Literal(std::string_view text, const std::string& name) : text_(text), name_(name) {}

  bool take(std::string_view token) {
    skip_spaces();
    if (!text_.starts_with(token)) return false;
    text_.remove_prefix(token.size());
    return true;
  }

  void expect(std::string_view token) {
    if (!take(token)) fail();
  }

  std::string_view string() {
    const char quote = take("\"") ? '"' : (expect("'"), '\'');
    const auto end = text_.find(quote);
    if (end == std::string_view::npos) fail();
    const auto value = text_.substr(0, end);
    text_.remove_prefix(end + 1);
    return value;
  }

  bool boolean() { return take("True") || (expect("False"), false); }

  std::vector<std::int64_t> tuple() {
    std::vector<std::int64_t> values;
    for (expect("("); !take(")"); take(",")) {
      auto& value = values.emplace_back();
      const auto [end, error] = std::from_chars(text_.data(), text_.data() + text_.size(), value);
      if (error != std::errc{} || value < 0) fail();
      text_.remove_prefix(end - text_.data());
      take("L");  // Python 2 wrote long integers so.
    }
    return values;
  }

  [[noreturn]] void fail() const { throw bad_input("{} has a damaged .npy header", name_); }

 private:
  void skip_spaces() {
    text_.remove_prefix(std::min(text_.find_first_not_of(" \t\r\n"), text_.size()));
  }

  std::string_view text_;
  const std::string& name_;
};

SampleType read_descr(Literal& literal, const std::string& name) {
  const auto type = literal.take("[") ? std::nullopt : parse_dtype(literal.string());
  if (!type) {
    throw bad_input(
        "{} must hold integers or real numbers of up to 64 bits; save it with "
        "astype(\"float32\")",
        name);
  }
  return *type;
}

}  // namespace

std::optional<SampleType> parse_dtype(std::string_view code) {
  if (code.size() != 3 || std::string_view("<>|=").find(code[0]) == std::string_view::npos) {
    return {};
  }
  const SampleType type{code[1], code[2] - '0',
                        code[0] == '>' || (code[0] != '<' && kBigEndianHost)};
  const bool known_size = type.bytes == 2 || type.bytes == 4 || type.bytes == 8;
  const bool integer = type.kind == 'i' || type.kind == 'u';
  if (integer ? known_size || type.bytes == 1 : known_size && type.kind == 'f') return type;
  return {};
}

void decode_samples(const SampleType& type, std::span<const std::byte> bytes,
                    std::span<double> values) {
  if (type.kind == 'f') {
    decode_by_size<Half, float, double>(type, bytes, values);
  } else if (type.kind == 'i') {
    decode_by_size<std::int8_t, std::int16_t, std::int32_t, std::int64_t>(type, bytes, values);
  } else {
    decode_by_size<std::uint8_t, std::uint16_t, std::uint32_t, std::uint64_t>(type, bytes, values);
  }
}

ArrayHeader parse_npy_header(std::string_view start, const std::string& name) {
  if (start.starts_with("PK")) {
    throw bad_input("{} is a .npz archive; save the one array with numpy.save", name);
  }
  if (!start.starts_with(kMagic)) throw bad_input("{} is not a .npy file", name);
  if (start.size() < 12) throw bad_input("{} is cut off in its header", name);
  if (start[6] < 1 || start[6] > 3) throw bad_input("{} has an unknown .npy version", name);
  const int length_bytes = start[6] == 1 ? 2 : 4;
  double length = 0;
  decode_samples({'u', length_bytes, false}, std::as_bytes(std::span(start.substr(8))),
                 {&length, 1});

  ArrayHeader header{.data_offset = 8 + length_bytes + static_cast<std::int64_t>(length)};
  if (header.data_offset > std::ssize(start)) throw bad_input("{} is cut off in its header", name);
  Literal literal(start.substr(0, header.data_offset).substr(8 + length_bytes), name);
  unsigned seen = 0;
  for (literal.expect("{"); !literal.take("}"); literal.take(",")) {
    const auto key = literal.string();
    literal.expect(":");
    if (key == "descr") {
      header.type = read_descr(literal, name);
      seen |= 1U;
    } else if (key == "fortran_order") {
      header.fortran_order = literal.boolean();
      seen |= 2U;
    } else if (key == "shape") {
      header.shape = literal.tuple();
      seen |= 4U;
    } else {
      literal.fail();
    }
  }
  if (seen != 7U) literal.fail();
  return header;
}

}  // namespace wave
