#include "checkpoint/format/header.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "sbx/error.hpp"

namespace sbx::checkpoint {

void write_header(base::ByteWriter& out, std::string_view magic) {
  out.put_bytes(std::as_bytes(std::span(magic)));
  out.put(kFormatVersion);
}

void read_header(base::ByteReader& in, std::string_view magic) {
  if (!std::ranges::equal(in.get_bytes(magic.size()), std::as_bytes(std::span(magic)))) {
    in.fail("it is another kind of file");
  }
  if (const auto version = in.get<std::uint32_t>(); version != kFormatVersion) {
    throw Error(
        Exit::bad_input,
        fmt::format("the store has format {}, and this sbx reads format {}; use a newer sbx",
                    version, kFormatVersion));
  }
}

}  // namespace sbx::checkpoint
