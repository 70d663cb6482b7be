#include "exchange/takeover/fixed_values.hpp"

#include <algorithm>
#include <numeric>

#include "comm/request.hpp"

namespace sbx::exchange {
namespace {

bool all_values(const std::vector<Block>& blocks, const auto& holds) {
  for (const auto& [peer, offset, extent, stride, origin] : blocks) {
    for (std::int64_t row = 0; row < extent[0] * extent[1]; ++row) {
      const auto first = offset + row / extent[1] * stride[0] + row % extent[1] * stride[1];
      for (std::int64_t i = 0; i < extent[2]; ++i) {
        if (!holds(peer, first + i * stride[2])) return false;
      }
    }
  }
  return true;
}

int ranks_of(const AllToAll& call) {
  int ranks = 0;
  comm::check(MPI_Comm_size(call.comm, &ranks), "MPI_Comm_size");
  return ranks;
}

std::vector<int> starts_of(std::vector<int> counts) {
  std::exclusive_scan(counts.begin(), counts.end(), counts.begin(), 0);
  return counts;
}

// The preload library leaves a call that does not block alone.
void all_to_all(const void* from, const std::vector<int>& sent, void* to,
                const std::vector<int>& received, MPI_Comm comm) {
  const auto from_starts = starts_of(sent);
  const auto to_starts = starts_of(received);
  MPI_Request request = MPI_REQUEST_NULL;
  comm::check(MPI_Ialltoallv(from, sent.data(), from_starts.data(), MPI_BYTE, to, received.data(),
                             to_starts.data(), MPI_BYTE, comm, &request),
              "MPI_Ialltoallv");
  comm::Request(request, std::make_unique<comm::Collective>()).wait();
}

/// Moves a flag for each value as the call moves the values.
std::vector<std::uint8_t> as_received(const AllToAll& call, std::span<const std::uint8_t> flags) {
  const auto counts_of = [&](const std::vector<Block>& blocks) {
    std::vector<int> counts(ranks_of(call));
    for (const Block& block : blocks) counts[block.peer] += comm::to_count(volume(block.extent));
    return counts;
  };
  const auto counts = counts_of(call.layout->receive);
  std::vector<std::uint8_t> received(std::reduce(counts.begin(), counts.end(), std::size_t{0}));
  comm::to_count(std::max(flags.size(), received.size()));
  all_to_all(flags.data(), counts_of(call.layout->send), received.data(), counts, call.comm);
  return received;
}

}  // namespace

bool all_sent(const AllToAll& call, const std::function<bool(double)>& holds) {
  if (call.layout == nullptr) return true;
  return all_values(call.layout->send, [&](int /*peer*/, std::int64_t offset) {
    return holds(call.value_bytes == sizeof(float)
                     ? reinterpret_cast<const float*>(call.from)[offset]
                     : reinterpret_cast<const double*>(call.from)[offset]);
  });
}

FixedValues::Side::Side(const std::vector<Block>& blocks, std::span<const std::uint8_t> is_fixed,
                        int ranks, int value_bytes)
    : counts(ranks) {
  auto flag = is_fixed.begin();
  all_values(blocks, [&](int peer, std::int64_t offset) {
    if (*flag++ == 0) return true;
    offsets.push_back(offset * value_bytes);
    counts[peer] += value_bytes;
    return true;
  });
  bytes.resize(comm::to_count(offsets.size() * value_bytes));
}

FixedValues::FixedValues(const AllToAll& call, std::span<const std::uint8_t> is_fixed)
    : value_bytes_(call.value_bytes),
      sent_(call.layout->send, is_fixed, ranks_of(call), value_bytes_),
      received_(call.layout->receive, as_received(call, is_fixed), ranks_of(call), value_bytes_) {}

bool FixedValues::take_from(std::span<std::byte> array) {
  taken_.clear();
  for (const std::int64_t offset : sent_.offsets) {
    const auto value = array.subspan(offset, value_bytes_);
    taken_.insert(taken_.end(), value.begin(), value.end());
  }
  // Blocks for several peers may share a value.
  for (const std::int64_t offset : sent_.offsets)
    std::ranges::fill(array.subspan(offset, value_bytes_), std::byte{});
  return taken_ != sent_.bytes;
}

std::int64_t FixedValues::send(MPI_Comm comm) {
  sent_.bytes = taken_;
  all_to_all(sent_.bytes.data(), sent_.counts, received_.bytes.data(), received_.counts, comm);
  return std::ssize(sent_.bytes);
}

void FixedValues::put_into(std::byte* array) const {
  for (std::size_t i = 0; i < received_.offsets.size(); ++i)
    std::copy_n(&received_.bytes[i * value_bytes_], value_bytes_, array + received_.offsets[i]);
}

}  // namespace sbx::exchange
