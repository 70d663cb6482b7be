// The part of `Archiver` that writes the pieces, and reads them again.
#include <algorithm>

#include "checkpoint/protocol/archiver.hpp"
#include "checkpoint/protocol/restore.hpp"

namespace sbx::checkpoint {
namespace {

/// A quicker reading is not worth a note of how far it has got.
constexpr double kNoteEvery_s = 0.5;
/// More ranks than this at once only make a parallel file system seek and pass locks around.
constexpr std::size_t kMostWriters = 256;
/// Reading a small file costs as much as this many bytes do.
constexpr double kLeastCost = 128 << 10;
/// So many small sets are read again in each drain, however small the state is.
constexpr double kLeastSetsRead = 32;

double cost_of(const PieceSet& set) {
  return std::max(kLeastCost * static_cast<double>(set.pieces.size()),
                  static_cast<double>(stored_bytes(set)));
}

}  // namespace

std::set<SetId> Archiver::due_for_reading(const Manifest& manifest) {
  ++drains_;
  if (std::exchange(doubts_none_, false) && !doubts_all_) return {};
  Retention listed;
  retain(listed, manifest);
  std::set due(listed.pieces.begin(), listed.pieces.end());
  std::erase_if(checked_, [&](const auto& entry) { return !due.contains(entry.first); });
  if (std::exchange(doubts_all_, false)) {
    checked_.clear();
    return due;
  }

  const double least_cost = kLeastCost * cluster_->placement().rank_count();
  std::vector<SetId> inherited;
  for (const SetId& id : due) {
    if (id.incarnation != cluster_->incarnation() && id != manifest.state().id &&
        !checked_.contains(id))
      inherited.push_back(id);
  }
  // Each start begins elsewhere, since few last long enough to read all.
  if (!inherited.empty()) {
    const auto first = static_cast<std::ptrdiff_t>(cluster_->incarnation().id % inherited.size());
    std::rotate(inherited.begin(), inherited.begin() + first, inherited.end());
  }
  std::multimap<std::int64_t, std::pair<SetId, double>> in_turn;
  for (const SetId& id : inherited) {
    const auto bytes = static_cast<double>(replicas_->bytes_of(id));
    in_turn.emplace(0, std::pair(id, std::max(least_cost, bytes)));
  }
  for (const auto& [id, checked] : checked_)
    in_turn.emplace(checked.drain, std::pair(id, checked.cost));
  double budget = std::max(cost_of(manifest.state()), kLeastSetsRead * least_cost);
  unread_cost_ = 0;
  for (const auto& [drain, set] : in_turn) {
    const auto& [id, cost] = set;
    if (budget <= 0) {
      due.erase(id);
      unread_cost_ += static_cast<double>(replicas_->bytes_of(id));
    }
    budget -= cost;
  }
  return due;
}

Task<bool> Archiver::complete(std::span<const PieceSet> sets, const std::set<SetId>& due,
                              Contents& contents) {
  std::set<std::string> absent;
  std::vector<Doubted> doubted;
  for (const PieceSet& set : sets) {
    const auto note = [&](int number, StoredFile file) {
      if (!contents.names.contains(file.name)) {
        absent.insert(file.name);
      } else if (due.contains(set.id)) {
        doubted.push_back({set.id, number, std::move(file)});
      }
    };
    for (int p = 0; p < std::ssize(set.pieces); ++p) note(p, file_of(set, p));
    if (!set.is_of_series()) continue;
    const Buffer list = seal(PartList::of(set));
    note(static_cast<int>(set.pieces.size()),
         {list_name(set.id), std::ssize(list), piece_checksum(list)});
  }
  // What is written outlasts this start, so it comes first.
  co_await write(sets, absent, contents);
  const bool met_damage = co_await reread(sets, std::move(doubted), contents);
  for (const PieceSet& set : sets) {
    if (due.contains(set.id)) checked_[set.id] = {drains_, cost_of(set)};
  }
  co_return !absent.empty() || met_damage;
}

Task<> Archiver::recall_reading(SetId id, Contents& contents) const {
  // A start that ends well has read all, and the next must do so afresh.
  const std::int64_t first_failed = roster_->start.restarts - (roster_->failed.count - 1);
  if (first_failed == roster_->start.restarts) co_return;
  const request::GetRecord get{Place::archive, reread_name(id)};
  auto round = cluster_->calls().ask_all(std::vector(1, 0), get, cluster_->deadline_s());
  const auto replies = co_await round;
  throw_if_final(replies);
  std::optional<Reread> note = unseal_if_whole<Reread>(replies.front().value);
  if (!note || note->checkpoint != id || note->restarts < first_failed) note = Reread{id};
  note->restarts = roster_->start.restarts;
  contents.reread = std::move(note);
  contents.noted_s = cluster_->world().now_s();
}

Task<bool> Archiver::reread(std::span<const PieceSet> sets, std::vector<Doubted> doubted,
                            Contents& contents) {
  std::optional<Reread>& note = contents.reread;
  std::map<SetId, int> done;
  for (const Reread::Set& set : note ? note->sets : std::vector<Reread::Set>())
    done[set.id] = set.files;
  std::erase_if(doubted, [&](const Doubted& each) { return each.number < done[each.set]; });
  bool met_damage = false;
  for (std::span<const Doubted> rest = doubted; !rest.empty();) {
    const auto wave = rest.first(note ? std::min(readers_, rest.size()) : rest.size());
    rest = rest.subspan(wave.size());
    std::vector<std::pair<int, StoredFile>> files;
    files.reserve(wave.size());
    for (const Doubted& each : wave)
      files.emplace_back(with_archive(each.number % cluster_->placement().rank_count()), each.file);
    const double began_s = cluster_->world().now_s();
    const Failures damage = co_await cluster_->verify(files, Place::archive, Reading::from_disk);
    read_s_ += cluster_->world().now_s() - began_s;
    for (const auto& file : files) read_cost_ += static_cast<double>(file.second.size);
    std::set<std::string> damaged;
    for (std::size_t i = 0; i < files.size(); ++i) {
      if (damage[i]) damaged.insert(files[i].second.name);
    }
    met_damage |= !damaged.empty();
    co_await write(sets, damaged, contents);
    if (!note) continue;
    readers_ = std::max(readers_, 2 * wave.size());
    for (const Doubted& each : wave) done[each.set] = each.number + 1;
    note->sets.clear();
    for (const auto& set : done) note->sets.push_back({set.first, set.second});
    if (cluster_->world().now_s() < contents.noted_s + kNoteEvery_s) continue;
    // If the archive does not take the note, the next start only reads more.
    auto put = cluster_->put_outside(Place::archive, reread_name(note->checkpoint), seal(*note));
    if (const auto failure = co_await put; !failure) cluster_->world().kept_work();
    contents.noted_s = cluster_->world().now_s();
  }
  co_return met_damage;
}

// A resumed drain reads nothing, and where failures are common there may be no other kind.
void Archiver::note_backlog(const Manifest& manifest, const Inventory& found) {
  std::map<SetId, int> held;
  for (const PieceId& piece : found.pieces) ++held[piece.set];
  backlog_bytes_ = 0;
  for (const PieceSet& set : std::span(manifest.sets).subspan(1)) {
    const std::int64_t pieces = std::ssize(set.pieces);
    const std::int64_t moved = pieces - held[set.id] + (is_resumed_ ? pieces : 0);
    if (pieces > 0) backlog_bytes_ += stored_bytes(set) / pieces * moved;
  }
  for (const Manifest::Part& part : manifest.parts()) {
    const int times = (held.contains(part.set) ? 0 : 1) + (is_resumed_ ? 1 : 0);
    backlog_bytes_ += times * replicas_->bytes_of(part.set);
  }
}

// A few writers may be held by their own links, and not by the archive. A long wave is not.
void Archiver::note_pace(const std::vector<std::pair<int, Order>>& wave, double took_s) {
  constexpr double kShortest_s = 1;
  constexpr double kLong_s = 60;
  constexpr double kLeastShare = 1.0 / 16;
  // A wave of a tiny state has measured only the archive's latency.
  constexpr double kMostStates = 64;
  if (!draining_ || took_s < kShortest_s) return;
  const PieceSet& state = draining_->state();
  std::int64_t bytes = 0;
  for (const auto& each : wave) bytes += each.second.size;
  const double share = static_cast<double>(bytes) / static_cast<double>(stored_bytes(state));
  const bool is_of_state =
      std::ranges::any_of(wave, [&](const auto& each) { return each.second.id.set == state.id; });
  const double states =
      1 + static_cast<double>(backlog_bytes_) / static_cast<double>(stored_bytes(state));
  if (share >= kLeastShare || (is_of_state && (took_s >= kLong_s || wave.size() >= kMostWriters)))
    expected_drain_s_ = took_s / share * std::min(states, kMostStates);
}

int Archiver::with_archive(int rank) const {
  return without_archive_.contains(cluster_->placement().machine_of(rank)) ? 0 : rank;
}

Task<> Archiver::copy_wave(std::vector<std::pair<int, Order>> wave) {
  const Placement& placement = cluster_->placement();
  while (!wave.empty()) {
    for (auto& [rank, order] : wave) {
      // Rank 0 has claimed the archive, so it can write what none of the holders can.
      for (const Source& source : order.sources)
        rank = with_archive(rank) == rank ? rank : source.rank;
      rank = with_archive(rank);
    }
    const Failures failures =
        co_await cluster_->copy(wave, Place::archive, cluster_->long_deadline_s());
    std::vector<std::pair<int, Order>> again;
    for (std::size_t i = 0; i < wave.size(); ++i) {
      const auto& failure = failures[i];
      if (!failure) continue;
      const int machine = placement.machine_of(wave[i].first);
      if (machine == placement.machine_of(0) || failure->kind() == Fault::disk_full) {
        without_archive_.clear();
        throw Failure(*failure);
      }
      without_archive_.insert(machine);
      again.push_back(std::move(wave[i]));
    }
    wave = std::move(again);
  }
}

Task<> Archiver::write(std::span<const PieceSet> sets, const std::set<std::string>& names,
                       Contents& contents) {
  if (names.empty()) co_return;
  std::vector<std::pair<int, Order>> urgent;
  std::vector<std::pair<int, Order>> orders;
  for (const PieceSet& set : sets) {
    for (int p = 0; p < std::ssize(set.pieces); ++p) {
      if (!names.contains(piece_name({set.id, p}))) continue;
      // If the copy fails, the next drain must not take a damaged file on trust.
      checked_.erase(set.id);
      const auto& holders = set.pieces[p].holders;
      const int rank = holders.empty() ? 0 : cluster_->placement().handler(p, holders.front());
      const bool is_short = is_resumed_ && std::ssize(holders) < cluster_->settings().copies;
      (is_short ? urgent : orders).emplace_back(rank, cluster_->order(set, p, rank));
    }
    if (names.contains(list_name(set.id))) checked_.erase(set.id);
  }
  co_await copy_in_waves(std::move(urgent), contents);
  auto copies = copy_in_waves(std::move(orders), contents);
  for (const PieceSet& set : sets) {
    if (!names.contains(list_name(set.id))) continue;
    auto work = put(list_name(set.id), seal(PartList::of(set)));
    co_await work;
  }
  co_await copies;
}

/// A failure loses the wave that is under way. A resumed drain's waves double, so however slow the
/// archive is, that is no more than the start has finished, and one piece.
Task<> Archiver::copy_in_waves(std::vector<std::pair<int, Order>> orders, Contents& contents) {
  std::map<int, std::vector<Order>> by_writer;
  for (auto& [rank, order] : orders) by_writer[rank].push_back(std::move(order));
  // Each wave takes its writers from all over the job, so that they use many links.
  std::vector<std::vector<int>> strides((by_writer.size() + kMostWriters - 1) / kMostWriters);
  for (std::size_t i = 0; const auto& writer : by_writer)
    strides[i++ % strides.size()].push_back(writer.first);
  for (std::vector<int>& writers : strides) {
    while (!writers.empty()) {
      if (is_superseded()) throw Superseded();
      const std::size_t width = is_resumed_ ? writers_ : kMostWriters;
      std::vector<std::pair<int, Order>> wave;
      for (std::size_t i = 0; i < width && !writers.empty(); ++i, writers.pop_back()) {
        for (Order& order : by_writer[writers.back()])
          wave.emplace_back(writers.back(), std::move(order));
      }
      const double began_s = cluster_->world().now_s();
      co_await copy_wave(wave);
      note_pace(wave, cluster_->world().now_s() - began_s);
      for (const auto& done : wave) contents.names.insert(done.second.id);
      // A job whose archive forgets all between two starts must run out of tries.
      if (contents.had_pieces) cluster_->world().kept_work();
      writers_ = std::min(2 * writers_, kMostWriters);
    }
  }
}

/// The drain takes these pieces first, and from the other end. So a quick archive leaves little to
/// do here, and a slow one does not lose its checkpoint to the next failure.
Task<> Archiver::keep_sources(std::vector<PieceSet> sets, const Contents& contents) const {
  const int copies = cluster_->settings().copies;
  std::vector<Need> needs;
  for (PieceSet& set : sets)
    std::ranges::move(needs_of(set, {copies, copies}), std::back_inserter(needs));
  const Fallback none;
  const auto is_safe = [&](const Need& need) {
    return std::ssize(need.holders()) >= copies ||
           contents.names.contains(PieceId{need.set->id, need.rank});
  };
  for (std::size_t count = 1;; count *= 2) {
    std::erase_if(needs, is_safe);
    if (needs.empty()) co_return;
    const auto end = needs.begin() + static_cast<std::ptrdiff_t>(std::min(count, needs.size()));
    auto work =
        cluster_->top_up({needs.begin(), end}, Place::machine, cluster_->placement(), none, {});
    needs.erase(needs.begin(), end);
    co_await work;
  }
}

}  // namespace sbx::checkpoint
