#include "exchange/takeover/courier.hpp"

#include <algorithm>
#include <utility>

#include "exchange/transport/tags.hpp"

namespace sbx::exchange {

Courier::Courier(Context& context, std::unique_ptr<Pipeline> plan)
    : context_(&context),
      plan_(std::move(plan)),
      inbox_(framer().received().chunks, framer().value_bytes(), Reach{}) {
  for (std::size_t slot = 0; slot < framer().sent().chunks.size(); ++slot) {
    slots_of_block_[framer().checklist().sent_block(framer().sent().chunks[slot])].push_back(slot);
  }
}

void Courier::begin() {
  framer().begin(nullptr, nullptr);
  tag_ = exchange_tag(framer().lane(), framer().sequence());
  inbox_.begin(tag_);
}

void Courier::swap(std::size_t block, const std::byte* from, std::byte* to) {
  framer().aim(from, to);
  send(block);
  const Waiting waiting(context_->meter);
  const comm::Hook hook([&] { return receive(block); });
  comm::wait_until([&] { return framer().checklist().arrived(block); });
}

void Courier::send(std::size_t block) {
  framer().checklist().release(block);
  for (const std::size_t slot : slots_of_block_[block]) {
    while (auto sent = flying_.take_finished()) context_->buffers.give(std::move(sent->bytes));
    const Chunk& chunk = framer().sent().chunks[slot];
    Transfer& transfer = flying_.add(framer().pack(slot), slot);
    while (!transfer.all_begun) {
      const auto bytes = transfer.next_fragment(chunk.route);
      transfer.begin(context_->comm.send(bytes, chunk.block.peer, tag_), bytes, chunk.route);
    }
  }
}

bool Courier::receive(std::size_t block) {
  bool moved = false;
  while (inbox_.accept(context_->comm, context_->buffers)) moved = true;
  while (auto whole = inbox_.take_whole()) early_.push_back(std::move(*whole));
  const auto deliver = [&](Transfer& frame) {
    const Chunk& chunk = framer().received().chunks[frame.slot];
    if (framer().checklist().received_block(chunk) != block) return false;
    framer().unpack(frame.slot, frame.bytes);
    context_->buffers.give(std::move(frame.bytes));
    return true;
  };
  return std::erase_if(early_, deliver) > 0 || moved;
}

}  // namespace sbx::exchange
