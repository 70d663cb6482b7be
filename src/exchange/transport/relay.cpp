#include "exchange/transport/relay.hpp"

#include <algorithm>
#include <utility>

#include "exchange/transport/tags.hpp"
#include "sbx/error.hpp"

namespace sbx::exchange {
namespace {

/// A parcel is never cut.
Side side_of(const std::vector<Block>& parcels, Turns turns, const Placement& placement) {
  return {std::move(turns), as_chunks(parcels, placement)};
}

[[noreturn]] void misdelivered() {
  throw Error(Exit::halted, "a parcel of blocks does not hold the blocks that the plan has");
}

/// A poll that finds nothing may give the core away, so each job is done for as long as it lasts.
template <class Job>
bool repeat(const Job& job) {
  bool moved = false;
  while (job()) moved = true;
  return moved;
}

}  // namespace

Relay::Hop::Hop(Context& context, const Layout& layout)
    : sent(side_of(layout.send, sending_turns(layout.send, context.placement), context.placement)),
      received(side_of(layout.receive, swap_turns(context.comm, sent.turns, layout.receive),
                       context.placement)),
      wire(context, sent, received, 1, Reach{}) {}

Relay::Relay(Context& context, Framer& framer, RelayRoutes routes)
    : context_(&context),
      framer_(&framer),
      routes_(std::move(routes)),
      home_(context, routes_.home),
      across_(context, routes_.across) {}

void Relay::divide_into_rounds() {
  const auto& chunks = framer_->sent().chunks;
  const Turns turns = sending_turns(framer_->layout().send, context_->placement);
  const auto peers = std::ranges::count_if(
      chunks, [](const Chunk& chunk) { return chunk.route == Route::far && chunk.index == 0; });
  slots_of_round_.resize(routes_.rounds);
  for (std::size_t slot = 0; slot < chunks.size(); ++slot) {
    if (chunks[slot].route != Route::far) continue;
    slots_of_round_[turns.at(chunks[slot].block.peer) * routes_.rounds / peers].push_back(slot);
  }
}

void Relay::begin() {
  // Not before the first exchange, since pairing changes the chunks.
  if (slots_of_round_.empty()) divide_into_rounds();
  awaited_.clear();
  for (const Chunk& chunk : framer_->received().chunks) {
    awaited_.push_back(chunk.route == Route::far);
  }
  rounds_packed_ = 0;
  parcels_arrived_ = 0;
  home_.wire.begin(exchange_tag(framer_->lane(), framer_->sequence(), 1));
  across_.wire.begin(exchange_tag(framer_->lane(), framer_->sequence(), 2));
}

bool Relay::forward() {
  if (!routes_.is_captain) {
    return home_.wire.send_one([this](std::size_t) { return pack_own(rounds_packed_++); },
                               [this](std::size_t) { return can_pack_own(); }) ||
           home_.wire.accept_one();
  }
  bool moved = gather();
  moved |= send_across();
  return hand_down() || moved;
}

bool Relay::gather() {
  const bool packing = can_pack_own();
  if (packing) {
    Buffer own = pack_own(rounds_packed_++);
    sort(own);
    context_->buffers.give(std::move(own));
  }
  const bool accepted = repeat([this] { return home_.wire.accept_one(); });
  const auto pass_on = [this](std::size_t, auto parcel) { sort(parcel); };
  return repeat([&] { return home_.wire.deliver_one(pass_on); }) || accepted || packing;
}

bool Relay::send_across() {
  const auto peer_of = [this](std::size_t slot) { return across_.sent.chunks[slot].block.peer; };
  const auto full = [&](std::size_t slot) {
    return parcels_[peer_of(slot)].flows == routes_.flows.at(peer_of(slot));
  };
  const auto close = [&](std::size_t slot) {
    return parcels_[peer_of(slot)].close(context_->buffers);
  };
  return repeat([&] { return across_.wire.send_one(close, full); });
}

bool Relay::hand_down() {
  bool moved = repeat([this] { return across_.wire.accept_one(); });
  const auto pass_on = [this](std::size_t, auto parcel) {
    sort(parcel);
    ++parcels_arrived_;
  };
  moved |= repeat([&] { return across_.wire.deliver_one(pass_on); });

  // A round takes whatever has come, once that is its share of the parcels.
  const auto& down = home_.sent.chunks;
  const auto due = [&](std::size_t slot) {
    return parcels_arrived_ * routes_.rounds >=
           (down[slot].index + 1) * std::ssize(across_.received.chunks);
  };
  const auto close = [&](std::size_t slot) {
    return parcels_[down[slot].block.peer].close(context_->buffers);
  };
  return repeat([&] { return home_.wire.send_one(close, due); }) || moved;
}

void Relay::sort(std::span<const std::byte> parcel) {
  for (const Letter& letter : open_parcel(parcel)) {
    const auto next = routes_.next.find(letter.receiver);
    if (next == routes_.next.end()) misdelivered();
    parcels_[next->second].add(letter, context_->buffers);
  }
}

void Relay::Parcel::add(const Letter& letter, BufferPool& pool) {
  if (letters.capacity() == 0) letters = pool.take(0, last_bytes);
  add_to_parcel(letters, letter);
  // All the letters between two ranks travel together.
  if (letter.chunk == 0) ++flows;
}

Buffer Relay::Parcel::close(BufferPool& pool) {
  flows = 0;
  last_bytes = letters.size();
  return letters.empty() ? pool.take(0) : std::exchange(letters, {});
}

bool Relay::can_pack_own() const {
  const auto ready = [this](std::size_t slot) { return framer_->ready(slot); };
  return rounds_packed_ < slots_of_round_.size() &&
         std::ranges::all_of(slots_of_round_[rounds_packed_], ready);
}

Buffer Relay::pack_own(std::size_t round) {
  const int rank = context_->comm.rank();
  const auto& chunks = framer_->sent().chunks;
  for (const std::size_t slot : slots_of_round_[round]) {
    Buffer frame = framer_->pack(slot);
    packing_.add({.sender = static_cast<std::uint64_t>(rank),
                  .receiver = static_cast<std::uint64_t>(chunks[slot].block.peer),
                  .chunk = static_cast<std::uint64_t>(chunks[slot].index),
                  .frame = frame},
                 context_->buffers);
    context_->buffers.give(std::move(frame));
  }
  return packing_.close(context_->buffers);
}

bool Relay::deliver() {
  if (!routes_.is_captain) {
    return home_.wire.deliver_one([this](std::size_t, auto parcel) { unpack_own(parcel); });
  }
  Parcel& own = parcels_[context_->comm.rank()];
  if (own.letters.empty()) return false;
  Buffer letters = own.close(context_->buffers);
  unpack_own(letters);
  context_->buffers.give(std::move(letters));
  return true;
}

void Relay::unpack_own(std::span<const std::byte> parcel) {
  const auto& chunks = framer_->received().chunks;
  const auto address = [](const Chunk& chunk) {
    return std::pair<std::uint64_t, std::uint64_t>(chunk.block.peer, chunk.index);
  };
  for (const Letter& letter : open_parcel(parcel)) {
    // Each frame proves that it is in its place.
    const auto slot = static_cast<std::size_t>(
        std::ranges::lower_bound(chunks, std::pair(letter.sender, letter.chunk), {}, address) -
        chunks.begin());
    if (slot == chunks.size() || !awaited_[slot]) misdelivered();
    awaited_[slot] = false;
    framer_->unpack(slot, letter.frame);
  }
}

void Relay::end() {
  if (std::ranges::find(awaited_, true) != awaited_.end()) misdelivered();
  home_.wire.end();
  across_.wire.end();
}

bool Relay::done() const {
  const auto own = parcels_.find(context_->comm.rank());
  return home_.wire.done() && across_.wire.done() &&
         (own == parcels_.end() || own->second.letters.empty());
}

void Relay::list_awaited(std::vector<int>& peers) const {
  home_.wire.list_awaited(peers);
  across_.wire.list_awaited(peers);
}

}  // namespace sbx::exchange
