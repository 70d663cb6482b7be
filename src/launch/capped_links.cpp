#include "launch/capped_links.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/capability.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>
#include <cstring>
#include <fstream>

#include "launch/os/process.hpp"
#include "sbx/error.hpp"

namespace sbx::launch {
namespace {

constexpr int kMtu = 9000;
/// An idle link saves up a burst, which a short step then gets for free. So it is kept small.
constexpr double kBurst_s = 200e-6;
constexpr double kLeastBurstBytes = 2 * (kMtu + 14);
/// Deep enough to drop nothing, as a supercomputer's network drops nothing.
constexpr int kQueueBytes = 64 << 20;
constexpr int kBridgeDescriptor = 3;

std::string host_of(int member) {
  return fmt::format("10.200.{}.{}", member / 250, member % 250 + 1);
}

void require_allowed(bool is_done) {
  if (is_done) return;
  throw Error(Exit::bad_input,
              fmt::format("--rate needs network namespaces, which are not allowed here ({}). Leave "
                          "it out, and set compress = always to try compression",
                          std::strerror(errno)));
}

Descriptor new_network() {
  require_allowed(unshare(CLONE_NEWNET) == 0);
  return Descriptor(check(open("/proc/self/ns/net", O_RDONLY | O_CLOEXEC), "open a namespace"));
}

/// A user who is not root may manage networks in a user namespace. The ids stay as they are, so
/// `ip` and `tc` have that right only if it is handed to them.
void become_manager_of_networks() {
  const auto user = geteuid();
  const auto group = getegid();
  require_allowed(unshare(CLONE_NEWUSER) == 0);
  for (const auto& [file, text] : {std::pair<std::string, std::string>("setgroups", "deny"),
                                   {"uid_map", fmt::format("{0} {0} 1", user)},
                                   {"gid_map", fmt::format("{0} {0} 1", group)}}) {
    require_allowed((std::ofstream("/proc/self/" + file) << text << std::flush).good());
  }
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3, .pid = 0};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  require_allowed(syscall(SYS_capget, &header, sets.data()) == 0);
  sets[0].inheritable |= CAP_TO_MASK(CAP_NET_ADMIN);
  require_allowed(syscall(SYS_capset, &header, sets.data()) == 0 &&
                  prctl(PR_CAP_AMBIENT, PR_CAP_AMBIENT_RAISE, CAP_NET_ADMIN, 0, 0) == 0);
}

std::string path_of(const std::string& tool) {
  for (const char* folder : {"/usr/sbin/", "/sbin/", "/usr/bin/", "/bin/"}) {
    if (std::string path = folder + tool; access(path.c_str(), X_OK) == 0) return path;
  }
  throw Error(Exit::bad_input, fmt::format("--rate needs {}; install the package iproute2", tool));
}

}  // namespace

CappedLinks::CappedLinks(int members, double bytes_per_s, std::filesystem::path scratch)
    : scratch_(std::move(scratch)) {
  const bool is_root = geteuid() == 0;
  if (!is_root) become_manager_of_networks();
  bridge_ = new_network();
  const auto cap = [&](const std::string& device) {
    return fmt::format("qdisc add dev {} root tbf rate {:.0f}bit burst {:.0f} limit {}\n", device,
                       8 * bytes_per_s, std::max(kLeastBurstBytes, bytes_per_s * kBurst_s),
                       kQueueBytes);
  };
  std::string ports = "link add hub type bridge\nlink set hub up\n";
  std::string caps;
  for (int member = 0; member < members; ++member) {
    members_.push_back(new_network());
    // The host's choice of congestion control must not change the figures.
    configure("ip", fmt::format("link add eth0 mtu {0} type veth peer port{1} mtu {0} netns "
                                "/proc/self/fd/{2}\n"
                                "link set lo up\nlink set eth0 addrgenmode none up\n"
                                "address add {3}/16 dev eth0 noprefixroute\n"
                                "route add 10.200.0.0/16 dev eth0 congctl cubic\n",
                                kMtu, member, kBridgeDescriptor, host_of(member)));
    configure("tc", cap("eth0"));
    ports += fmt::format("link set port{} master hub up\n", member);
    caps += cap(fmt::format("port{}", member));
  }
  check(setns(bridge_.get(), CLONE_NEWNET), "enter a namespace");
  configure("ip", ports);
  configure("tc", caps);
  if (!is_root) prctl(PR_CAP_AMBIENT, PR_CAP_AMBIENT_CLEAR_ALL, 0, 0, 0);
}

std::string CappedLinks::address(int member) { return host_of(member) + ":7000"; }

void CappedLinks::enter(int member, const std::function<void()>& work) const {
  check(setns(members_.at(member).get(), CLONE_NEWNET), "enter a namespace");
  work();
  check(setns(bridge_.get(), CLONE_NEWNET), "enter a namespace");
}

void CappedLinks::configure(const std::string& tool, const std::string& lines) const {
  const auto batch = scratch_ / "links";
  std::ofstream(batch) << lines;
  const pid_t child = spawn({.arguments = {path_of(tool), "-batch", batch},
                             .descriptors = {{kBridgeDescriptor, bridge_.get()}}});
  int status = 0;
  check(waitpid(child, &status, 0), "wait for " + tool);
  if (status == 0) return;
  throw Error(Exit::bad_input,
              fmt::format("{} could not set up the links for --rate. The kernel needs veth, bridge "
                          "and sch_tbf",
                          tool));
}

}  // namespace sbx::launch
