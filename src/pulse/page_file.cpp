#include "pulse/page_file.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <utility>

#include "pulse/handover.hpp"
#include "pulse/job_files.hpp"

namespace sbx::pulse {
namespace {

/// Returns -1 if this user has no such launcher on this host.
int connect_to_launcher() {
  const std::string name = base::environment_text(kSocketVariable);
  if (name.empty()) return -1;
  const int link = socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0);
  // Only a full queue makes it wait.
  const timeval patience{.tv_sec = 10, .tv_usec = 0};
  setsockopt(link, SOL_SOCKET, SO_SNDTIMEO, &patience, sizeof patience);
  const sockaddr_un address = abstract_address(name);
  const auto* generic = reinterpret_cast<const sockaddr*>(&address);
  if (TEMP_FAILURE_RETRY(connect(link, generic, sizeof address)) == 0 &&
      peer_of(link).uid == geteuid()) {
    return link;
  }
  if (link >= 0) close(link);
  return -1;
}

/// Allocating first turns a full file system into an error here, not a SIGBUS later.
int with_room(int file) {
  if (file < 0 || posix_fallocate(file, 0, sizeof(Page)) == 0) return file;
  close(file);
  return -1;
}

}  // namespace

Page* map_page() {
  const int link = connect_to_launcher();
  // In containers with process ids of their own, all ranks may have the same one.
  const bool has_own_ids = link >= 0 && peer_of(link).pid == 0;
  const auto place = start_file(has_own_ids ? "contained-XXXXXX" : std::to_string(getpid()));
  std::string path = place.get();
  int file = with_room(has_own_ids ? mkostemp(path.data(), O_CLOEXEC)
                                   : open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (link >= 0) {
    const bool has_name = file >= 0;
    if (!has_name) file = with_room(memfd_create("sbx-pulse", MFD_CLOEXEC));
    if (file >= 0 && sendmsg(link, PageMessage(file).header(), MSG_NOSIGNAL) < 0 && !has_name)
      close(std::exchange(file, -1));
    close(link);
  }
  if (file < 0) return nullptr;
  void* memory = mmap(nullptr, sizeof(Page), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  close(file);
  return memory == MAP_FAILED ? nullptr : static_cast<Page*>(memory);
}

}  // namespace sbx::pulse
