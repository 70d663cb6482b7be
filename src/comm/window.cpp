#include "comm/window.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <cerrno>
#include <filesystem>
#include <fstream>
#include <list>
#include <mutex>
#include <random>
#include <sstream>
#include <vector>

#include "base/environment.hpp"

namespace sbx::comm {

/// Freeing a window is collective, so it lasts until MPI ends.
struct Window::Mapping {
  std::uint64_t id = 0;
  std::vector<int> world_ranks;
  std::span<std::byte> pages;  ///< The first one counts the mates that have left.
};

namespace {

using Mapping = Window::Mapping;

/// For each mate, this much is left for MPI's own messages.
constexpr std::int64_t kSpareBytes = 8 << 20;
/// Open MPI's messages for a new group share the tags of all others.
constexpr int kGroupTag = kPartingTag - 1;
constexpr std::int64_t kHugePage = 2 << 20;

std::int64_t page_bytes() { return sysconf(_SC_PAGESIZE); }
std::int64_t round_up(std::int64_t n, std::int64_t unit) { return (n + unit - 1) / unit * unit; }

/// Those that this rank has left.
class Unused {
 public:
  /// Never destroyed: a static `Run` may end after any destructor.
  static Unused& all() {
    static auto* const one = new Unused;
    return *one;
  }
  void add(Mapping mapping) {
    const std::scoped_lock lock(mutex_);
    mappings_.push_back(std::move(mapping));
  }
  template <class Fits>
  std::optional<Mapping> take(const Fits& fits) {
    const std::scoped_lock lock(mutex_);
    const auto found = std::ranges::find_if(mappings_, fits);
    if (found == mappings_.end()) return std::nullopt;
    Mapping taken = std::move(*found);
    mappings_.erase(found);
    return taken;
  }

