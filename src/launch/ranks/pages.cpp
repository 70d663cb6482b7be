#include "launch/ranks/pages.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <cstddef>

#include "base/private_path.hpp"
#include "launch/net/seal.hpp"
#include "pulse/handover.hpp"

namespace sbx::launch {

std::pair<std::string, Descriptor> listen_for_ranks(int type) {
  std::string name = "sbx-" + random_text();
  const sockaddr_un address = pulse::abstract_address(name);
  Descriptor listener(
      check(socket(AF_UNIX, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "open a socket"));
  check(bind(listener.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
        "name a socket for the ranks");
  check(::listen(listener.get(), SOMAXCONN), "listen for the ranks");
  return {std::move(name), std::move(listener)};
}

std::string Pages::listen() {
  auto [name, listener] = listen_for_ranks(SOCK_SEQPACKET);
  listener_ = std::move(listener);
  return name;
}

void Pages::receive() {
  const auto take_page = [this](const Descriptor& link) {
    const ucred peer = pulse::peer_of(link.get());
    if (peer.uid != geteuid()) return true;
    pulse::PageMessage message;
    if (recvmsg(link.get(), message.header(), MSG_CMSG_CLOEXEC) < 0) return errno != EAGAIN;
    keep(Descriptor(message.file()), peer.pid);
    return true;
  };
  std::erase_if(links_, take_page);
  // Other users can keep the queue from emptying. One length of it has all who came before now.
  for (int taken = 0; listener_.get() >= 0 && taken <= SOMAXCONN; ++taken) {
    Descriptor link(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (link.get() < 0) return;
    if (!take_page(link)) links_.push_back(std::move(link));
  }
}

// A mapping needs no descriptor, of which a host with thousands of ranks would run out.
void Pages::keep(const Descriptor& file, pid_t owner) {
  constexpr std::size_t kSize = sizeof(pulse::Page);
  struct stat status {};
  if (fstat(file.get(), &status) != 0 || std::cmp_less(status.st_size, kSize)) return;
  void* memory = mmap(nullptr, kSize, PROT_READ, MAP_SHARED, file.get(), 0);
  if (memory == MAP_FAILED) return;
  handed_[{status.st_dev, status.st_ino}] = {
      owner, std::shared_ptr<void>(memory, [](void* mapped) { munmap(mapped, kSize); })};
}

std::map<Pages::Id, Pages::Copy> Pages::read() {
  receive();
  std::map<Id, Copy> copies;
  for (const auto& [id, handed] : handed_) {
    Copy& copy = copies[id];
    copy.pid = handed.pid;
    std::memcpy(static_cast<void*>(&copy.page), handed.memory.get(), sizeof copy.page);
  }
  std::error_code ignored;
  const auto folder = base::PrivatePath::into(folder_);
  for (const auto& entry : std::filesystem::directory_iterator(folder.get(), ignored)) {
    const Descriptor file(open(entry.path().c_str(), O_RDONLY | O_CLOEXEC));
    struct stat status {};
    if (fstat(file.get(), &status) != 0) continue;
    const auto [found, is_new] = copies.try_emplace({status.st_dev, status.st_ino});
    if (!is_new) continue;
    found->second.pid = std::atoi(entry.path().filename().c_str());
    if (::read(file.get(), &found->second.page, sizeof(pulse::Page)) <
        static_cast<ssize_t>(offsetof(pulse::Page, saving_run))) {
      copies.erase(found);
    }
  }
  return copies;
}

}  // namespace sbx::launch
