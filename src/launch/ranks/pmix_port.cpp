#include "launch/ranks/pmix_port.hpp"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <filesystem>

#include "launch/os/files.hpp"

namespace sbx::launch::pmix {
namespace {

std::atomic<bool> is_guarded = false;

/// Whether the kernel names another user as the owner of this local connection's other end.
bool is_another_users(int connection) {
  sockaddr_in own{};
  sockaddr_in peer{};
  socklen_t size = sizeof own;
  if (getsockname(connection, reinterpret_cast<sockaddr*>(&own), &size) != 0 ||
      own.sin_family != AF_INET ||
      getpeername(connection, reinterpret_cast<sockaddr*>(&peer), &size) != 0)
    return false;
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } question{};
  question.header.nlmsg_len = sizeof question;
  question.header.nlmsg_type = SOCK_DIAG_BY_FAMILY;
  question.header.nlmsg_flags = NLM_F_REQUEST;
  question.body.sdiag_family = AF_INET;
  question.body.sdiag_protocol = IPPROTO_TCP;
  question.body.id = {.idiag_sport = peer.sin_port,
                      .idiag_dport = own.sin_port,
                      .idiag_src = {peer.sin_addr.s_addr},
                      .idiag_dst = {own.sin_addr.s_addr},
                      .idiag_if = 0,
                      .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}};
  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } answer{};
  const Descriptor kernel(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  return send(kernel.get(), &question, sizeof question, 0) > 0 &&
         recv(kernel.get(), &answer, sizeof answer, 0) == sizeof answer &&
         answer.header.nlmsg_type == SOCK_DIAG_BY_FAMILY && answer.body.idiag_uid != geteuid();
}

}  // namespace

void guard_port() {
  constexpr int kSilence_s = 3600;
  constexpr timeval kGreeting{.tv_sec = 5, .tv_usec = 0};
  is_guarded = true;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", ignored)) {
    const int descriptor = std::atoi(entry.path().filename().c_str());
    int listens = 0;
    socklen_t size = sizeof listens;
    getsockopt(descriptor, SOL_SOCKET, SO_ACCEPTCONN, &listens, &size);
    if (listens == 0) continue;
    setsockopt(descriptor, IPPROTO_TCP, TCP_DEFER_ACCEPT, &kSilence_s, sizeof kSilence_s);
    setsockopt(descriptor, SOL_SOCKET, SO_RCVTIMEO, &kGreeting, sizeof kGreeting);
  }
}

}  // namespace sbx::launch::pmix

/// PMIx calls this in place of the C library's. An error could make it close its port.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::visibility("default")]] int accept(int port, sockaddr* peer, socklen_t* size) {
  namespace pmix = sbx::launch::pmix;
  const int connection = accept4(port, peer, size, 0);
  if (connection >= 0 && pmix::is_guarded && pmix::is_another_users(connection))
    shutdown(connection, SHUT_RDWR);
  return connection;
}
