#include "comm/window.hpp"

#include <sys/mman.h>
#include <sys/shm.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <random>
#include <utility>

namespace sbx::comm {
namespace {

constexpr std::int64_t kHugePage = 2 << 20;
constexpr int kTag = 255;

std::int64_t round_up(std::int64_t n, std::int64_t unit) { return (n + unit - 1) / unit * unit; }

/// A mate on another host, or in another container, may have another segment of the same id. So a
/// random stamp follows the parts.
struct Offer {
  std::int64_t id = -1;
  std::uint64_t stamp = 0;
};

/// Null if that fails. A huge page's address must match its place in the segment.
std::shared_ptr<std::byte> attach(int id, std::size_t bytes) {
  shmid_ds status{};
  if (shmctl(id, IPC_STAT, &status) != 0 || status.shm_segsz != bytes) return nullptr;
  const std::size_t spacious = bytes + kHugePage;
  void* room = mmap(nullptr, spacious, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (room == MAP_FAILED) return nullptr;
  const std::shared_ptr<void> mapping(room, [spacious](void* first) { munmap(first, spacious); });
  const auto address = reinterpret_cast<std::intptr_t>(room);
  auto* place = static_cast<std::byte*>(room) + (round_up(address, kHugePage) - address);
  if (shmat(id, place, SHM_REMAP) != place) return nullptr;
  return {mapping, place};
}

template <class T>
void send(const Communicator& comm, std::span<T> values, int mate) {
  comm.send(std::as_bytes(values), mate, kTag).wait();
}

template <class T>
void receive(const Communicator& comm, std::span<T> values, int mate) {
  comm.receive(std::as_writable_bytes(values), mate, kTag).wait();
}

template <class T>
void from_first(const Communicator& comm, std::span<const int> mates, std::span<T> values) {
  if (comm.rank() != mates.front()) return receive(comm, values, mates.front());
  for (const int mate : mates.subspan(1)) send(comm, values, mate);
}

}  // namespace

std::optional<Window> Window::make(const Communicator& comm, std::span<const int> mates,
                                   std::int64_t own_bytes) {
  const std::int64_t own_size = round_up(own_bytes, sysconf(_SC_PAGESIZE));
  const bool is_first = comm.rank() == mates.front();
  std::vector<std::int64_t> sizes(mates.size(), own_size);
  if (!is_first) send(comm, std::span(&own_size, 1), mates.front());
  for (std::size_t i = 1; is_first && i < mates.size(); ++i)
    receive(comm, std::span(&sizes[i], 1), mates[i]);
  from_first(comm, mates, std::span(sizes));
  std::size_t parts_bytes = 0;
  std::size_t own_offset = 0;
  for (std::size_t i = 0; i < mates.size(); ++i) {
    if (mates[i] == comm.rank()) own_offset = parts_bytes;
    parts_bytes += sizes[i];
  }
  Window window;
  auto& segment = window.segment_;
  Offer offer;
  const std::size_t bytes = parts_bytes + sizeof(offer.stamp);
  if (is_first) {
    std::random_device device;
    offer.stamp = std::uniform_int_distribution<std::uint64_t>(1)(device);
    const int id = shmget(IPC_PRIVATE, bytes, S_IRUSR | S_IWUSR);
    segment = attach(id, bytes);
    shmctl(id, IPC_RMID, nullptr);  // Linux still lets the mates attach it.
    offer.id = id;
    if (segment) std::memcpy(segment.get() + parts_bytes, &offer.stamp, sizeof(offer.stamp));
  }
  from_first(comm, mates, std::span(&offer, 1));
  if (!is_first) segment = attach(static_cast<int>(offer.id), bytes);
  const bool serves =
      segment && std::memcmp(segment.get() + parts_bytes, &offer.stamp, sizeof(offer.stamp)) == 0;
  if (serves) {
    window.all_ = {segment.get(), parts_bytes};
    window.own_ = window.all_.subspan(own_offset, own_size);
    window.commit_own();
  }
  return comm.all(serves) ? std::optional(std::move(window)) : std::nullopt;
}

// These two are only advice, so a refusal does no harm.
void Window::release_own() const { madvise(own_.data(), own_.size(), MADV_REMOVE); }

void Window::ask_for_huge_pages() const {
  constexpr int kCollapse = 25;  // `MADV_COLLAPSE`, since Linux 6.1.
  madvise(all_.data(), all_.size(), kCollapse);
}

void Window::commit_own() const { std::ranges::fill(own_, std::byte{0}); }

}  // namespace sbx::comm
