#include "launch/mending/mender.hpp"

#include <algorithm>
#include <utility>

namespace sbx::launch {
namespace {

using Kind = CensusNote::Kind;

constexpr std::size_t kFanOut = 8;
/// A lost machine's pieces go to this many others for each holder, so that no one disk paces them.
constexpr int kTakers = 4;
/// Only a hung disk uses them up, since the next view leaves out a source that has died.
constexpr int kTriesOfASource = 9;

/// The ranks publish a step only after their restore. A finished run may have been opened before
/// the one that is under way.
bool have_ranks_mended(const Position& position) {
  return position.saving_step > 0 || (position.step > 0 && !position.complete);
}

}  // namespace

std::size_t Mender::place_of(const Census& census, MemberId member) {
  return std::ranges::lower_bound(census.active, member) - census.active.begin();
}

std::vector<MemberId> Mender::children(const Census& census) const {
  const std::size_t size = census.active.size();
  const std::size_t first = std::min(kFanOut * place_of(census, self_) + 1, size);
  const auto all = std::span(census.active).subspan(first, std::min(kFanOut, size - first));
  return {all.begin(), all.end()};
}

checkpoint::Placement Mender::ring_of(const Census& census) {
  std::vector<checkpoint::Machine> machines;
  for (int place = 0; const MemberId member : census.active) {
    const auto told = census.places.find(member);
    machines.push_back(
        {{}, told == census.places.end() ? "" : told->second.rack, {place++}, member});
  }
  return checkpoint::Placement(std::move(machines));
}

std::map<std::uint64_t, checkpoint::Placement> Mender::rings_of_teams(
    const Census& census, const checkpoint::Placement& ring) {
  std::map<std::uint64_t, std::vector<int>> teams;
  for (int place = 0; place < std::ssize(census.active); ++place) {
    const auto told = census.places.find(census.active[place]);
    if (told != census.places.end() && told->second.team != 0)
      teams[told->second.team].push_back(place);
  }
  std::map<std::uint64_t, checkpoint::Placement> rings;
  for (const auto& [team, places] : teams) {
    if (teams.size() > 1 && 4 * places.size() < 3 * census.active.size())
      rings.emplace(team, ring.among(places));
  }
  return rings;
}

void Mender::advance(Time now, const Knowledge& known) {
  now_ = now;
  const View& view = known.view;
  if (known.running() && std::pair(view.round, view.job) != followed_) {
    followed_ = {view.round, view.job};
    census_.reset();
    // A new job may be refused, and must then leave the stores as they are.
    const bool is_restart = !view.cause.empty() && known.roll_call.survivors.size() > 0;
    if (is_restart && view.active.contains(self_) && !known.view_is_history()) {
      census_ = Census{view.id(), view.active.list(), now};
      census_->places[self_] = {self_, rack_};
      effects_.list(view.id());
    }
  }
  if (known.running() && have_ranks_mended(known.activity.position)) {
    census_.reset();
    if (transfer_ && !transfer_->is_writing) transfer_.reset();
  }
  if (census_) {
    // The pieces of a disk that hangs are as good as lost.
    if (now >= census_->began + settings_.timeout / 2 && !std::exchange(census_->has_listed, true))
      census_->hung.insert(self_);
    for (auto& [number, waiting] : census_->outbox) {
      if (now < waiting.due) continue;
      effects_.send(waiting.to, waiting.note);
      waiting.gap = std::min(waiting.gap * 3 / 2, settings_.timeout);
      waiting.due = now + waiting.gap;
    }
  }
  if (transfer_ && !transfer_->is_writing && now >= transfer_->due) {
    const bool may_answer =
        transfer_->tries < kTriesOfASource && view.active.contains(transfer_->sources.back());
    may_answer ? ask(*transfer_) : try_next_source(*transfer_);
  }
  settle();
}

void Mender::post(Census& census, MemberId to, CensusNote note) {
  note.view = census.view;
  note.number = ++notes_;
  note.hung = census.hung;
  if (note.kind == Kind::counted || note.kind == Kind::complete) {
    for (const auto& [member, place] : census.places) note.places.push_back(place);
  }
  if (to == self_) return to_self_.push_back(std::move(note));
  effects_.send(to, note);
  // The first often comes before the view does.
  const Time gap = settings_.heartbeat() / 2;
  census.outbox[notes_] = {to, std::move(note), gap, now_ + gap};
}

void Mender::listed(std::uint64_t view, const checkpoint::HeldPieces& held) {
  if (!census_ || census_->view != view) return;
  Census& census = *census_;
  census.has_listed = true;
  census.places[self_].team = held.team;
  // Mostly the machine that runs the rank, so a node has few registrars.
  const auto size = static_cast<std::uint64_t>(census.active.size());
  std::map<MemberId, CensusNote> notes;
  for (const HeldPiece& each : held.pieces) {
    const auto rank = static_cast<std::uint64_t>(each.piece.id.rank);
    notes[census.active[rank * size / settings_.ranks % size]].held.push_back(each);
  }
  for (auto& [registrar, note] : notes) {
    note.kind = Kind::holdings;
    post(census, registrar, std::move(note));
  }
  settle();
}

void Mender::receive(MemberId from, const CensusNote& note) {
  if (!census_ || census_->view != note.view) return;
  if (note.kind != Kind::ack)
    effects_.send(from, CensusNote{.view = note.view, .number = note.number});
  hear(*census_, from, note);
  settle();
}

void Mender::hear(Census& census, MemberId from, const CensusNote& note) {
  census.hung.merge(note.hung);
  for (const auto& place : note.places) census.places.try_emplace(place.member, place);
  switch (note.kind) {
    case Kind::holdings:
      for (const auto& [piece, copies, is_urgent] : note.held) {
        Record& record = census.records[piece];
        record.holders.insert(from);
        record.copies = std::max(record.copies, copies);
        record.is_urgent |= is_urgent;
      }
      // A slow disk was not waited for.
      if (census.is_complete) order_copies(census);
      break;
    case Kind::counted:
      census.counted_children.insert(from);
      break;
    case Kind::complete:
      if (std::exchange(census.is_complete, true)) break;
      for (const MemberId child : children(census)) post(census, child, {Kind::complete});
      order_copies(census);
      break;
    case Kind::orders:
      for (const auto& [piece, sources, is_urgent] : note.orders) {
        if (census.taken.insert(piece).second)
          census.queue[{sources.size() == 1, is_urgent, piece}] = sources;
      }
      break;
    case Kind::ack:
      census.outbox.erase(note.number);
      break;
  }
}

void Mender::report_if_counted(Census& census) {
  if (census.has_counted || !census.has_listed || !census.outbox.empty() ||
      census.counted_children.size() < children(census).size()) {
    return;
  }
  census.has_counted = true;
  const std::size_t place = place_of(census, self_);
  if (place == 0) return post(census, self_, {Kind::complete});
  post(census, census.active[(place - 1) / kFanOut], {Kind::counted});
}

void Mender::order_copies(Census& census) {
  const checkpoint::Placement ring = ring_of(census);
  const auto teams = rings_of_teams(census, ring);
  const auto size = static_cast<int>(census.active.size());
  std::set<int> hung;
  for (int place = 0; place < size; ++place) {
    if (census.hung.contains(census.active[place])) hung.insert(place);
  }
  std::map<MemberId, CensusNote> notes;
  for (auto& [piece, record] : census.records) {
    std::vector<int> planned;
    for (const MemberId member : record.holders) record.takers.erase(member);
    for (const auto* members : {&record.holders, &record.takers}) {
      for (const MemberId member : *members)
        planned.push_back(static_cast<int>(place_of(census, member)) % size);
    }
    // A team's pieces lie on a ring of its own, so only one that has lost a copy gets another.
    const auto team = teams.find(census.places[*record.holders.begin()].team);
    const auto next_on = [&, rank = piece.id.rank,
                          copies = record.copies](const checkpoint::Placement& on) {
      const std::vector<int>& seats = on.seats();
      const auto home = static_cast<int>(std::ranges::find(seats, planned.front()) - seats.begin());
      const int shift = std::max(static_cast<int>(seats.size()) / 2 - 1, 1) + rank % kTakers;
      return on.next_holder({home, copies, shift}, planned, hung);
    };
    while (std::ssize(planned) < record.copies) {
      auto place = team == teams.end() ? std::nullopt : next_on(team->second);
      if (!place) place = next_on(ring);
      if (!place) break;
      planned.push_back(*place);
      const MemberId taker = census.active[*place];
      record.takers.insert(taker);
      notes[taker].orders.push_back(
          {piece, {record.holders.begin(), record.holders.end()}, record.is_urgent});
    }
  }
  for (auto& [taker, note] : notes) {
    note.kind = Kind::orders;
    post(census, taker, std::move(note));
  }
}

void Mender::settle() {
  if (!census_) return to_self_.clear();
  Census& census = *census_;
  do {
    for (const CensusNote& note : std::exchange(to_self_, {})) hear(census, self_, note);
    report_if_counted(census);
  } while (!to_self_.empty());
  while (!transfer_ && !census.queue.empty()) {
    // Last copies first, of those the run under way's, and of those the newest.
    auto order = census.queue.extract(std::prev(census.queue.end()));
    std::erase_if(order.mapped(), [this](MemberId source) {
      return source == self_ || source < 0 || source >= settings_.size();
    });
    if (order.mapped().empty()) continue;
    ask(transfer_.emplace(Transfer{{std::get<RunPiece>(order.key())}, std::move(order.mapped())}));
  }
}

void Mender::ask(Transfer& transfer) {
  ++transfer.tries;
  transfer.due = now_ + settings_.timeout / 3;
  effects_.send(transfer.sources.back(), transfer.next);
}

// All copies of a piece are alike, so the next source goes on from the same offset.
void Mender::try_next_source(Transfer& transfer) {
  transfer.sources.pop_back();
  transfer.tries = 0;
  transfer.sources.empty() ? transfer_.reset() : ask(transfer);
}

void Mender::receive(MemberId from, const Chunk& chunk) {
  if (!transfer_ || transfer_->is_writing || from != transfer_->sources.back() ||
      chunk.ask.piece != transfer_->next.piece || chunk.ask.offset != transfer_->next.offset) {
    return;
  }
  if (!chunk.bytes) {
    try_next_source(*transfer_);
    return settle();
  }
  transfer_->is_writing = true;
  transfer_->is_last = std::ssize(*chunk.bytes) < kChunkBytes;
  transfer_->next.offset += std::ssize(*chunk.bytes);
  effects_.write(chunk, transfer_->is_last);
}

void Mender::written(bool succeeded) {
  if (!transfer_) return;
  if (succeeded && !transfer_->is_last) {
    transfer_->is_writing = false;
    transfer_->tries = 0;
    return ask(*transfer_);
  }
  if (census_ && succeeded) {
    for (const bool is_last : {false, true}) {
      for (const bool is_urgent : {false, true})
        census_->queue.erase({is_last, is_urgent, transfer_->next.piece});
    }
  }
  transfer_.reset();
  settle();
}

}  // namespace sbx::launch
