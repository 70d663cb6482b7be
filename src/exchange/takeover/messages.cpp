#include "exchange/takeover/messages.hpp"

#include <algorithm>

#include "comm/wait.hpp"
#include "exchange/takeover/shapes.hpp"
#include "exchange/transport/tags.hpp"

namespace sbx::exchange {
namespace {

/// A shorter message costs its latency, however it is coded.
constexpr std::int64_t kLeastBytes = 1024;

}  // namespace

const Messages::Scripted* Messages::Half::find(const Message& message) {
  const auto found = script.find({message.channel, calls[message.channel]++});
  if (found == script.end()) return nullptr;
  const Scripted& line = found->second;
  if (line.bytes != message.bytes || line.value_bytes != message.value_bytes) return nullptr;
  ++matched;
  return &line;
}

void Messages::Half::note(const Message& message, int peer) {
  const Channel& channel = message.channel;
  noted.push_back({channel, peer,
                   Terms{channel.comm_name, channel.tag, message.number, calls[channel], 0,
                         message.bytes, message.value_bytes}});
}

void Messages::note_send(const Message& message, int peer, const std::byte* data) {
  const Context& context = planner_->context();
  if (message.value_bytes == 0 || message.bytes < kLeastBytes) return;
  // Within a machine too, so that all ranks count the same rounds.
  if (std::exchange(round_comm_, message.channel.comm_name) != message.channel.comm_name ||
      round_peers_.contains(peer)) {
    round_peers_.clear();
  }
  if (round_peers_.empty()) ++round_;
  round_peers_.insert(peer);
  if (!context.codes(context.placement.route_to(peer))) return;
  out_.note(message, peer);
  const Index3 extent{1, 1, message.bytes / message.value_bytes};
  out_.noted.back().round = round_;
  out_.noted.back().evidence =
      evidence_of(data, {peer, 0, extent, dense_strides(extent)}, message.value_bytes);
}

void Messages::note_receive(const Message& message, int peer) { in_.note(message, peer); }

void Messages::begin_step(bool wanted) {
  wanted_ = wanted;
  for (Courier& courier : couriers_) wanted ? courier.begin() : courier.framer().count_bypass();
}

bool Messages::send(const Message& message, const std::byte* data) {
  const Scripted* line = out_.find(message);
  if (line == nullptr || !wanted_) return false;
  line->courier->send(line->block, message.number, data);
  return true;
}

bool Messages::receive(const Message& message, std::byte* data, std::function<void()> arrived) {
  const Scripted* line = in_.find(message);
  if (line == nullptr || !wanted_) return false;
  line->courier->expect(line->block, message.number, data, std::move(arrived));
  return true;
}

bool Messages::poll() {
  bool moved = false;
  for (Courier& courier : couriers_) moved |= courier.poll();
  return moved;
}

void Messages::finish() {
  if (!std::exchange(wanted_, false)) return;
  comm::wait_until([this] {
    poll();
    return std::ranges::none_of(couriers_, &Courier::expecting);
  });
  for (Courier& courier : couriers_) courier.end();
}

void Messages::adopt() {
  couriers_.clear();
  for (Half* half : {&out_, &in_}) {
    half->script.clear();
    half->scripted_calls.clear();
    for (Noted& noted : half->noted) noted.terms.of = half->calls[noted.channel];
  }
  const std::vector<int> value_bytes = type_rounds();
  if (std::ranges::count(value_bytes, 0) == std::ssize(value_bytes)) return;
  match_ends();
  for (std::int64_t round = 0; round < std::ssize(value_bytes); ++round) {
    if (value_bytes[round] > 0) plan_round(round, value_bytes[round]);
  }
  for (Half* half : {&out_, &in_}) half->matched = half->script.size();
}

std::vector<int> Messages::type_rounds() {
  const auto& comm = planner_->context().comm;
  std::vector<int> rounds(comm.all_reduce(round_ + 1, MPI_MAX));
  for (const Noted& sent : out_.noted) rounds[sent.round] |= sent.evidence;
  comm.start_all_reduce(std::span(rounds), MPI_BOR).wait();
  std::ranges::transform(rounds, rounds.begin(), value_bytes_from);
  std::erase_if(out_.noted, [&](const Noted& sent) { return rounds[sent.round] == 0; });
  return rounds;
}

void Messages::match_ends() {
  struct Offer {
    Terms terms;
    std::int64_t round = -1;
  };
  std::map<int, std::vector<Offer>> offers;
  for (const Noted& sent : out_.noted) offers[sent.peer].push_back({sent.terms, sent.round});
  std::map<std::pair<int, Terms>, Noted*> awaited;
  for (Noted& received : in_.noted) awaited[{received.peer, received.terms}] = &received;

  const auto& comm = planner_->context().comm;
  auto answers = comm.deliver(offers, kOfferTag);
  for (auto& [sender, list] : answers) {
    for (Offer& offer : list) {
      const auto found = awaited.find({sender, offer.terms});
      if (found == awaited.end()) offer.round = -1;
      if (found != awaited.end()) found->second->round = offer.round;
    }
  }
  offers = comm.deliver(answers, kOfferTag);
  std::map<int, std::size_t> next;
  for (Noted& sent : out_.noted) sent.round = offers.at(sent.peer).at(next[sent.peer]++).round;
}

void Messages::plan_round(std::int64_t round, int value_bytes) {
  const auto& comm = planner_->context().comm;
  Layout layout;
  for (const auto& [half, blocks] : {std::pair(&out_, &layout.send), {&in_, &layout.receive}}) {
    for (const Noted& noted : half->noted) {
      if (noted.round != round) continue;
      const Index3 extent{1, 1, noted.terms.bytes / value_bytes};
      blocks->push_back({noted.peer, 0, extent, dense_strides(extent)});
    }
  }
  if (comm.all_reduce(layout.send.empty() ? 0 : 1, MPI_MAX) == 0) return;
  Courier& courier = couriers_.emplace_back(
      planner_->context(),
      scripted_plan(*planner_, {.agreed = agree_on(comm, layout, value_bytes, Arrays::one_each),
                                .value_bytes = value_bytes,
                                .all_take_part = false}));
  for (Half* half : {&out_, &in_}) {
    std::size_t block = 0;
    for (const auto& [channel, peer, terms, its_round, evidence] : half->noted) {
      if (its_round != round) continue;
      half->script[{channel, terms.place}] = {terms.bytes, terms.value_bytes, &courier, block++};
      half->scripted_calls[channel] = terms.of;
    }
  }
}

Departures Messages::end_step() {
  Departures departures;
  for (Half* half : {&out_, &in_}) {
    departures.missing += half->script.size() - std::exchange(half->matched, 0);
    for (const auto& [channel, scripted] : half->scripted_calls) {
      departures.shifts += half->calls[channel] ^ scripted;
    }
    half->noted.clear();
    half->calls.clear();
  }
  round_ = -1;
  round_peers_.clear();
  return departures;
}

void Messages::list_plans(std::vector<Pipeline*>& plans) const {
  for (const Courier& courier : couriers_) plans.push_back(&courier.plan());
}

}  // namespace sbx::exchange
