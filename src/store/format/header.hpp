// The first bytes of every file in a store: what it is, and the version of its format.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/bytes.hpp"

namespace sbx::checkpoint {

/// `magic` has eight letters.
void write_header(base::ByteWriter& out, std::string_view magic, std::uint32_t version = 1);

/// Returns the version. Throws `Exit::halted` for another kind of file, and `Exit::bad_input` for a
/// format after `latest`.
std::uint32_t read_header(base::ByteReader& in, std::string_view magic, std::uint32_t latest = 1);

}  // namespace sbx::checkpoint