 private:
  std::mutex mutex_;
  std::list<Mapping> mappings_;
};

// MPI gives a lone rank private memory.
void release(std::span<std::byte> pages) {
  if (madvise(pages.data(), pages.size(), MADV_REMOVE) != 0)
    madvise(pages.data(), pages.size(), MADV_DONTNEED);
}

/// Fills them with zeros. Where a store would raise `SIGBUS`, the kernel's write fails.
bool commit(std::span<std::byte> pages) {
  const int zeros = open("/dev/zero", O_RDONLY | O_CLOEXEC);  // NOLINT(*-vararg)
  while (zeros >= 0 && !pages.empty()) {
    const auto filled = read(zeros, pages.data(), pages.size());
    if (filled <= 0 && errno != EINTR) break;
    pages = pages.subspan(std::max<std::int64_t>(filled, 0));
  }
  if (zeros >= 0) close(zeros);
  return pages.empty();
}

void leave(Mapping* left) {
  const std::unique_ptr<Mapping> mapping(left);
  const std::atomic_ref leavers(*reinterpret_cast<std::size_t*>(mapping->pages.data()));
  if (!finalized() && ++leavers == mapping->world_ranks.size()) release(mapping->pages);
  Unused::all().add(std::move(*mapping));
}

/// Open MPI's first rank leaves the others waiting if it finds no room, so that is asked first.
bool has_room(std::int64_t bytes) {
  const std::string chosen = base::environment_text("OMPI_MCA_osc_sm_backing_directory");
  const std::string folder = chosen.empty() ? "/dev/shm" : chosen;
  std::error_code error;
  const auto space = std::filesystem::space(folder, error);
  return !error && access(folder.c_str(), W_OK) == 0 &&
         std::cmp_greater_equal(space.available, bytes + bytes / 16);
}

/// A huge page's address must match its place in the file, and MPI maps that anywhere. So this maps
/// the same pages again.
std::span<std::byte> aligned_for_huge_pages(std::span<std::byte> pages) {
  const auto address = reinterpret_cast<std::intptr_t>(pages.data());
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    std::intptr_t first = 0;
    std::intptr_t end = 0;
    std::int64_t offset = 0;
    std::string modes;
    char dash = 0;
    std::istringstream(line) >> std::hex >> first >> dash >> end >> modes >> offset;
    if (address < first || address >= end || !modes.ends_with('s')) continue;
    void* room =
        mmap(nullptr, pages.size() + 2 * kHugePage, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (room == MAP_FAILED) break;
    const auto start = reinterpret_cast<std::intptr_t>(room);
    auto* place = static_cast<std::byte*>(room) + (round_up(start, kHugePage) - start) +
                  (offset + address - first) % kHugePage;
    if (mremap(pages.data(), 0, pages.size(), MREMAP_MAYMOVE | MREMAP_FIXED, place) ==
        place)  // NOLINT(*-vararg)
      return {place, pages.size()};
  }
  return pages;
}

/// These calls block, so all mates must be at hand. Empty if they share no memory.
std::span<std::byte> allocate(const Communicator& comm, std::span<const int> mates,
                              std::int64_t bytes) {
  MPI_Group all = MPI_GROUP_NULL;
  MPI_Group group = MPI_GROUP_NULL;
  MPI_Comm among = MPI_COMM_NULL;
  MPI_Comm sharing = MPI_COMM_NULL;
  int sharers = 0;
  check(MPI_Comm_group(comm.get(), &all), "MPI_Comm_group");
  check(MPI_Group_incl(all, to_count(mates.size()), mates.data(), &group), "MPI_Group_incl");
  check(MPI_Comm_create_group(comm.get(), group, kGroupTag, &among), "MPI_Comm_create_group");
  check(MPI_Comm_split_type(among, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &sharing),
        "MPI_Comm_split_type");
  check(MPI_Comm_set_errhandler(sharing, MPI_ERRORS_RETURN), "MPI_Comm_set_errhandler");
  check(MPI_Comm_size(sharing, &sharers), "MPI_Comm_size");

  MPI_Win window = MPI_WIN_NULL;
  MPI_Aint size = comm.rank() == mates.front() ? bytes + page_bytes() : 0;
  std::byte* first = nullptr;
  int unit = 0;
  const bool made =
      sharers == std::ssize(mates) &&
      MPI_Win_allocate_shared(size, 1, MPI_INFO_NULL, sharing, &first, &window) == MPI_SUCCESS &&
      MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN) == MPI_SUCCESS &&
      MPI_Win_shared_query(window, 0, &size, &unit, &first) == MPI_SUCCESS;
  for (auto* one : {&sharing, &among}) check(MPI_Comm_free(one), "MPI_Comm_free");
  for (auto* one : {&group, &all}) check(MPI_Group_free(one), "MPI_Group_free");
  if (!made) return {};
  const auto address = reinterpret_cast<std::intptr_t>(first);
  return aligned_for_huge_pages(
      {first + (round_up(address, page_bytes()) - address), static_cast<std::size_t>(bytes)});
}

/// Collective. One that all mates have left, or else a new one. It has no pages if that failed.
Mapping find_mapping(const Communicator& comm, std::span<const int> mates, std::int64_t bytes) {
  const auto of_mates = [&](auto value) {
    const auto all = comm.all_gather(value);
    std::vector<decltype(value)> some;
    for (const int mate : mates) some.push_back(all[mate]);
    return some;
  };
  const auto ranks = translate_ranks(mates, comm.get(), MPI_COMM_WORLD);
  std::optional<Mapping> old;
  if (comm.rank() == mates.front()) {
    old = Unused::all().take([&](const Mapping& one) {
      return one.world_ranks == ranks && std::ssize(one.pages) >= bytes;
    });
  }
  std::random_device device;
  const auto [old_id, new_id] =
      of_mates(
          std::array{old ? old->id : 0, std::uniform_int_distribution<std::uint64_t>(1)(device)})
          .front();
  if (!old) old = Unused::all().take([id = old_id](const Mapping& one) { return one.id == id; });

  // Sizes go by eighths of an octave, so that growing grids leave few windows behind.
  bytes = round_up(bytes,
                   std::max<std::int64_t>(std::bit_floor<std::uint64_t>(bytes) / 8, page_bytes()));
  const auto answers =
      of_mates(std::array{old.has_value(), has_room(bytes + kSpareBytes * std::ssize(mates))});
  const auto all_say = [&](std::size_t i) {
    return std::ranges::all_of(answers, [i](const auto& answer) { return answer.at(i); });
  };
  if (old && all_say(0)) return std::move(*old);
  if (old) Unused::all().add(std::move(*old));
  return {new_id, ranks, all_say(1) ? allocate(comm, mates, bytes) : std::span<std::byte>()};
}

}  // namespace

std::optional<Window> Window::make(const Communicator& comm, std::span<const int> mates,
                                   std::int64_t own_bytes) {
  const auto sizes = comm.all_gather(round_up(own_bytes, page_bytes()));
  std::int64_t bytes = 0;
  std::int64_t own_offset = 0;
  for (const int mate : mates) {
    if (mate == comm.rank()) own_offset = bytes;
    bytes += sizes[mate];
  }
  Mapping mapping = find_mapping(comm, mates, page_bytes() + bytes);
  Window window;
  bool serves = !mapping.pages.empty();
  if (serves) {
    window.all_ = mapping.pages.subspan(page_bytes(), bytes);
    window.own_ = window.all_.subspan(own_offset, sizes[comm.rank()]);
    serves = commit(mapping.pages.first(page_bytes())) && window.commit_own() &&
             has_room(kSpareBytes * std::ssize(mates));
  }
  if (comm.all_reduce(serves ? 1 : 0, MPI_MIN) == 1) {
    window.mapping_ = {new Mapping(std::move(mapping)), leave};
    return window;
  }
  if (mapping.pages.empty()) return std::nullopt;
  release(mapping.pages);
  Unused::all().add(std::move(mapping));
  return std::nullopt;
}

void Window::release_own() const { release(own_); }

// It is only advice, so a refusal does no harm.
void Window::ask_for_huge_pages() const {
  constexpr int kCollapse = 25;  // `MADV_COLLAPSE`, since Linux 6.1.
  madvise(all_.data(), all_.size(), kCollapse);
}

bool Window::commit_own() const { return commit(own_); }

}  // namespace sbx::comm
