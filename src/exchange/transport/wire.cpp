#include "exchange/transport/wire.hpp"

namespace sbx::exchange {

Wire::Wire(Context& context, const Side& sent, const Side& received, int value_bytes, Reach reach)
    : context_(&context), sent_(&sent), inbox_(received.chunks, value_bytes, reach) {
  if (reach.near) near_ = Outbox(Route::near, sent.on(Route::near), {});
  if (reach.far) far_ = Outbox(Route::far, sent.on(Route::far), received.on(Route::far));
}

void Wire::begin(int tag) {
  far_.begin(tag);
  near_.begin(tag);
  inbox_.begin(tag);
  since_first_.reset();
}

bool Wire::send_one(const Pack& pack, const Ready& ready) {
  return note(send_one(far_, pack, ready)) || send_one(near_, pack, ready);
}

bool Wire::accept_one() { return note(inbox_.accept(context_->comm, context_->buffers)); }

bool Wire::note(bool moved) {
  if (moved && since_first_) busy_s_ = since_first_->seconds();
  return moved;
}

bool Wire::send_one(Outbox& outbox, const Pack& pack, const Ready& ready) {
  auto slot = outbox.wanted(context_->buffers);
  if (slot && ready && !ready(*slot)) slot.reset();
  if (slot) {
    if (!since_first_) since_first_.emplace();
    const Chunk& chunk = sent_->chunks[*slot];
    // Else a rank could get more than one exchange ahead of a peer that sends it nothing.
    const bool confirmed = chunk.index == 0 && !inbox_.hears_from(chunk.block.peer);
    outbox.load(pack(*slot), chunk.block.peer, confirmed);
  }
  return outbox.send(context_->comm, inbox_.intake()) || slot;
}

bool Wire::deliver_one(const std::function<void(std::size_t, std::span<const std::byte>)>& unpack) {
  auto whole = inbox_.take_whole();
  if (!whole) return false;
  unpack(whole->slot, whole->bytes);
  context_->buffers.give(std::move(whole->bytes));
  return true;
}

void Wire::end() {
  if (since_first_) far_.end(busy_s_, context_->latency_s.value_or(0));
}

void Wire::list_awaited(std::vector<int>& peers) const {
  inbox_.list_awaited(peers);
  far_.list_awaited(peers);
  near_.list_awaited(peers);
}

}  // namespace sbx::exchange
