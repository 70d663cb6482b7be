#pragma once

#include <cstdint>
#include <istream>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

namespace sbx::launch {

struct RemoteEnd {
  std::uint32_t ip = 0;  ///< In the host's byte order.
  std::uint16_t port = 0;

  bool operator==(const RemoteEnd&) const = default;
  static auto fields(auto& self) { return std::tie(self.ip, self.port); }
};

/// Of this user's connections in /proc/net/tcp, those that are opening or open, and have sent the
/// same packet three times with no answer.
std::vector<RemoteEnd> stuck_connections(std::istream& table);

/// A connection that is rejected leaves no trace there. This finds it in a line of Open MPI's.
std::optional<RemoteEnd> failed_connection(const std::string& line);

}  // namespace sbx::launch
