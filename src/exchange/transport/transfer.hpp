// Buffers, and the MPI operations that are using them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/stopwatch.hpp"
#include "comm/communicator.hpp"
#include "exchange/layout/chunks.hpp"

namespace sbx::exchange {

using Buffer = std::vector<std::byte>;

/// A rank tries to hold no more than this each way, so that its buffers stay in the L2 cache.
constexpr std::int64_t kCachedBytes = 384 << 10;

/// Reuses the fitting buffer that came back last, which may still be in the cache.
class BufferPool {
 public:
  /// A buffer of `bytes` that can grow to `most_bytes` without moving. Its contents are left over.
  Buffer take(std::size_t bytes, std::size_t most_bytes = 0);
  void give(Buffer buffer) { free_.push_back(std::move(buffer)); }

 private:
  std::vector<Buffer> free_;
};

/// A message goes in fragments of this size, then a shorter one, which may be empty. Between
/// machines they stay under Open MPI's eager limit of 64 KiB, as a handshake would queue behind the
/// data.
constexpr std::int64_t fragment_bytes(Route route) {
  return route == Route::far ? 48 << 10 : 1 << 30;
}

/// One chunk's message, on its way out or in.
struct Transfer {
  Transfer(Buffer buffer, std::size_t position) : bytes(std::move(buffer)), slot(position) {}
  Transfer(Transfer&&) noexcept = default;
  Transfer& operator=(Transfer&&) noexcept = default;
  ~Transfer();

  // For a message on its way out.
  [[nodiscard]] std::span<const std::byte> next_fragment(Route route) const;
  void begin(comm::Request send, std::span<const std::byte> fragment, Route route);

  Buffer bytes;
  std::size_t slot;  ///< The chunk's position among those sent, or among those received.
  std::vector<comm::Request> fragments;  ///< Those in flight.
  std::int64_t bytes_begun = 0;
  bool all_begun = false;
};

class Transfers {
 public:
  Transfer& add(Buffer buffer, std::size_t slot) {
    return all_.emplace_back(std::move(buffer), slot);
  }
  /// Null if there is none.
  Transfer* find(std::size_t slot);
  /// Polls MPI, and takes out one that is complete.
  std::optional<Transfer> take_finished();

  [[nodiscard]] std::size_t size() const { return all_.size(); }
  void list_peers(std::vector<int>& peers) const;

 private:
  std::vector<Transfer> all_;
  std::vector<comm::Request*> requests_;  ///< Scratch.
};

/// Looks for a message from any rank.
class Prober {
 public:
  std::optional<comm::Envelope> probe(const comm::Communicator& comm, int tag);

 private:
  std::optional<base::Stopwatch> found_nothing_;
};

}  // namespace sbx::exchange
