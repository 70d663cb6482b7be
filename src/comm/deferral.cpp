#include "comm/deferral.hpp"

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "base/assert.hpp"
#include "comm/sealed.hpp"

namespace sbx::comm {
namespace {

constexpr std::size_t kCellValueBytes = kCellBytes - sizeof(std::uint64_t);
/// A rank that has stopped does not know which collective the others take along. So every pass has
/// so many cells after its header, and fits one packet.
constexpr std::size_t kCells = 20;
constexpr std::size_t kBroadcastCells = 10;

std::size_t cells_for(std::size_t bytes) { return (bytes + kCellValueBytes - 1) / kCellValueBytes; }

struct Deferred {
  std::function<void(const Communicator&)> check{};
  std::optional<Reduction> reduction{};
  std::function<void()> then{};
};

struct Pending {
  std::vector<Deferred> all;
  std::uint64_t digest = 0;
  std::size_t cells = 0;
};

struct Scope {
  const Communicator* comm = nullptr;
  Pending pending{};

  /// Communicators that share a tree have the same ranks in the same order.
  [[nodiscard]] bool serves(const Communicator& other) const {
    return &comm->tree() == &other.tree();
  }
};

thread_local Scope* scope = nullptr;

bool has_pending() { return scope != nullptr && !scope->pending.all.empty(); }

std::uint64_t chained(std::uint64_t digest, std::uint64_t next) {
  return base::checksum(std::as_bytes(std::span(&next, 1)), digest);
}

}  // namespace

void deferring(const Communicator& comm, const std::function<void()>& work) {
  if (scope != nullptr && scope->serves(comm)) return work();
  settle();
  Scope own{&comm};
  const auto leave = [outer = std::exchange(scope, &own)](Scope* /*own*/) { scope = outer; };
  const std::unique_ptr<Scope, decltype(leave)> entered(&own, leave);
  try {
    work();
  } catch (const Error& error) {
    // The error may follow from a difference that a deferred check refuses on all ranks. After a
    // failure of the network or of a peer, no collective would end.
    if (error.exit() != Exit::halted) Deferral::pass({}, true);
    throw;
  } catch (...) {
    Deferral::pass({}, true);
    throw;
  }
  settle();
}

void settle() { Deferral::pass({}, false); }

void check_soon(const Communicator& comm, bool is_sound, std::uint64_t digest,
                std::function<void(const Communicator&)> check) {
  deferring(comm, [&] {
    scope->pending.all.push_back({.check = std::move(check)});
    scope->pending.digest = chained(scope->pending.digest, digest);
    if (!is_sound) Deferral::pass({}, true);
    SBX_ASSERT(is_sound);
  });
}

void refuse_soon(const Communicator& comm, std::string complaint) {
  const bool is_sound = complaint.empty();
  check_soon(comm, is_sound, 0, [complaint = std::move(complaint)](const Communicator& ranks) {
    ranks.refuse_together(complaint);
  });
}

void require_same_soon(const Communicator& comm, std::int64_t value, std::string rule) {
  check_soon(comm, true, value, [value, rule = std::move(rule)](const Communicator& ranks) {
    ranks.require_same(value, rule);
  });
}

void require_same_soon(const Communicator& comm, std::string text,
                       std::function<std::string(const std::string&)> complain) {
  const auto digest = base::checksum(std::as_bytes(std::span(text)));
  check_soon(comm, true, digest,
             [text = std::move(text), complain = std::move(complain)](const Communicator& ranks) {
               const std::string first = ranks.broadcast(text, 0);
               ranks.refuse_together(first == text ? "" : complain(first));
             });
}

void Deferral::add(const Reduction& reduction, std::function<void()> then) {
  const std::size_t cells = cells_for(reduction.values_.size());
  deferring(*reduction.comm_, [&] {
    if (cells > kCells) {
      Reduction(reduction).wait();
      return then();
    }
    if (scope->pending.cells + cells > kCells) settle();
    Pending& pending = scope->pending;
    const Reduction own(*scope->comm, reduction.values_, reduction.type_, reduction.op_);
    pending.all.push_back({.reduction = own, .then = std::move(then)});
    pending.digest = chained(pending.digest, cells);
    pending.cells += cells;
  });
}

bool Deferral::carry(std::span<const Reduction> all) {
  if (!has_pending()) return false;
  std::size_t cells = scope->pending.cells;
  for (const Reduction& each : all) cells += cells_for(each.values_.size());
  if (cells <= kCells && scope->serves(*all.front().comm_)) return pass(all, false);
  settle();
  return false;
}

std::optional<std::vector<std::byte>> Deferral::carry(const Communicator& comm,
                                                      std::span<const std::byte> bytes, int root) {
  if (!has_pending()) return std::nullopt;
  struct {
    std::uint64_t size = 0;
    std::array<std::byte, kBroadcastCells * kCellValueBytes - sizeof size> bytes{};
  } message;
  if (comm.rank() == root) {
    message.size = bytes.size();
    if (bytes.size() <= message.bytes.size()) std::ranges::copy(bytes, message.bytes.begin());
  }
  const std::array all{
      Reduction(comm, std::as_writable_bytes(std::span(&message, 1)), MPI_UINT8_T, MPI_BOR)};
  if (!carry(all) || message.size > message.bytes.size()) return std::nullopt;
  const auto arrived = std::span(message.bytes).first(message.size);
  return std::vector(arrived.begin(), arrived.end());
}

bool Deferral::pass(std::span<const Reduction> all, bool is_in_trouble) {
  if (!has_pending()) return false;
  const Communicator& comm = *scope->comm;
  const Pending pending = std::exchange(scope->pending, {});
  std::vector<Reduction> given;
  for (const Deferred& each : pending.all) {
    if (each.reduction) given.push_back(*each.reduction);
  }
  given.insert(given.end(), all.begin(), all.end());

  // The reductions work on copies, since their results are void if any rank is in doubt.
  std::array<std::uint64_t, 3> header{is_in_trouble ? 1U : 0U, pending.digest, ~pending.digest};
  std::array<std::byte, kCells * kCellValueBytes> copies{};
  std::vector parts{comm.start_all_reduce(std::span<std::uint64_t>(header), MPI_MAX)};
  std::span<std::byte> rest = copies;
  for (const Reduction& each : given) {
    std::ranges::copy(each.values_, rest.begin());
    parts.emplace_back(comm, rest.first(each.values_.size()), each.type_, each.op_);
    rest = rest.subspan(cells_for(each.values_.size()) * kCellValueBytes);
  }
  parts.emplace_back(comm, rest, MPI_UINT8_T, MPI_BOR);
  Reduction::together(parts);

  const bool is_agreed = header[0] == 0 && header[1] == ~header[2];
  for (std::size_t i = 0; is_agreed && i < given.size(); ++i)
    std::ranges::copy(parts[i + 1].values_, given[i].values_.begin());
  for (const auto& [check, reduction, then] : pending.all) {
    if (!is_agreed) reduction ? Reduction(*reduction).wait() : check(comm);
    if (then) then();
  }
  return is_agreed;
}

}  // namespace sbx::comm
