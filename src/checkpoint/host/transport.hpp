#pragma once

#include <deque>
#include <functional>
#include <limits>
#include <list>
#include <map>

#include "checkpoint/protocol/world.hpp"
#include "comm/communicator.hpp"

namespace sbx::checkpoint {

/// Carries messages of any size over MPI, in packets that are too small to hold an exchange up.
/// Bulk packets leave only as fast as `allow` says.
class Transport {
 public:
  /// Under Open MPI's eager limit for TCP, so a packet needs no round trip; 1.3 ms at 25 MB/s.
  static constexpr std::int64_t kPacketBytes = 32 << 10;
  static constexpr int kTag = 0;
  static constexpr std::int64_t kUnlimited = std::numeric_limits<std::int64_t>::max();

  using Receiver = std::function<void(int sender, std::span<const std::byte> message)>;

  explicit Transport(const comm::Communicator& comm);
  Transport(const Transport&) = delete;
  Transport& operator=(const Transport&) = delete;
  ~Transport();

  void send(int rank, Buffer message, Traffic traffic);
  /// Bulk bytes that may leave from now on. It replaces what was left, so no burst builds up.
  void allow(std::int64_t bytes);
  /// Returns whether anything moved.
  bool poll(const Receiver& receiver);

 private:
  struct Outgoing {
    int rank = 0;
    Buffer message;
    std::size_t sent = 0;
  };
  struct Packet {
    Buffer bytes;
    comm::Request request;
  };

  /// Returns the bytes sent.
  std::int64_t send_packet(Outgoing& outgoing, Traffic traffic);
  bool send_bulk();

  const comm::Communicator* comm_;
  std::deque<Outgoing> bulk_;
  std::int64_t allowance_ = kUnlimited;
  std::list<Packet> in_flight_;
  Packet incoming_;
  std::map<std::pair<int, Traffic>, Buffer> partial_;
};

}  // namespace sbx::checkpoint
