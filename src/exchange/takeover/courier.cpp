#include "exchange/takeover/courier.hpp"

#include <algorithm>
#include <utility>

#include "exchange/transport/tags.hpp"
#include "sbx/error.hpp"

namespace sbx::exchange {

Courier::Courier(Context& context, std::unique_ptr<Pipeline> plan)
    : context_(&context),
      plan_(std::move(plan)),
      slots_of_block_(framer().layout().send.size()),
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

void Courier::send(std::size_t block, std::uint64_t stamp, const std::byte* data) {
  framer().checklist().release(block);
  for (const std::size_t slot : slots_of_block_[block]) {
    reap();
    const Chunk& chunk = framer().sent().chunks[slot];
    framer().aim(data, nullptr, stamp);
    Transfer& transfer = flying_.add(framer().pack(slot), slot);
    while (!transfer.all_begun) {
      const auto bytes = transfer.next_fragment(chunk.route);
      transfer.begin(context_->comm.send(bytes, chunk.block.peer, tag_), bytes, chunk.route);
    }
  }
}

void Courier::reap() {
  while (auto sent = flying_.take_finished()) context_->buffers.give(std::move(sent->bytes));
}

void Courier::expect(std::size_t block, std::uint64_t stamp, std::byte* data,
                     std::function<void()> arrived) {
  expected_[block] = {stamp, data, std::move(arrived)};
}

bool Courier::poll() {
  if (!expecting()) return false;
  bool moved = false;
  while (inbox_.accept(context_->comm, context_->buffers)) moved = true;
  while (auto whole = inbox_.take_whole()) early_.push_back(std::move(*whole));
  return std::erase_if(early_, [this](Transfer& frame) { return deliver(frame); }) > 0 || moved;
}

bool Courier::deliver(Transfer& frame) {
  const auto found =
      expected_.find(framer().checklist().received_block(framer().received().chunks[frame.slot]));
  if (found == expected_.end()) return false;
  framer().aim(nullptr, found->second.data, found->second.stamp);
  framer().unpack(frame.slot, frame.bytes);
  context_->buffers.give(std::move(frame.bytes));
  if (framer().checklist().arrived(found->first)) expected_.extract(found).mapped().arrived();
  return true;
}

void Courier::end() {
  if (!early_.empty()) {
    throw Error(Exit::halted,
                "a message that every step had received was sent and not received; to leave MPI's "
                "calls alone, set SBX_COMPRESS=off");
  }
  reap();
  framer().end();
}

}  // namespace sbx::exchange
