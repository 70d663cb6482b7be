#include "comm/gather.hpp"

#include <algorithm>

namespace sbx::comm {
namespace {

/// A rank on the way holds less than two messages.
constexpr std::size_t kMessageBytes = 4 << 20;

struct Part {
  std::uint64_t size = 0;
  std::uint64_t checksum = 0;
};

}  // namespace

void gather(const Communicator& comm, std::span<const std::byte> mine, int root, int tag,
            const std::function<void(std::span<const std::byte>)>& take) {
  const int size = comm.size();
  const int self = (comm.rank() - root + size) % size;
  std::vector<Part> parts = comm.all_gather(Part{mine.size(), base::checksum(mine)});
  std::rotate(parts.begin(), parts.begin() + root, parts.end());

  std::vector<std::byte> held(mine.begin(), mine.end());
  auto next = parts.begin();
  const auto deliver = [&](std::span<const std::byte>& rest) {
    for (; next != parts.end() && next->size <= rest.size(); rest = rest.subspan(next++->size)) {
      if (next->size == 0) continue;
      if (base::checksum(rest.first(next->size)) != next->checksum)
        throw Error(Exit::halted, "a gather was damaged on its way; check the network");
      take(rest.first(next->size));
    }
  };
  // Synchronous, so that nothing piles up at a parent that is busy with another child.
  const auto pass_on = [&](std::size_t least) {
    std::span<const std::byte> rest = held;
    if (self == 0) deliver(rest);
    while (self != 0 && rest.size() >= least) {
      const auto message = rest.first(std::min(rest.size(), kMessageBytes));
      comm.send_synchronous(message, ((self & (self - 1)) + root) % size, tag).wait();
      rest = rest.subspan(message.size());
    }
    held.erase(held.begin(), held.end() - std::ssize(rest));
  };

  for (int reach = 1; (self & reach) == 0 && self + reach < size; reach *= 2) {
    const int child = self + reach;
    std::size_t left = 0;
    for (int below = child; below < std::min(child + reach, size); ++below)
      left += parts[below].size;
    while (left > 0) {
      pass_on(kMessageBytes);
      const std::size_t count = std::min(left, kMessageBytes);
      held.resize(held.size() + count);
      comm.receive(std::span(held).last(count), (child + root) % size, tag).wait();
      left -= count;
    }
  }
  pass_on(1);
}

}  // namespace sbx::comm
