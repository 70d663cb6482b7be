#include "exchange/transport/relay.hpp"

#include <algorithm>
#include <utility>

#include "exchange/transport/tags.hpp"
#include "sbx/error.hpp"

namespace sbx::exchange {
namespace {

/// A parcel for another machine is worth a message at this size.
constexpr std::int64_t kParcelBytes = 24 << 10;
/// A rank packs about this many values before it looks for parcels to pass on.
constexpr std::int64_t kBatchValues = kMostChunkValues;

[[noreturn]] void misdelivered() {
  throw Error(Exit::halted, "a parcel of blocks does not hold the blocks that the plan has");
}

}  // namespace

Relay::Relay(Context& context, Framer& framer, RelayRoutes routes)
    : context_(&context), framer_(&framer), routes_(std::move(routes)) {}

void Relay::begin() {
  // Not before the first exchange, since pairing changes the chunks.
  if (exchanges_ == 0) {
    for (const Appointment& one : framer_->sent().on(Route::far)) timetable_.push_back(one.slot);
  }
  tag_ = exchange_tag(framer_->lane(), exchanges_++, Channel::relay);
  unpacked_.assign(timetable_.begin(), timetable_.end());
  for (const std::size_t slot : timetable_) ++chunks_left_[framer_->sent().chunks[slot].block.peer];
  flows_due_ = routes_.flows_in;
  for (const auto& [peer, flows] : routes_.flows_out) {
    outlets_[peer] = {.letters = {}, .flows_due = flows, .confirm = !flows_due_.contains(peer)};
  }
  awaited_.clear();
  for (const Chunk& chunk : framer_->received().chunks) {
    awaited_.push_back(chunk.route == Route::far);
  }
}

bool Relay::forward(Order order) {
  bool moved = pack_some(order);
  while (accept()) moved = true;
  moved |= sort_arrivals();
  if (!moved) return reclaim_sent();
  for (const int member : context_->teams.of(context_->comm.rank())) {
    if (const auto outlet = outlets_.find(member); outlet != outlets_.end()) {
      send(member, outlet->second);
    }
  }
  return true;
}

bool Relay::pack_some(Order order) {
  std::int64_t values = 0;
  for (auto next = unpacked_.begin(); next != unpacked_.end() && values < kBatchValues;) {
    if (framer_->ready(*next)) {
      values += framer_->sent().chunks[*next].values();
      pack(*next);
      next = unpacked_.erase(next);
    } else if (order == Order::any) {
      ++next;
    } else {
      break;
    }
  }
  return values > 0;
}

void Relay::pack(std::size_t slot) {
  const Chunk& chunk = framer_->sent().chunks[slot];
  Buffer frame = framer_->pack(slot);
  post({.sender = static_cast<std::uint64_t>(context_->comm.rank()),
        .receiver = static_cast<std::uint64_t>(chunk.block.peer),
        .chunk = static_cast<std::uint64_t>(chunk.index),
        .last = --chunks_left_[chunk.block.peer] == 0,
        .frame = frame});
  context_->buffers.give(std::move(frame));
}

bool Relay::accept() {
  const auto envelope = flows_due_.empty() ? std::nullopt : prober_.probe(context_->comm, tag_);
  if (!envelope) return false;
  if (envelope->bytes < 0) misdelivered();
  Transfer& parcel =
      arriving_.emplace_back(context_->buffers.take(envelope->bytes), envelope->source);
  parcel.fragments.push_back(context_->comm.receive(parcel.bytes, envelope->source, tag_));
  return true;
}

bool Relay::sort_arrivals() {
  // A flow's last letter must stay its last, so no parcel passes another from the same source.
  std::vector<std::size_t> unfinished;
  const std::size_t before = arriving_.size();
  for (auto parcel = arriving_.begin(); parcel != arriving_.end();) {
    if (std::ranges::count(unfinished, parcel->slot) > 0 || !parcel->fragments.front().test()) {
      unfinished.push_back(parcel++->slot);
      continue;
    }
    parcel->fragments.clear();
    sort(static_cast<int>(parcel->slot), parcel->bytes);
    context_->buffers.give(std::move(parcel->bytes));
    parcel = arriving_.erase(parcel);
  }
  return arriving_.size() < before;
}

void Relay::sort(int source, std::span<const std::byte> parcel) {
  Buffer own;
  for (const Letter& letter : open_parcel(parcel)) {
    const auto due = flows_due_.find(source);
    if (due == flows_due_.end() || std::cmp_greater_equal(letter.receiver, context_->comm.size())) {
      misdelivered();
    }
    if (letter.last && --due->second == 0) flows_due_.erase(due);
    std::cmp_equal(letter.receiver, context_->comm.rank()) ? add(own, letter) : post(letter);
  }
  if (!own.empty()) own_.push_back(std::move(own));
}

void Relay::post(const Letter& letter) {
  const int rank = context_->comm.rank();
  const int next = context_->teams.next(rank, static_cast<int>(letter.receiver));
  const auto found = outlets_.find(next);
  if (found == outlets_.end() || found->second.flows_due == 0) misdelivered();
  Outlet& outlet = found->second;
  const bool far = !context_->teams.together(rank, next);
  if (far && std::ssize(outlet.letters) + std::ssize(letter.frame) > fragment_bytes(Route::far)) {
    send(next, outlet);
  }
  add(outlet.letters, letter);
  if (letter.last) --outlet.flows_due;
  if (far && (outlet.flows_due == 0 || std::ssize(outlet.letters) >= kParcelBytes)) {
    send(next, outlet);
  }
}

void Relay::add(Buffer& parcel, const Letter& letter) {
  if (parcel.capacity() == 0) parcel = context_->buffers.take(0, 2 * letter.frame.size());
  add_to_parcel(parcel, letter);
}

void Relay::send(int peer, Outlet& outlet) {
  if (outlet.letters.empty()) return;
  const comm::Communicator& comm = context_->comm;
  Transfer& parcel = flying_.add(std::exchange(outlet.letters, {}), 0);
  parcel.fragments.push_back(std::exchange(outlet.confirm, false)
                                 ? comm.send_synchronous(parcel.bytes, peer, tag_)
                                 : comm.send(parcel.bytes, peer, tag_));
  parcel.all_begun = true;
}

bool Relay::reclaim_sent() {
  const std::size_t before = flying_.size();
  while (auto sent = flying_.take_finished()) context_->buffers.give(std::move(sent->bytes));
  return flying_.size() < before;
}

bool Relay::deliver() {
  if (own_.empty()) return false;
  Buffer parcel = std::move(own_.front());
  own_.pop_front();
  for (const Letter& letter : open_parcel(parcel)) unpack(letter);
  context_->buffers.give(std::move(parcel));
  return true;
}

void Relay::unpack(const Letter& letter) {
  const auto& chunks = framer_->received().chunks;
  const auto address = [](const Chunk& chunk) {
    return std::pair<std::uint64_t, std::uint64_t>(chunk.block.peer, chunk.index);
  };
  // Each frame proves that it is in its place.
  const auto slot = static_cast<std::size_t>(
      std::ranges::lower_bound(chunks, std::pair(letter.sender, letter.chunk), {}, address) -
      chunks.begin());
  if (slot == chunks.size() || !awaited_[slot]) misdelivered();
  awaited_[slot] = false;
  framer_->unpack(slot, letter.frame);
}

void Relay::end() {
  if (std::ranges::find(awaited_, true) != awaited_.end()) misdelivered();
}

bool Relay::done() const {
  return unpacked_.empty() && flows_due_.empty() && own_.empty() && flying_.size() == 0;
}

void Relay::list_awaited(std::vector<int>& peers) const {
  for (const auto& [peer, flows] : flows_due_) peers.push_back(peer);
  flying_.list_peers(peers);
}

}  // namespace sbx::exchange
