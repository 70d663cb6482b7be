// A rank hands its page to the launcher on its host by descriptor. That outlasts a cleaning of
// /dev/shm, and crosses a container's wall. See journal/pages-by-descriptor.md.
#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include <array>
#include <cstring>
#include <string_view>

namespace sbx::pulse {

/// The name of the launcher's socket. It is an abstract one, so no file system is involved.
inline constexpr const char* kSocketVariable = "SBX_PULSE_SOCKET";

inline sockaddr_un abstract_address(std::string_view name) {
  sockaddr_un address{.sun_family = AF_UNIX, .sun_path = {}};
  name.copy(&address.sun_path[1], sizeof address.sun_path - 1);
  return address;
}

/// The process at the other end, as this one's namespaces number it. Its id is 0 if they do not.
inline ucred peer_of(int socket) {
  ucred peer{.pid = 0, .uid = static_cast<uid_t>(-1), .gid = 0};
  socklen_t size = sizeof peer;
  getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size);
  return peer;
}

/// The one message of a connection: a byte, and a descriptor.
class PageMessage {
 public:
  explicit PageMessage(int file = -1) {
    cmsghdr* const part = CMSG_FIRSTHDR(&header_);
    part->cmsg_len = CMSG_LEN(sizeof file);
    part->cmsg_level = SOL_SOCKET;
    part->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(part), &file, sizeof file);
  }
  PageMessage(const PageMessage&) = delete;
  PageMessage& operator=(const PageMessage&) = delete;

  msghdr* header() { return &header_; }
  /// -1 if none has come.
  [[nodiscard]] int file() const {
    int file = -1;
    std::memcpy(&file, &control_[CMSG_LEN(0)], sizeof file);
    return file;
  }

 private:
  char byte_ = 0;
  iovec data_{&byte_, 1};
  alignas(cmsghdr) std::array<char, CMSG_LEN(sizeof(int))> control_{};
  msghdr header_{nullptr, 0, &data_, 1, control_.data(), control_.size(), 0};
};

}  // namespace sbx::pulse
