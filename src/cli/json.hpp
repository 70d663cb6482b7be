#pragma once

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace sbx::cli {

using Json = nlohmann::ordered_json;

/// What `--json` prints. Paths in it need not be UTF-8.
inline void print_json(const Json& json) {
  fmt::print("{}\n", json.dump(2, ' ', false, Json::error_handler_t::replace));
}

}  // namespace sbx::cli
