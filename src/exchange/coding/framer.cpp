#include "exchange/coding/framer.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/assert.hpp"
#include "exchange/stopwatch.hpp"
#include "sbx/error.hpp"

namespace sbx::exchange {
namespace {

using codec::Effort;

/// Stands for a use's index outside a step. Exact exchanges keep no history, so all share its
/// coders.
constexpr std::size_t kNoUse = std::numeric_limits<std::size_t>::max();

}  // namespace

Framer::Framer(Context& context, Account& account, Blueprint blueprint, bool relayed)
    : context_(&context), account_(&account), blueprint_(std::move(blueprint)) {
  if (relayed) {
    sent_.turns = scattered_turns(layout().send, context.comm.rank());
    received_.turns = scattered_turns(layout().receive, context.comm.rank());
  } else {
    sent_.turns = sending_turns(layout().send, context.placement);
    received_.turns = swap_turns(context.comm, sent_.turns, layout().receive);
  }
  cut_chunks(blueprint_.whole_axis);
  Holdings& holdings = account.holdings;
  for (const Chunk& chunk : sent_.chunks) {
    holdings.array_bytes += chunk.values() * value_bytes();
    if (chunk.route == Route::far) account.raw_far_bytes += chunk.values() * value_bytes();
    if (!context.codes(chunk.route)) continue;
    coded_values_sent_ += chunk.values();
    holdings.scratch_bytes = std::max(holdings.scratch_bytes, chunk.values() * value_bytes());
  }
  for (const Side* side : {&sent_, &received_}) {
    for (const Chunk& chunk : side->chunks) {
      if (!context.codes(chunk.route)) continue;
      auto& values = holdings.coded_values;
      (chunk.route == Route::far ? values.far : values.near) += static_cast<double>(chunk.values());
    }
  }
}

Framer::~Framer() { account_->holdings = {}; }

void Framer::cut_chunks(int whole_axis) {
  const auto chunks_of = [&](const std::vector<Block>& blocks) {
    return blueprint_.whole_blocks ? as_chunks(blocks, context_->placement)
                                   : cut(blocks, whole_axis, context_->placement);
  };
  sent_.chunks = chunks_of(layout().send);
  received_.chunks = chunks_of(layout().receive);
}

bool Framer::pair(Framer& out, Framer& back, const LineOperator& between) {
  const auto stacks = find_stacks(out.layout().receive, between);
  const int unchecked = out.context_->comm.all_reduce(stacks ? 0 : 1, MPI_SUM);
  if (!stacks || unchecked > 0) return false;
  out.check_ = back.check_ = std::make_shared<OperatorCheck>(between, *stacks);
  back.returns_ = true;
  back.outward_turns_ = out.received_.turns;
  for (Framer* leg : {&out, &back}) leg->cut_chunks(between.axis);
  return true;
}

void Framer::take_census() {
  const Coders& coders = *account_->holdings.coders;
  uncharged_.resize(coders.groups());
  // Each group's values, and then all.
  std::vector<double> counts(coders.groups() + 1);
  for (std::size_t slot = 0; slot < sent_.chunks.size(); ++slot) {
    counts.back() += static_cast<double>(sent_.chunks[slot].values());
    if (!context_->allows_loss() || !context_->codes(sent_.chunks[slot].route)) continue;
    coders.count(piece_of(sent_, slot, 0).site, std::span(counts).first(coders.groups()));
  }
  context_->comm.start_all_reduce(std::span(counts), MPI_SUM).wait();
  const double values = counts.back();
  counts.pop_back();
  for (double& count : counts) count /= std::max(values, 1.0);
  account_->census = {values, value_bytes(), std::move(counts), returns_};
}

void Framer::begin(const std::byte* from, std::byte* to) {
  from_ = from;
  to_ = to;
  sent_tally_ = {};
  delivered_tally_ = {};
  const Agreed& agreed = blueprint_.agreed;
  released_.assign(agreed.send.given, false);
  unreleased_ = agreed.send.given;
  chunks_due_.assign(agreed.receive.given, 0);
  for (const Chunk& chunk : received_.chunks) ++chunks_due_[agreed.receive.of[chunk.source]];
  take_up_use();
  count_traffic(account_->raw_far_bytes, 0);

  const Options& options = context_->options;
  const double break_even_s =
      context_->setting.link_s_per_byte * static_cast<double>(coded_values_sent_ * value_bytes());
  const auto kind = options.time_budget_s ? TimeBudget::Kind::stated : TimeBudget::Kind::break_even;
  time_budget_.begin(options.time_budget_s.value_or(break_even_s), kind, coded_values_sent_);
}

void Framer::take_up_use() {
  Account& user = account_->stands_in_for != nullptr ? *account_->stands_in_for : *account_;
  use_index_ = user.scripted ? 0 : kNoUse;
  if (context_->in_step && !user.scripted) {
    use_index_ = user.starts++;
    context_->uses.push_back({user.number, use_index_});
  }
  const auto found = account_->uses.find(use_index_);
  use_ = found != account_->uses.end() && context_->allows_loss() ? &found->second : nullptr;

  lossy_ = use_ != nullptr && !use_->noise.empty();
  coarse_ = !lossy_ && context_->coarse_share > 0 && context_->compresses();
  coders_index_ = lossy_ ? use_index_ : kNoUse;
  effort_ = context_->setting.effort;
  if (effort_ && !lossy_) effort_ = Effort::lossless;
  order_ = {.noise = {}, .white = context_->white_noise, .strict = context_->strict_noise};
  order_.max_error = context_->options.block_bound.value_or(order_.max_error);
  if (lossy_) order_.noise = use_->noise;
}

void Framer::release(std::size_t sent_block) {
  SBX_ASSERT(sent_block < released_.size() && !released_[sent_block]);
  released_[sent_block] = true;
  if (--unreleased_ == 0) check_return();
}

void Framer::release_all() {
  released_.assign(released_.size(), true);
  unreleased_ = 0;
  check_return();
}

void Framer::check_return() {
  if (returns_) check_->returning(sequence_, {from_, layout().send, value_bytes()}, number());
}

void Framer::aim(const std::byte* from, std::byte* to, std::uint64_t stamp) {
  from_ = from;
  to_ = to;
  stamp_ = stamp;
}

std::size_t Framer::sent_block(std::size_t slot) const {
  return blueprint_.agreed.send.of[sent_.chunks[slot].source];
}

std::size_t Framer::received_block(std::size_t slot) const {
  return blueprint_.agreed.receive.of[received_.chunks[slot].source];
}

bool Framer::ready(std::size_t slot) const { return released_[sent_block(slot)]; }

bool Framer::arrived(std::size_t received_block) const {
  SBX_ASSERT(received_block < chunks_due_.size());
  return chunks_due_[received_block] == 0;
}

void Framer::note_arrival(const Chunk& chunk) {
  const std::int64_t due = --chunks_due_[blueprint_.agreed.receive.of[chunk.source]];
  SBX_ASSERT(due >= 0);
}

Identity Framer::identity_of(const Side& side, std::size_t slot) const {
  const Chunk& chunk = side.chunks[slot];
  Identity identity{.incarnation = context_->incarnation,
                    .plan = number(),
                    .sequence = sequence_,
                    .sender = context_->comm.rank(),
                    .receiver = chunk.block.peer,
                    .chunk = chunk.index,
                    .use = coders_index_ ^ (stamp_ << 32U)};
  if (&side == &received_) std::swap(identity.sender, identity.receiver);
  return identity;
}

Piece Framer::piece_of(const Side& side, std::size_t slot, std::size_t use) const {
  // The seed leaves the incarnation out, so that two runs give identical bits.
  Identity lasting = identity_of(side, slot);
  lasting.incarnation = 0;
  lasting.sequence = context_->first_step;
  lasting.use = use;
  const Block& block = side.chunks[slot].block;
  const codec::Site site{.box = {block.origin, block.extent},
                         .grid = blueprint_.agreed.grid,
                         .sender = static_cast<int>(lasting.sender),
                         .receiver = static_cast<int>(lasting.receiver),
                         .chunk = lasting.chunk,
                         .use = use,
                         .seed = lasting.digest()};
  return {slot, block, site, context_->steps_ended};
}

std::int64_t Framer::place_of(const Chunk& chunk) const {
  return chunk.index + (returns_ ? outward_turns_ : sent_.turns).at(chunk.block.peer);
}

std::int64_t Framer::memory_bytes(const Chunk& chunk) const {
  const double rate = context_->memory.of(chunk.route);
  return static_cast<std::int64_t>((paired() ? rate_for_pair(rate, place_of(chunk)) : rate) *
                                   static_cast<double>(chunk.values()));
}

bool Framer::coarsen(const Chunk& chunk) {
  const double squares = sum_of_squares(from_, chunk.block, value_bytes());
  const double rms =
      context_->coarse_share * std::sqrt(squares / static_cast<double>(chunk.values()));
  coarse_noise_.assign(std::isnormal(rms) ? uncharged_.size() : 0, {rms});
  order_.noise = coarse_noise_;
  return !coarse_noise_.empty();
}

std::optional<double> Framer::encode(std::size_t slot, std::byte* delivered) {
  const Chunk& chunk = sent_.chunks[slot];
  if (!context_->codes(chunk.route)) return std::nullopt;
  auto effort = coarse_ && coarsen(chunk) ? Effort::quick : effort_;
  effort = time_budget_.afford(effort);

  const Stopwatch watch;
  std::optional<double> bound_rms;
  if (effort) {
    order_.effort = *effort;
    order_.memory_bytes = memory_bytes(chunk);
    context_->scratch.clear();
    auto& errors = lossy_ ? use_->squared_errors : uncharged_;
    bound_rms = account_->holdings.coders->encode(piece_of(sent_, slot, coders_index_), from_,
                                                  order_, errors, context_->scratch, delivered);
    SBX_ASSERT(!bound_rms || std::ssize(context_->scratch) <= 1 + chunk.values() * value_bytes());
    SBX_ASSERT(effort != Effort::lossless || bound_rms.value_or(0) == 0);
  }
  time_budget_.record(effort, chunk.values(), watch.seconds());
  return bound_rms;
}

Buffer Framer::pack(std::size_t slot) {
  SBX_ASSERT(ready(slot));
  const Chunk& chunk = sent_.chunks[slot];
  const std::size_t raw_bytes = chunk.values() * value_bytes();
  const bool wants_copy = account_->holdings.coders->watched() && (lossy_ || coarse_);
  Buffer lossy = wants_copy ? context_->buffers.take(raw_bytes) : Buffer();
  Buffer message;
  {
    const Working working(context_->meter, chunk.route);
    const auto bound_rms = encode(slot, wants_copy ? lossy.data() : nullptr);
    message =
        context_->buffers.take(kHeaderBytes + (bound_rms ? context_->scratch.size() : raw_bytes));
    std::byte* payload = message.data() + kHeaderBytes;
    if (bound_rms) {
      std::ranges::copy(context_->scratch, payload);
    } else {
      copy_block(from_, chunk.block, payload, dense(chunk.block), value_bytes());
      lossy.clear();
    }
    record(sent_, slot, seal(message, identity_of(sent_, slot), bound_rms), from_, chunk.block);
    if (chunk.route == Route::far) count_traffic(0, std::ssize(message));
  }
  show_sent(slot, lossy);
  return message;
}

const std::byte* Framer::lend(std::size_t slot) {
  const Block& block = sent_.chunks[slot].block;
  record(sent_, slot, from_, block);
  Buffer exact;
  show_sent(slot, exact);
  return from_ + block.offset * value_bytes();
}

bool Framer::gets_test_noise(const Chunk& chunk) const {
  return use_ != nullptr && !use_->test_rms.empty() && context_->codes(chunk.route);
}

void Framer::show_sent(std::size_t slot, Buffer& lossy) {
  Coders& coders = *account_->holdings.coders;
  if (!coders.watched()) return;
  const Working working(context_->meter, Route::self);
  const Chunk& chunk = sent_.chunks[slot];
  const bool tested = gets_test_noise(chunk);
  if (tested && lossy.empty()) {
    lossy.resize(chunk.values() * value_bytes());
    copy_block(from_, chunk.block, lossy.data(), dense(chunk.block), value_bytes());
  }
  Piece piece = piece_of(sent_, slot, use_index_);
  if (!lossy.empty()) piece.block = dense(chunk.block);
  if (tested) coders.add_noise(piece, use_->test_rms, lossy.data());
  coders.on_sent(piece, lossy.empty() ? from_ : lossy.data());
  if (lossy.capacity() > 0) context_->buffers.give(std::move(lossy));
}

void Framer::count_traffic(std::int64_t bytes_raw, std::int64_t bytes_sent) {
  context_->traffic.bytes_raw += bytes_raw;
  context_->traffic.bytes_sent += bytes_sent;
  context_->meter.step.bytes_raw += static_cast<double>(bytes_raw);
  context_->meter.step.bytes_sent += static_cast<double>(bytes_sent);
}

void Framer::count_bypass() { count_traffic(account_->raw_far_bytes, account_->raw_far_bytes); }

void Framer::unpack(std::size_t slot, std::span<const std::byte> message) {
  const Chunk& chunk = received_.chunks[slot];
  const Working working(context_->meter, chunk.route);
  const Identity identity = identity_of(received_, slot);
  const Frame frame = open(message, identity);
  const std::size_t raw_bytes = chunk.values() * value_bytes();
  Buffer staged = adds() ? context_->buffers.take(raw_bytes) : Buffer();
  std::byte* array = adds() ? staged.data() : to_;
  Piece piece = piece_of(received_, slot, coders_index_);
  if (adds()) piece.block = dense(chunk.block);
  if (frame.coded) {
    try {
      account_->holdings.coders->decode(piece, frame.payload, array);
    } catch (const Error& error) {
      reject(identity, error.what());
    }
  } else {
    if (frame.payload.size() != raw_bytes) reject(identity, "it has the wrong number of values");
    copy_block(frame.payload.data(), dense(chunk.block), array, piece.block, value_bytes());
  }
  record(received_, slot, frame, array, piece.block);
  deliver(slot, array, piece.block);
  if (adds()) context_->buffers.give(std::move(staged));
}

std::byte* Framer::place(std::size_t slot) const {
  return to_ + received_.chunks[slot].block.offset * value_bytes();
}

void Framer::take_in(std::size_t slot, Buffer& staged) {
  const Chunk& chunk = received_.chunks[slot];
  const Working working(context_->meter, chunk.route);
  std::byte* array = adds() ? staged.data() : to_;
  const Block block = adds() ? dense(chunk.block) : chunk.block;
  record(received_, slot, array, block);
  deliver(slot, array, block);
}

void Framer::deliver(std::size_t slot, std::byte* array, const Block& block) {
  const Chunk& chunk = received_.chunks[slot];
  if (gets_test_noise(chunk)) {
    Piece piece = piece_of(received_, slot, use_index_);
    piece.block = block;
    account_->holdings.coders->add_noise(piece, use_->test_rms, array);
  }
  if (adds()) add_block(array, block, to_, chunk.block, value_bytes());
  note_arrival(chunk);
}

void Framer::keep(std::size_t slot) {
  Buffer exact;
  show_sent(slot, exact);
  const Chunk& chunk = sent_.chunks[slot];
  const Working working(context_->meter, chunk.route);
  const auto first = std::ranges::lower_bound(received_.chunks, chunk.block.peer, {},
                                              [](const Chunk& c) { return c.block.peer; });
  const Chunk& target = first[chunk.index];
  (adds() ? add_block : copy_block)(from_, chunk.block, to_, target.block, value_bytes());
  note_arrival(target);
}

void Framer::record(const Side& side, std::size_t slot, const Frame& frame, const std::byte* array,
                    const Block& block) {
  if (!context_->recorder) return;
  (&side == &sent_ ? sent_tally_ : delivered_tally_).add(frame);
  context_->recorder->chunk(identity_of(side, slot), frame, array, block, value_bytes());
}

void Framer::record(const Side& side, std::size_t slot, const std::byte* array,
                    const Block& block) {
  if (!context_->recorder) return;
  Buffer message = context_->buffers.take(kHeaderBytes + volume(block.extent) * value_bytes());
  copy_block(array, block, message.data() + kHeaderBytes, dense(block), value_bytes());
  record(side, slot, seal(message, identity_of(side, slot), std::nullopt), array, block);
  context_->buffers.give(std::move(message));
}

void Framer::end() {
  if (paired() && !returns_) check_->arrived(sequence_, {to_, layout().receive, value_bytes()});
  if (context_->recorder) {
    context_->recorder->exchange({context_->incarnation, number(), sequence_}, sent_tally_,
                                 delivered_tally_);
  }
  ++sequence_;
}

}  // namespace sbx::exchange
