#include "launch/os/stuck_connections.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <algorithm>
#include <sstream>
#include <string>

namespace sbx::launch {

std::vector<RemoteEnd> stuck_connections(std::istream& table) {
  std::vector<RemoteEnd> found;
  for (std::string line; std::getline(table, line);) {
    std::ranges::replace(line, ':', ' ');
    std::istringstream fields(line);
    std::string other;
    RemoteEnd end;
    int state = 0;
    int repeats = 0;
    uid_t user = 0;
    fields >> other >> other >> other >> std::hex >> end.ip >> end.port >> state >> other >>
        other >> other >> other >> repeats >> std::dec >> user;
    const bool is_open = state == TCP_ESTABLISHED || state == TCP_SYN_SENT;
    if (fields && is_open && repeats >= 2 && user == geteuid())
      found.push_back({ntohl(end.ip), end.port});
  }
  return found;
}

}  // namespace sbx::launch
