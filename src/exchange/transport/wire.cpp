#include "exchange/transport/wire.hpp"

#include "exchange/transport/tags.hpp"

namespace sbx::exchange {

Wire::Wire(Context& context, Framer& framer, Route route)
    : context_(&context),
      framer_(&framer),
      route_(route),
      outbox_(route, framer.sent().on(route),
              route == Route::far ? framer.received().on(route) : std::vector<Appointment>()),
      inbox_(framer.received().chunks, framer.value_bytes(),
             {.near = route == Route::near, .far = route == Route::far}) {}

void Wire::begin() {
  const int tag = exchange_tag(framer_->lane(), exchanges_++,
                               route_ == Route::far ? Channel::far_wire : Channel::near_wire);
  outbox_.begin(tag);
  inbox_.begin(tag);
  since_first_.reset();
}

bool Wire::forward(Order /*order*/) {
  bool moved = send_one();
  moved |= inbox_.accept(context_->comm, context_->buffers);
  if (moved && since_first_) busy_s_ = since_first_->seconds();
  return (inbox_.crowded() && deliver()) || moved;
}

bool Wire::send_one() {
  auto slot = outbox_.wanted(context_->buffers);
  if (slot && !framer_->ready(*slot)) slot.reset();
  if (slot) {
    if (!since_first_) since_first_.emplace();
    const Chunk& chunk = framer_->sent().chunks[*slot];
    // Else a rank could get more than one exchange ahead of a peer that sends it nothing.
    const bool confirmed = chunk.index == 0 && !inbox_.hears_from(chunk.block.peer);
    outbox_.load(framer_->pack(*slot), chunk.block.peer, confirmed);
  }
  return outbox_.send(context_->comm, inbox_.intake()) || slot;
}

bool Wire::deliver() {
  auto whole = inbox_.take_whole();
  if (!whole) return false;
  framer_->unpack(whole->slot, whole->bytes);
  context_->buffers.give(std::move(whole->bytes));
  return true;
}

void Wire::end() {
  if (since_first_) outbox_.end(busy_s_, context_->latency_s.value_or(0));
}

void Wire::list_awaited(std::vector<int>& peers) const {
  inbox_.list_awaited(peers);
  outbox_.list_awaited(peers);
}

}  // namespace sbx::exchange
