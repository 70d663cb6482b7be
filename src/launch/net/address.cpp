#include "launch/net/address.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netdb.h>

#include <algorithm>
#include <charconv>
#include <memory>
#include <set>
#include <sstream>

#include "launch/os/files.hpp"
#include "sbx/error.hpp"

namespace sbx::launch {
namespace {

constexpr std::size_t kMaxMembers = 32'768;

in_addr_t ip_of(const sockaddr* address) {
  return reinterpret_cast<const sockaddr_in*>(address)->sin_addr.s_addr;
}

in_addr resolve(const std::string& host) {
  addrinfo hints{};
  hints.ai_family = AF_INET;
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &found); error != 0) {
    throw Error(Exit::bad_input,
                fmt::format("{} has no IPv4 address: {}", host, gai_strerror(error)));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(found, freeaddrinfo);
  return {ip_of(found->ai_addr)};
}

}  // namespace

Address parse_address(const std::string& text) {
  const std::size_t colon = text.find(':');
  if (colon != std::string::npos && colon > 0) {
    Address address{text.substr(0, colon)};
    const char* end = text.data() + text.size();
    const auto [stop, error] = std::from_chars(text.data() + colon + 1, end, address.port);
    if (error == std::errc{} && stop == end && address.port != 0) return address;
  }
  throw Error(Exit::bad_input,
              fmt::format("'{}' is not HOST:PORT, with a port from 1 to 65535", text));
}

std::vector<std::string> parse_members(const std::string& text) {
  std::string list = text.starts_with('@') ? read_file(text.substr(1)) : text;
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (list.starts_with(kByteOrderMark)) list.erase(0, kByteOrderMark.size());
  std::ranges::replace(list, ',', ' ');

  std::vector<std::string> members;
  std::set<std::string> seen;
  std::istringstream lines(list);
  for (std::string line; std::getline(lines, line);) {
    std::istringstream words(line.substr(0, line.find('#')));
    for (std::string word; words >> word;) {
      parse_address(word);
      if (!seen.insert(word).second) throw Error(Exit::bad_input, "--members repeats " + word);
      members.push_back(word);
    }
  }
  if (members.empty() || members.size() > kMaxMembers) {
    throw Error(Exit::bad_input, fmt::format("--members must name 1 to {} nodes", kMaxMembers));
  }
  return members;
}

Interface find_interface(const std::string& host) {
  const in_addr ip = resolve(host);
  std::array<char, INET_ADDRSTRLEN> text{};
  inet_ntop(AF_INET, &ip, text.data(), text.size());

  ifaddrs* first = nullptr;
  check(getifaddrs(&first), "list the network interfaces");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(first, freeifaddrs);
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != AF_INET) continue;
    // The loopback interface answers for its whole network.
    const bool loopback = (entry->ifa_flags & IFF_LOOPBACK) != 0;
    const in_addr_t mask = loopback ? ip_of(entry->ifa_netmask) : ~in_addr_t{0};
    if (((ip_of(entry->ifa_addr) ^ ip.s_addr) & mask) == 0) {
      return {entry->ifa_name, text.data(), loopback};
    }
  }
  throw Error(Exit::bad_input, fmt::format("--self names {} ({}), which no interface of this "
                                           "machine has; give each node its own address",
                                           host, text.data()));
}

}  // namespace sbx::launch
