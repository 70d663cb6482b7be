#pragma once

#include <string>
#include <system_error>

namespace sbx::stream {

/// What keeps a stream from its file, if anything.
struct Obstacle {
  std::string why{};
  std::error_code error{};  ///< If a call has failed.

  [[nodiscard]] bool empty() const { return why.empty(); }
};

}  // namespace sbx::stream
