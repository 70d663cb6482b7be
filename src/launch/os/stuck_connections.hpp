#pragma once

#include <cstdint>
#include <istream>
#include <vector>

namespace sbx::launch {

struct RemoteEnd {
  std::uint32_t ip = 0;  ///< In the host's byte order.
  std::uint16_t port = 0;

  bool operator==(const RemoteEnd&) const = default;
};

/// Of this user's connections in /proc/net/tcp, those that are opening or open, and have sent the
/// same packet three times with no answer.
std::vector<RemoteEnd> stuck_connections(std::istream& table);

}  // namespace sbx::launch
