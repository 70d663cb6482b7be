#include "store/format/header.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "sbx/error.hpp"

namespace sbx::checkpoint {

void write_header(base::ByteWriter& out, std::string_view magic, std::uint32_t version) {
  out.put_bytes(std::as_bytes(std::span(magic)));
  out.put(version);
}

std::uint32_t read_header(base::ByteReader& in, std::string_view magic, std::uint32_t latest) {
  if (!std::ranges::equal(in.get_bytes(magic.size()), std::as_bytes(std::span(magic)))) {
    in.fail("it is another kind of file");
  }
  const auto version = in.get<std::uint32_t>();
  if (version < 1 || version > latest) {
    throw Error(
        Exit::bad_input,
        fmt::format("the store has format {}, and this sbx reads format {}; use a newer sbx",
                    version, latest));
  }
  return version;
}

}  // namespace sbx::checkpoint
