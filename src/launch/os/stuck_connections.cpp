#include "launch/os/stuck_connections.hpp"

#include <arpa/inet.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <algorithm>
#include <regex>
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

std::optional<RemoteEnd> failed_connection(const std::string& line) {
  static const std::regex kWords(R"(connect\(\) to ([\d.]+):(\d{1,5}) failed)");
  std::smatch found;
  if (!std::regex_search(line, found, kWords)) return std::nullopt;
  return RemoteEnd{ntohl(inet_addr(found.str(1).c_str())),
                   static_cast<std::uint16_t>(std::stoi(found.str(2)))};
}

}  // namespace sbx::launch
