#include "exchange/transport/transfer.hpp"

#include <algorithm>

#include "comm/abandon.hpp"

namespace sbx::exchange {
namespace {

/// A buffer this many times too large is left for a larger message.
constexpr std::size_t kMostSlack = 4;
constexpr std::size_t kSmallBuffer = 4096;
/// Open MPI's probe for any source takes about 1 ns for each rank. So one that found nothing is
/// followed by this rest for each.
constexpr double kRestS = 50e-9;

}  // namespace

Buffer BufferPool::take(std::size_t bytes, std::size_t most_bytes) {
  const std::size_t room = std::max(bytes, most_bytes);
  const auto fits = [room](const Buffer& buffer) {
    return buffer.capacity() >= room && buffer.capacity() <= kMostSlack * room + kSmallBuffer;
  };
  Buffer buffer;
  if (const auto found = std::find_if(free_.rbegin(), free_.rend(), fits); found != free_.rend()) {
    buffer = std::move(*found);
    free_.erase(std::next(found).base());
  } else {
    // The one longest unused makes way, so buffers of a size that has passed do not pile up.
    if (!free_.empty()) free_.erase(free_.begin());
    buffer.reserve(room + room / 8);
  }
  buffer.resize(bytes);
  return buffer;
}

Transfer::~Transfer() {
  if (!fragments.empty()) comm::abandon(std::move(bytes));
}

std::span<const std::byte> Transfer::next_fragment(Route route) const {
  const auto rest = std::span(bytes).subspan(bytes_begun);
  return rest.first(std::min(std::ssize(rest), fragment_bytes(route)));
}

void Transfer::begin(comm::Request send, std::span<const std::byte> fragment, Route route) {
  fragments.push_back(std::move(send));
  bytes_begun += std::ssize(fragment);
  all_begun = std::ssize(fragment) < fragment_bytes(route);
}

Transfer* Transfers::find(std::size_t slot) {
  const auto found = std::ranges::find(all_, slot, &Transfer::slot);
  return found == all_.end() ? nullptr : &*found;
}

std::optional<Transfer> Transfers::take_finished() {
  do {
    requests_.clear();
    for (Transfer& transfer : all_) {
      std::erase_if(transfer.fragments, [](const comm::Request& r) { return !r.pending(); });
      if (transfer.all_begun && transfer.fragments.empty()) {
        std::swap(transfer, all_.back());
        Transfer finished = std::move(all_.back());
        all_.pop_back();
        return finished;
      }
      for (comm::Request& request : transfer.fragments) requests_.push_back(&request);
    }
  } while (!requests_.empty() && comm::Request::test_any(requests_));
  return std::nullopt;
}

void Transfers::list_peers(std::vector<int>& peers) const {
  for (const Transfer& transfer : all_) {
    if (!transfer.fragments.empty()) peers.push_back(transfer.fragments.front().peer().rank);
  }
}

std::optional<comm::Envelope> Prober::probe(const comm::Communicator& comm, int tag) {
  if (found_nothing_ && found_nothing_->seconds() < kRestS * comm.size()) return std::nullopt;
  const auto envelope = comm.probe(MPI_ANY_SOURCE, tag);
  found_nothing_ = envelope ? std::nullopt : std::optional(base::Stopwatch());
  return envelope;
}

}  // namespace sbx::exchange
