#include "exchange/layout/agreement.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "base/assert.hpp"
#include "base/bytes.hpp"
#include "base/checksum.hpp"
#include "exchange/layout/chunks.hpp"
#include "sbx/error.hpp"

namespace sbx::exchange {
namespace {

/// No index that a sound block reaches overflows, even counted in bytes.
constexpr double kMostValues = 0x1p56;

std::string describe(const Index3& extent) { return fmt::format("{}", fmt::join(extent, " x ")); }

std::string block_complaint(const Block& block, int peers) {
  if (block.peer < 0 || block.peer >= peers) {
    return fmt::format("names peer {}, but there are {} ranks", block.peer, peers);
  }
  if (std::ranges::min(block.extent) < 0) return "has the extent " + describe(block.extent);
  if (std::ranges::min(block.extent) == 0) return {};
  if (block.offset < 0 || std::ranges::min(block.stride) < 0) {
    return "has a negative offset or stride";
  }
  if (block.stride[2] != 1) return "has a last stride that is not 1";
  double values = 1;
  auto reach = static_cast<double>(block.offset);
  for (std::size_t axis = 0; axis < 3; ++axis) {
    values *= static_cast<double>(block.extent[axis]);
    reach += static_cast<double>(block.extent[axis] - 1) * static_cast<double>(block.stride[axis]);
  }
  return std::max(values, reach) > kMostValues ? "is larger than any array" : "";
}

/// Makes the peers ranks of `to`. Returns a complaint, or nothing.
std::string normalise(std::vector<Block>& blocks, Positions& positions, MPI_Comm from,
                      MPI_Comm to) {
  int peers = 0;
  comm::check(MPI_Comm_size(from, &peers), "MPI_Comm_size");
  for (const Block& block : blocks) {
    if (auto complaint = block_complaint(block, peers); !complaint.empty()) return complaint;
  }
  std::vector<int> ranks(blocks.size());
  std::ranges::transform(blocks, ranks.begin(), &Block::peer);
  if (from != to) ranks = comm::translate_ranks(ranks, from, to);
  positions.given = blocks.size();
  for (std::size_t i = 0; i < blocks.size(); ++i) {
    if (std::ranges::min(blocks[i].extent) == 0) continue;
    if (ranks[i] == MPI_UNDEFINED) return "names a peer outside the run's communicator";
    blocks[i].peer = ranks[i];
    positions.of.push_back(i);
  }
  std::ranges::stable_sort(positions.of, {}, [&](std::size_t i) { return ranks[i]; });
  std::vector<Block> sorted(positions.of.size());
  std::ranges::transform(positions.of, sorted.begin(), [&](std::size_t i) { return blocks[i]; });
  blocks = std::move(sorted);
  return {};
}

Index3 own_grid(const Layout& layout) {
  Index3 grid{};
  for (const Block& block : layout.send) {
    for (std::size_t axis = 0; axis < 3; ++axis) {
      grid[axis] = std::max(grid[axis], block.origin[axis] + block.extent[axis]);
    }
  }
  return grid;
}

/// What one rank believes about the blocks that go from one sender to one receiver.
struct Belief {
  std::uint64_t digest = 0;  ///< 0 when there are none.
  std::int64_t blocks = 0;
  Box first_box;
  std::int64_t value_bytes = 0;

  Belief() = default;
  Belief(const std::vector<Block>& sorted, int peer, int sender, int bytes) : value_bytes(bytes) {
    const auto first = std::ranges::lower_bound(sorted, peer, {}, &Block::peer);
    const auto end = std::ranges::upper_bound(sorted, peer, {}, &Block::peer);
    for (const Block& block : std::span(first, end)) {
      if (blocks++ == 0) first_box = {block.origin, block.extent};
      const auto [x, y, z] = block.extent;
      const auto [i, j, k] = block.origin;
      const std::array<std::int64_t, 8> facts{x, y, z, i, j, k, sender, bytes};
      digest = base::checksum(std::as_bytes(std::span(facts)), digest);
    }
  }

