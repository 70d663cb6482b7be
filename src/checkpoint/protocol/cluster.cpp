#include "checkpoint/protocol/cluster.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <numeric>

#include "base/assert.hpp"

namespace sbx::checkpoint {
namespace {

/// A disk is slow if it stalls for this many times as long as most do.
constexpr double kSlowFactor = 10;
/// Short, so that a launcher hears of a wait at once.
constexpr double kPulseEvery_s = 0.1;

/// The more disks, the longer the longest stall of a sound one.
double least_patience_s(std::size_t machines) {
  return kLeastPatience_s * std::clamp(static_cast<double>(machines) / 32, 1.0, 10.0);
}

std::string describe(const std::vector<Item>& items) {
  std::vector<std::string> texts;
  texts.reserve(items.size());
  for (const Item& item : items) {
    texts.push_back(item.kind == ItemKind::bytes
                        ? item.name
                        : fmt::format("{} ({}, float{})", item.name, fmt::join(item.grid, " x "),
                                      8 * item.value_bytes));
  }
  return fmt::format("[{}]", fmt::join(texts, ", "));
}

/// The saving ranks whose pieces `rank` needs. Bytes go to the saving rank modulo the rank count.
std::vector<int> pieces_for(const Wants& wants, const PieceSet& set, int rank, int rank_count) {
  require_same_items(wants, set);
  std::vector<Box> boxes;
  for (const Item& item : set.items) boxes.push_back(wants.boxes[wants.find(item).value()]);
  const auto is_array = [&](std::size_t i) { return set.items[i].kind != ItemKind::bytes; };
  bool unchanged = std::ssize(set.pieces) == rank_count;
  for (std::size_t i = 0; unchanged && i < set.items.size(); ++i) {
    unchanged = !is_array(i) || set.pieces[rank].boxes[i] == boxes[i];
  }
  if (unchanged) return {rank};

  std::vector<int> needed;
  std::vector<std::int64_t> covered(set.items.size());
  for (int p = 0; p < std::ssize(set.pieces); ++p) {
    std::int64_t useful = 0;
    for (std::size_t i = 0; i < set.items.size(); ++i) {
      const Box& box = set.pieces[p].boxes[i];
      if (!is_array(i) && p % rank_count != rank) continue;
      const auto overlap = volume(is_array(i) ? intersect(box, boxes[i]).extent : box.extent);
      covered[i] += overlap;
      useful += overlap;
    }
    if (useful > 0) needed.push_back(p);
  }
  for (std::size_t i = 0; i < set.items.size(); ++i) {
    if (!is_array(i) || covered[i] >= volume(boxes[i].extent)) continue;
    throw Error(Exit::bad_input,
                fmt::format("what was saved at step {} lacks part of rank {}'s box of {}",
                            set.id.step, rank, set.items[i].name));
  }
  return needed;
}

}  // namespace

Error too_few_machines(int copies, std::int64_t machines, const std::string& series) {
  return {Exit::bad_input,
          fmt::format("{2} needs {0} machines for its {0} copies, but the job has {1}. Add "
                      "machines, or accept the risk with {3}copies = {1}",
                      copies, machines, series.empty() ? "a checkpoint" : "the series " + series,
                      series.empty() ? "checkpoint_" : "")};
}

bool has_same_items(const Wants& wants, const PieceSet& set) {
  const auto wanted = [&](const Item& item) { return wants.find(item).has_value(); };
  const auto stored = [&](const Item& item) {
    return item.kind == ItemKind::bytes || std::ranges::count(set.items, item) > 0;
  };
  return std::ranges::all_of(set.items, wanted) && std::ranges::all_of(wants.items, stored);
}

void require_same_items(const Wants& wants, const PieceSet& set) {
  if (has_same_items(wants, set)) return;
  throw Error(Exit::bad_input,
              fmt::format("the checkpoint of step {} holds {}, but the program asks for {}",
                          set.id.step, describe(set.items), describe(wants.items)));
}

StoredFile file_of(const PieceSet& set, int saving_rank) {
  const PieceEntry& piece = set.pieces[saving_rank];
  return {piece_name({set.id, saving_rank}), piece.size, piece.checksum};
}

std::vector<Need> needs_of(PieceSet& set, Quota quota, int shift) {
  std::vector<Need> needs;
  needs.reserve(set.pieces.size());
  for (int p = 0; p < std::ssize(set.pieces); ++p) needs.push_back({&set, p, quota, shift});
  return needs;
}

Cluster::Cluster(World& world, Participant& participant, Placement placement, Settings settings)
    : world_(&world),
      participant_(&participant),
      placement_(std::move(placement)),
      settings_(std::move(settings)),
      ranks_(placement_.rank_count()) {
  std::iota(ranks_.begin(), ranks_.end(), 0);
  for (const Machine& machine : placement_.machines()) {
    keepers_.push_back(machine.ranks.front());
    names_.push_back(machine.name);
  }
  brisk_patience_s_ = least_patience_s(names_.size());
}

void Cluster::note_holders(const std::vector<std::string>& names) {
  absent_.insert(names.begin(), names.end());
  for (const int keeper : claimed_keepers()) absent_.erase(names_[placement_.machine_of(keeper)]);
}

Task<> Cluster::await_absent(double wait_s, const char* wanted) const {
  auto note = warn(Event("awaiting_holders", 0),
                   fmt::format("waiting {:.3g} s for {} machines, absent or with a failed disk, "
                               "that may hold {}, such as {}",
                               wait_s, absent_.size(), wanted, *absent_.begin()));
  co_await note;
  co_await await_reseating(wait_s);
}

Task<> Cluster::await_reseating(double wait_s) const {
  for (const double end_s = world_->now_s() + wait_s; world_->now_s() < end_s;) {
    if (on_wait_) on_wait_();
    world_->missing_machines();
    co_await scheduler().sleep(kPulseEvery_s);
  }
}

Task<> Cluster::pause() const {
  if (on_wait_) on_wait_();
  world_->working();
  co_await scheduler().sleep(1);
}

std::size_t Cluster::spare_disks() const {
  const auto working = std::ssize(claimed_keepers());
  const auto needed = std::max<std::int64_t>(settings_.copies, std::ssize(names_) / 2 + 1);
  return std::clamp<std::int64_t>(working - needed, 0, std::max<std::int64_t>(working / 4, 1));
}

double Cluster::patience_s(Haste haste) const {
  return haste == Haste::brisk && spare_disks() > 0 ? brisk_patience_s_ : kUntilHung;
}

template <class R>
Task<Replies<R>> Cluster::ask_disks(std::vector<int> keepers, R request, R again,
                                    Haste haste) const {
  request.patience_s = patience_s(haste);
  auto round = calls().ask_all(keepers, request, deadline_s());
  Replies<R> replies = co_await round;
  std::vector<int> failed;
  for (const auto& reply : replies) {
    if (is_final(reply)) co_return replies;
    if (reply.error && !placement_.is_excluded(placement_.machine_of(reply.rank))) {
      failed.push_back(reply.rank);
    }
  }
  if (request.patience_s == kUntilHung || failed.size() <= spare_disks()) co_return replies;
  auto second_round = calls().ask_all(failed, std::move(again), deadline_s());
  Replies<R> later = co_await second_round;
  for (auto& reply : later) {
    *std::ranges::find(replies, reply.rank, &Reply<typename R::Reply>::rank) = std::move(reply);
  }
  co_return replies;
}

Task<> Cluster::log(Event event, Sync sync) const {
  auto round = ask_disks(keepers_, request::Log{std::move(event), sync}, {}, Haste::brisk);
  co_await round;
}

Task<> Cluster::warn(Event event, const std::string& reason) const {
  world_->say(reason);
  return log(event.with("reason", reason), Sync::yes);
}

std::vector<int> Cluster::claimed_keepers() const {
  std::vector<int> claimed = keepers_;
  std::erase_if(claimed,
                [&](int rank) { return placement_.is_excluded(placement_.machine_of(rank)); });
  return claimed;
}

std::vector<int> Cluster::keepers_of_failed_disks() const {
  std::vector<int> failed;
  for (int machine = 0; machine < std::ssize(keepers_); ++machine) {
    if (placement_.is_excluded(machine) || suspects_.contains(machine))
      failed.push_back(keepers_[machine]);
  }
  return failed;
}

int Cluster::sound_disks() const {
  return static_cast<int>(keepers_.size() - keepers_of_failed_disks().size());
}

Task<std::vector<int>> Cluster::find_failed(std::vector<int> machines, Haste haste) const {
  std::vector<int> keepers;
  for (const int machine : std::exchange(machines, {})) keepers.push_back(keepers_[machine]);
  const request::Attest attest;
  auto round = ask_disks(keepers, attest, attest, haste);
  const auto replies = co_await round;
  throw_if_final(replies);
  for (const auto& reply : replies) {
    if (reply.error) machines.push_back(placement_.machine_of(reply.rank));
  }
  co_return machines;
}

Task<std::vector<std::string>> Cluster::put_on_majority(std::string name, Buffer bytes,
                                                        Haste haste) {
  const request::PutRecord put{Place::machine, name, std::move(bytes)};
  const int sheddings = sheddings_;
  auto round = ask_disks(claimed_keepers(), put, put, haste);
  const auto replies = co_await round;
  throw_if_final(replies);
  std::vector<std::string> holders;
  std::vector<double> stalls_s;
  std::set<int> full;
  std::string failure = "disks failed at the start";
  for (const auto& reply : replies) {
    const std::string& machine = names_[placement_.machine_of(reply.rank)];
    if (reply.error) {
      suspect(placement_.machine_of(reply.rank));
      failure = fmt::format("{}: {}", machine, reply.error->what());
      if (reply.error->kind() == Fault::disk_full) full.insert(placement_.machine_of(reply.rank));
    } else {
      holders.push_back(machine);
      stalls_s.push_back(reply.value);
    }
  }
  // A majority of two or more machines is at least two.
  if (2 * holders.size() <= names_.size()) {
    const std::set<int> cleared = co_await make_room(full);
    bool has_room = !cleared.empty();
    if (!has_room && !full.empty()) has_room = co_await shed(sheddings);
    if (has_room) co_return co_await put_on_majority(name, put.bytes, haste);
    throw Error(Exit::halted, fmt::format("only {} of {} machines could write {} ({})",
                                          holders.size(), names_.size(), name, failure));
  }
  const auto median = stalls_s.begin() + (std::ssize(stalls_s) - 1) / 2;
  std::ranges::nth_element(stalls_s, median);
  brisk_patience_s_ = std::max(least_patience_s(names_.size()), kSlowFactor * *median);
  co_return holders;
}

Task<std::optional<Failure>> Cluster::put_outside(Place place, std::string name, Buffer bytes,
                                                  Haste haste) const {
  if (!(place == Place::out ? settings_.has_out : holds_archive_)) co_return std::nullopt;
  const double wait_s = haste == Haste::brisk ? brisk_patience_s_ : kUntilHung;
  auto put =
      calls().ask(0, request::PutRecord{place, name, std::move(bytes), wait_s}, deadline_s());
  try {
    co_await put;
  } catch (const Error& error) {
    if (error.exit() == Exit::fenced) throw;
    co_return Failure::of(error);
  }
  co_return std::nullopt;
}

Task<bool> Cluster::prune(Place place, Retention retention) const {
  const request::Renew renew{place, patience_s(Haste::brisk)};
  const request::Prune prune{place, std::move(retention)};
  const bool on_machines = place == Place::machine;
  const auto keepers = on_machines ? claimed_keepers() : std::vector(1, 0);
  const auto was_stopped = [](const Reply<bool>& reply) { return !reply.error && !reply.value; };
  for (int tries = 0; tries < 2; ++tries) {
    const auto answers = co_await calls().ask_all(keepers_, renew, deadline_s());
    if (std::ranges::any_of(answers, is_final<Done>)) break;
    auto round = ask_disks(keepers, prune, prune, on_machines ? Haste::brisk : Haste::patient);
    const auto replies = co_await round;
    if (std::ranges::none_of(replies, was_stopped)) co_return true;
  }
  co_return false;
}

template <class R, class T>
Task<Failures> Cluster::deal(R request, std::vector<T> R::*list,
                             std::vector<std::pair<int, T>> tasks, double deadline_s) const {
  std::map<int, R> requests;
  std::map<int, std::vector<std::size_t>> places;
  for (std::size_t i = 0; i < tasks.size(); ++i) {
    auto& [rank, task] = tasks[i];
    (requests.try_emplace(rank, request).first->second.*list).push_back(std::move(task));
    places[rank].push_back(i);
  }
  auto replies = co_await calls().ask_each(requests, deadline_s);
  throw_if_final(replies);
  Failures failures(tasks.size());
  for (auto& reply : replies) {
    const auto& own = places[reply.rank];
    for (std::size_t i = 0; i < own.size(); ++i) failures[own[i]] = reply.get().at(i);
  }
  co_return failures;
}

Task<Failures> Cluster::copy(const std::vector<std::pair<int, Order>>& orders, Place destination,
                             double deadline_s, Haste haste) const {
  return deal(request::Copy{destination, {}, patience_s(haste)}, &request::Copy::orders, orders,
              deadline_s);
}

Task<Failures> Cluster::verify(const std::vector<std::pair<int, StoredFile>>& files, Place place,
                               Reading reading, Haste haste) const {
  return deal(request::Verify{place, reading, {}, patience_s(haste)}, &request::Verify::files,
              files, long_deadline_s());
}

Order Cluster::order(const PieceSet& set, int saving_rank, int reader) const {
  const PieceEntry& piece = set.pieces[saving_rank];
  Order order{{set.id, saving_rank}, piece.size, piece.checksum, {}};
  for (const int machine : piece.holders) {
    if (machine == placement_.machine_of(reader)) {
      order.sources.insert(order.sources.begin(), {reader, Place::machine});
    } else {
      order.sources.push_back({placement_.handler(saving_rank, machine), Place::machine});
    }
  }
  return order;
}

Task<> Cluster::check(std::vector<Need>& needs, Reading reading, Place place) {
  std::vector<std::pair<int, StoredFile>> files;
  std::vector<Need*> owners;
  for (Need& need : needs) {
    for (const int machine : std::exchange(need.holders(), {})) {
      files.emplace_back(placement_.handler(need.rank, machine), file_of(*need.set, need.rank));
      owners.push_back(&need);
    }
  }
  const Failures failures = co_await verify(files, place, reading);
  for (std::size_t i = 0; i < files.size(); ++i) {
    const int machine = placement_.machine_of(files[i].first);
    const auto& failure = failures[i];
    (failure ? owners[i]->damaged : owners[i]->holders()).push_back(machine);
    if (!failure) continue;
    if (failure->kind() == Fault::disk_failing) read_failure_ = failure->what();
    if (bad_copies_++ == 0) world_->say(fmt::format("{}: {}", names_[machine], failure->what()));
  }
}

Task<std::vector<Need>> Cluster::remove_unreadable(std::vector<Need>& needs) {
  const auto has_source = [](const Need& need) {
    return !need.holders().empty() || !need.donors.empty();
  };
  std::vector<std::pair<int, StoredFile>> files;
  for (const Need& need : needs) {
    if (has_source(need) || !settings_.has_archive) continue;
    files.emplace_back(need.rank % placement_.rank_count(), file_of(*need.set, need.rank));
  }
  const Failures failures = co_await verify(files, Place::archive, Reading::cached);
  for (const auto& failure : failures) {
    if (failure && failure->kind() == Fault::disk_failing) read_failure_ = failure->what();
  }
  std::vector<Need> unreadable;
  auto failure = failures.begin();
  for (Need& need : std::exchange(needs, {})) {
    const bool is_readable = has_source(need) || (settings_.has_archive && !*failure++);
    (is_readable ? needs : unreadable).push_back(std::move(need));
  }
  co_return unreadable;
}

Task<bool> Cluster::load(std::vector<const PieceSet*> sets, std::vector<int> holders) const {
  const request::Want want{participant_->expectations()};
  auto wanted = co_await calls().ask_all(ranks_, want, long_deadline_s());
  std::map<int, request::Load> requests;
  for (auto& reply : wanted) {
    request::Load& load = requests[reply.rank];
    load.items = sets.front()->items;
    for (const PieceSet* set : sets) {
      SBX_ASSERT(set->items == load.items);
      for (const int p : pieces_for(reply.get(), *set, reply.rank, placement_.rank_count())) {
        auto& sources = load.orders.emplace_back(order(*set, p, reply.rank)).sources;
        if (settings_.has_archive) sources.push_back({reply.rank, Place::archive});
        if (p == reply.rank && std::ranges::binary_search(holders, p)) load.held = {set->id, p};
      }
    }
  }
  auto replies = co_await calls().ask_each(requests, long_deadline_s());
  throw_if_final(replies);
  bool met_damage = false;
  for (auto& reply : replies) met_damage |= reply.get();
  co_return met_damage;
}

}  // namespace sbx::checkpoint
