#include "checkpoint/protocol/cluster.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <numeric>

#include "base/assert.hpp"

namespace sbx::checkpoint {
namespace {

/// A source that fails would otherwise be tried against every machine.
constexpr int kMostRounds = 8;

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

/// Items are matched by name. Bytes that were not saved are as good as empty ones.
void require_same_items(const Wants& wants, const PieceSet& set) {
  const auto wanted = [&](const Item& item) { return wants.find(item).has_value(); };
  const auto stored = [&](const Item& item) {
    return item.kind == ItemKind::bytes || std::ranges::count(set.items, item) > 0;
  };
  if (std::ranges::all_of(set.items, wanted) && std::ranges::all_of(wants.items, stored)) return;
  throw Error(Exit::bad_input,
              fmt::format("the checkpoint of step {} holds {}, but the program asks for {}",
                          set.id.step, describe(set.items), describe(wants.items)));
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

Cluster::Cluster(World& world, Member& member, Placement placement, Settings settings)
    : world_(&world),
      member_(&member),
      placement_(std::move(placement)),
      settings_(std::move(settings)),
      ranks_(placement_.rank_count()) {
  std::iota(ranks_.begin(), ranks_.end(), 0);
  for (const Machine& machine : placement_.machines()) {
    keepers_.push_back(machine.ranks.front());
    names_.push_back(machine.name);
  }
}

Task<> Cluster::log(Event event) const {
  auto round = calls().ask_all(keepers_, request::Log{std::move(event)}, deadline_s());
  co_await round;
}

Task<> Cluster::warn(Event event, const std::string& reason) const {
  world_->say(reason);
  return log(event.with("reason", reason));
}

std::vector<int> Cluster::claimed_keepers() const {
  std::vector<int> claimed = keepers_;
  std::erase_if(claimed,
                [&](int rank) { return placement_.is_excluded(placement_.machine_of(rank)); });
  return claimed;
}

Task<std::vector<std::string>> Cluster::put_on_majority(std::string name, Buffer bytes) const {
  auto round = calls().ask_all(
      claimed_keepers(), request::PutRecord{Place::machine, name, std::move(bytes)}, deadline_s());
  const auto replies = co_await round;
  throw_if_final(replies);
  std::vector<std::string> holders;
  std::string failure = "disks failed at the start";
  for (const auto& reply : replies) {
    const std::string& machine = names_[placement_.machine_of(reply.rank)];
    if (reply.error) {
      failure = fmt::format("{}: {}", machine, reply.error->what());
    } else {
      holders.push_back(machine);
    }
  }
  // A majority of two or more machines is at least two.
  if (2 * holders.size() <= names_.size()) {
    throw Error(Exit::halted, fmt::format("only {} of {} machines could write {} ({})",
                                          holders.size(), names_.size(), name, failure));
  }
  co_return holders;
}

Task<std::string> Cluster::put_outside(Place place, std::string name, Buffer bytes) const {
  if (!(place == Place::out ? settings_.has_out : settings_.has_archive)) co_return "";
  auto put = calls().ask(0, request::PutRecord{place, name, std::move(bytes)}, deadline_s());
  try {
    co_await put;
  } catch (const Error& error) {
    if (error.exit() == Exit::fenced) throw;
    co_return error.what();
  }
  co_return "";
}

Task<> Cluster::prune(Place place, Retention retention) const {
  const std::vector<int> root(1, 0);
  auto round = calls().ask_all(place == Place::machine ? claimed_keepers() : root,
                               request::Prune{place, std::move(retention)}, deadline_s());
  co_await round;
}

Task<Failures> Cluster::copy(std::vector<std::pair<int, Order>> orders,
                             std::optional<Place> destination, double deadline_s) const {
  std::map<int, request::Copy> requests;
  std::map<int, std::vector<std::size_t>> places;
  for (std::size_t i = 0; i < orders.size(); ++i) {
    auto& [rank, order] = orders[i];
    requests[rank].destination = destination;
    requests[rank].orders.push_back(std::move(order));
    places[rank].push_back(i);
  }
  auto replies = co_await calls().ask_each(requests, deadline_s);
  throw_if_final(replies);
  Failures failures(orders.size());
  for (auto& reply : replies) {
    const auto& own = places[reply.rank];
    for (std::size_t i = 0; i < own.size(); ++i) failures[own[i]] = reply.get().at(i);
  }
  co_return failures;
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

Task<> Cluster::replicate(PieceSet& set, int wanted, const Fallback& fallback, Origin origin,
                          int shift, double deadline_s) const {
  std::set<int> failed;
  std::string failure = "disks failed at the start";
  for (int round = 0; round < kMostRounds; ++round) {
    std::vector<std::pair<int, Order>> orders;
    for (int p = 0; p < std::ssize(set.pieces); ++p) {
      for (auto planned = set.pieces[p].holders;
           std::ssize(planned) < wanted || fallback.is_lost_with(planned);) {
        const auto machine = placement_.next_holder(p, shift, planned, failed);
        if (!machine) break;
        planned.push_back(*machine);
        const int rank = placement_.handler(p, *machine);
        auto& sources = orders.emplace_back(rank, order(set, p, rank)).second.sources;
        if (origin == Origin::memory) sources.assign(1, {p, Place::machine});
        if (origin == Origin::archive) sources.push_back({rank, Place::archive});
      }
    }
    if (orders.empty()) break;
    const Failures failures = co_await copy(orders, Place::machine, deadline_s);
    for (std::size_t i = 0; i < orders.size(); ++i) {
      const int machine = placement_.machine_of(orders[i].first);
      if (failures[i].empty()) {
        set.pieces[orders[i].second.id.rank].holders.push_back(machine);
      } else if (failed.insert(machine).second) {
        failure = fmt::format("{}: {}", names_[machine], failures[i]);
      }
    }
  }

  const auto needed = std::min<std::size_t>(settings_.copies, names_.size());
  for (const PieceEntry& piece : set.pieces) {
    if (piece.holders.size() >= needed) continue;
    throw Error(Exit::halted, fmt::format("a piece has {} of its {} copies ({})",
                                          piece.holders.size(), needed, failure));
  }
  if (failed.empty()) co_return;
  auto note = warn(Event("copies_moved", set.id.step),
                   fmt::format("{} machines could not take their copies for step {} ({})",
                               failed.size(), set.id.step, failure));
  co_await note;
}

Task<> Cluster::load(std::vector<const PieceSet*> sets) const {
  auto wanted = co_await calls().ask_all(ranks_, request::Want{}, deadline_s());
  std::map<int, request::Load> requests;
  for (auto& reply : wanted) {
    request::Load& load = requests[reply.rank];
    load.items = sets.front()->items;
    for (const PieceSet* set : sets) {
      SBX_ASSERT(set->items == load.items);
      for (const int p : pieces_for(reply.get(), *set, reply.rank, placement_.rank_count())) {
        load.orders.push_back(order(*set, p, reply.rank));
      }
    }
  }
  auto replies = co_await calls().ask_each(requests, long_deadline_s());
  throw_if_final(replies);
  for (auto& reply : replies) reply.get();
}

}  // namespace sbx::checkpoint