  [[nodiscard]] std::string text() const {
    if (blocks == 0) return "nothing";
    const auto first = fmt::format("{} values of {} bytes from ({})", describe(first_box.extent),
                                   value_bytes, fmt::join(first_box.origin, ", "));
    return blocks == 1 ? first : fmt::format("{} blocks, starting with {}", blocks, first);
  }
};

/// Calls `visit(receiver, digest)` for each of this rank's beliefs. Matching ones cancel under xor.
template <class Visit>
void for_each_belief(const Layout& layout, int rank, int value_bytes, const Visit& visit) {
  for (const auto* blocks : {&layout.send, &layout.receive}) {
    for (auto block = blocks->begin(); block != blocks->end();) {
      const auto [sender, receiver] =
          blocks == &layout.send ? std::pair(rank, block->peer) : std::pair(block->peer, rank);
      const Belief belief(*blocks, block->peer, sender, value_bytes);
      visit(receiver, base::checksum(std::as_bytes(std::span(&receiver, 1)), belief.digest));
      block += belief.blocks;
    }
  }
}

/// The first rank that expects other blocks than it is sent, or the number of ranks.
int first_misled_rank(const comm::Communicator& comm, const Layout& layout, int value_bytes) {
  std::vector<std::uint64_t> balance(comm.size());
  for_each_belief(layout, comm.rank(), value_bytes,
                  [&](int receiver, std::uint64_t one) { balance[receiver] ^= one; });
  comm.start_all_reduce(std::span(balance), MPI_BXOR).wait();
  const auto first = std::ranges::find_if(balance, [](std::uint64_t sum) { return sum != 0; });
  return static_cast<int>(first - balance.begin());
}

std::string mismatch_complaint(const comm::Communicator& comm, const Layout& layout,
                               int value_bytes, int receiver) {
  const auto sent = comm.all_gather(Belief(layout.send, receiver, comm.rank(), value_bytes));
  if (comm.rank() != receiver) return {};
  for (int sender = 0; sender < comm.size(); ++sender) {
    const Belief expected(layout.receive, sender, sender, value_bytes);
    if (expected.digest == sent[sender].digest) continue;
    return fmt::format(
        "the ranks' layouts do not match: rank {} sends {} to rank {}, which expects {}", sender,
        sent[sender].text(), receiver, expected.text());
  }
  return {};
}

bool same_blocks(const std::vector<Block>& a, const std::vector<Block>& b) {
  return std::ranges::equal(a, b, [](const Block& x, const Block& y) {
    return x.peer == y.peer && x.extent == y.extent;
  });
}

/// Makes `agreed.layout` what `Agreed` promises. Returns this rank's complaint, or nothing.
std::string put_in_order(const comm::Communicator& comm, Agreed& agreed, Arrays arrays) {
  Layout& mine = agreed.layout;
  MPI_Comm theirs = mine.comm == MPI_COMM_NULL ? comm.get() : mine.comm;
  mine.comm = MPI_COMM_NULL;
  std::string complaint = normalise(mine.send, agreed.send, theirs, comm.get());
  if (complaint.empty()) complaint = normalise(mine.receive, agreed.receive, theirs, comm.get());
  if (complaint.empty() && arrays == Arrays::one_a_side && overlap(mine.receive)) {
    complaint =
        "is received on top of another, so either could win. Boxes that overlap, such as those "
        "with a halo, have no reverse: make that plan from the boxes without it";
  }
  if (complaint.empty()) return {};
  return fmt::format("a block in the layout of rank {} {}", comm.rank(), complaint);
}

/// Of each, the ranks find the largest.
struct Figures {
  Index3 grid{};
  std::int64_t sent = 0;
  std::int64_t complains = 0;
};

}  // namespace

std::vector<Agreed> agree_on(const comm::Communicator& comm, std::vector<Proposal> proposals) {
  const std::size_t count = proposals.size();
  std::vector<Agreed> all(count);
  std::vector<std::string> complaints(count);
  std::vector<std::uint64_t> balances(count);
  std::vector<Figures> figures(count);
  for (std::size_t i = 0; i < count; ++i) {
    const Layout& mine = all[i].layout = std::move(proposals[i].layout);
    complaints[i] = put_in_order(comm, all[i], proposals[i].arrays);
    figures[i].complains = complaints[i].empty() ? 0 : 1;
    if (!complaints[i].empty()) continue;
    for_each_belief(mine, comm.rank(), proposals[i].value_bytes,
                    [&](int, std::uint64_t one) { balances[i] ^= one; });
    figures[i].grid = own_grid(mine);
    for (const Block& block : mine.send)
      figures[i].sent += block.peer == comm.rank() ? 0 : volume(block.extent);
  }
  comm::Reduction::together(
      {comm.start_all_reduce(std::span(balances), MPI_BXOR),
       {comm, std::as_writable_bytes(std::span(figures)), MPI_INT64_T, MPI_MAX}});
  for (std::size_t i = 0; i < count; ++i) {
    if (figures[i].complains > 0) comm.refuse_together(complaints[i]);
    if (const int value_bytes = proposals[i].value_bytes; balances[i] != 0) {
      const int misled = first_misled_rank(comm, all[i].layout, value_bytes);
      comm.refuse_together(mismatch_complaint(comm, all[i].layout, value_bytes, misled));
    }
    all[i].grid = figures[i].grid;
    all[i].most_sent = figures[i].sent;
  }
  return all;
}

Agreed agree_on(const comm::Communicator& comm, const Layout& layout, int value_bytes,
                Arrays arrays) {
  return std::move(agree_on(comm, {Proposal{layout, value_bytes, arrays}}).front());
}

Agreed in_order(const comm::Communicator& comm, const Layout& layout) {
  Agreed agreed{layout, {}, {}};
  const auto sort = [&](std::vector<Block>& blocks, Positions& positions) {
    for (Block& block : blocks) block = dense(block);
    const std::string complaint = normalise(blocks, positions, comm.get(), comm.get());
    SBX_ASSERT(complaint.empty());
  };
  sort(agreed.layout.send, agreed.send);
  sort(agreed.layout.receive, agreed.receive);
  return agreed;
}

LineOperator agree_on(const comm::Communicator& comm, const LineOperator& mine) {
  std::vector<std::byte> bytes;
  base::ByteWriter writer(bytes);
  writer.put(mine.axis);
  for (const double tap : mine.taps) writer.put(tap);
  comm.broadcast(bytes, 0);

  base::ByteReader reader(bytes, "line operator");
  LineOperator agreed{reader.get<int>(), {}};
  double largest = 0;
  while (!reader.rest().empty()) {
    largest = std::max(largest, std::abs(agreed.taps.emplace_back(reader.get<double>())));
  }
  const auto close = [&](double a, double b) { return std::abs(a - b) <= kTapTolerance * largest; };
  const bool same = mine.axis == agreed.axis && std::ranges::equal(mine.taps, agreed.taps, close);
  comm.refuse_together(
      same ? "" : fmt::format("pair: ranks 0 and {} give different operators", comm.rank()));
  return agreed;
}

std::string pairing_complaint(const Layout& out, const Layout& back, const LineOperator& between) {
  if (between.axis < 0 || between.axis > 2) {
    return fmt::format("pair: the axis is {}, and must be 0, 1 or 2", between.axis);
  }
  if (!std::ranges::all_of(between.taps, [](double tap) { return std::isfinite(tap); })) {
    return "pair: a tap is not finite";
  }
  if (!same_blocks(out.send, back.receive) || !same_blocks(out.receive, back.send)) {
    return "pair: the second plan does not return the blocks of the first; use `reverse`";
  }
  for (const Block& block : out.send) {
    if (block.extent[between.axis] <= std::ssize(between.taps)) continue;
    return fmt::format("pair: there are {} taps, but a block is {} long on axis {}",
                       between.taps.size(), block.extent[between.axis], between.axis);
  }
  return {};
}

}  // namespace sbx::exchange
