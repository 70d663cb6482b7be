#include "checkpoint/host/transport.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/checksum.hpp"
#include "comm/abandon.hpp"
#include "sbx/error.hpp"

namespace sbx::checkpoint {
namespace {

constexpr std::size_t kMostInFlight = 32;

/// The flags in a packet's last byte.
constexpr std::byte kTraffic{3};
constexpr std::byte kEndsMessage{4};

/// Takes off the checksum that ends a control message. Bulk ones carry pieces, which have their own
/// and can be fetched from another holder.
void check_control(Buffer& message, int sender) {
  base::ByteReader in(message, "checkpoint message");
  const auto body = in.get_bytes(message.size() - std::min(message.size(), sizeof(std::uint64_t)));
  if (in.get<std::uint64_t>() != base::checksum(body)) {
    throw Error(
        Exit::halted,
        fmt::format("a checkpoint message from rank {} was damaged; check the network", sender));
  }
  message.resize(body.size());
}

}  // namespace

Transport::Transport(const comm::Communicator& comm) : comm_(&comm) {
  incoming_.bytes.resize(kPacketBytes + 1);
  incoming_.request = comm.receive(incoming_.bytes, MPI_ANY_SOURCE, kTag);
}

Transport::~Transport() {
  for (Packet& packet : in_flight_) comm::abandon(std::move(packet.bytes));
  if (!incoming_.request.cancel()) comm::abandon(std::move(incoming_.bytes));
}

std::int64_t Transport::send_packet(Outgoing& outgoing, Traffic traffic) {
  const auto rest = std::span(outgoing.message).subspan(outgoing.sent);
  const auto count = std::min(std::ssize(rest), kPacketBytes);
  outgoing.sent += count;

  Packet& packet = in_flight_.emplace_back();
  packet.bytes.reserve(count + 1);
  packet.bytes.assign(rest.begin(), rest.begin() + count);
  packet.bytes.push_back(static_cast<std::byte>(traffic) |
                         (count == std::ssize(rest) ? kEndsMessage : std::byte{}));
  packet.request = comm_->send(packet.bytes, outgoing.rank, kTag);
  return count;
}

void Transport::send(int rank, Buffer message, Traffic traffic) {
  Outgoing outgoing{rank, std::move(message)};
  if (traffic == Traffic::bulk) return bulk_.push_back(std::move(outgoing));
  if (traffic == Traffic::control)
    base::ByteWriter(outgoing.message).put(base::checksum(outgoing.message));
  while (outgoing.sent < outgoing.message.size()) send_packet(outgoing, traffic);
}

void Transport::allow(std::int64_t bytes) {
  allowance_ = bytes;
  send_bulk();
}

bool Transport::send_bulk() {
  bool moved = false;
  while (!bulk_.empty() && allowance_ > 0 && in_flight_.size() < kMostInFlight) {
    allowance_ -= send_packet(bulk_.front(), Traffic::bulk);
    if (bulk_.front().sent == bulk_.front().message.size()) bulk_.pop_front();
    moved = true;
  }
  return moved;
}

bool Transport::poll(const Receiver& receiver) {
  bool moved = false;
  for (; incoming_.request.test(); moved = true) {
    const int sender = incoming_.request.source();
    const auto packet = std::span(incoming_.bytes).first(incoming_.request.received_bytes());
    const std::byte flags = packet.back();
    const std::pair key(sender, static_cast<Traffic>(flags & kTraffic));
    Buffer& message = partial_[key];
    message.insert(message.end(), packet.begin(), packet.end() - 1);
    incoming_.request = comm_->receive(incoming_.bytes, MPI_ANY_SOURCE, kTag);
    if ((flags & kEndsMessage) != kEndsMessage) continue;
    Buffer whole = std::move(partial_.extract(key).mapped());
    if (key.second == Traffic::control) check_control(whole, sender);
    receiver(sender, whole);
  }
  while (!in_flight_.empty() && in_flight_.front().request.test()) in_flight_.pop_front();
  return send_bulk() || moved;
}

}  // namespace sbx::checkpoint
