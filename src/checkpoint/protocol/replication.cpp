// The part of `Cluster` that gives pieces their copies, and finds the room for them.
#include <fmt/format.h>

#include <algorithm>
#include <cerrno>

#include "checkpoint/protocol/cluster.hpp"

namespace sbx::checkpoint {
namespace {

/// A source that fails would otherwise be tried against every machine.
constexpr int kMostRounds = 8;
constexpr double kLookEvery_s = 0.01;

/// Takes out, and returns, the holders that the piece can do without. The choice goes by names
/// alone, so that a branch and its original give up the same files.
std::vector<int> take_surplus(const Cluster& cluster, const Need& need) {
  std::vector<int> holders = need.holders();
  std::ranges::sort(holders, {}, [&](int machine) { return cluster.names()[machine]; });
  const std::int64_t first = (need.set->id.serial + need.rank) % std::max<int>(holders.size(), 1);
  std::rotate(holders.begin(), holders.begin() + first, holders.end());
  std::vector<int> surplus;
  for (const int machine : holders) {
    std::vector<int> rest = need.holders();
    std::erase(rest, machine);
    if (!cluster.meets(need.quota, rest)) continue;
    need.holders() = std::move(rest);
    surplus.push_back(machine);
  }
  return surplus;
}

Order order_for(const Cluster& cluster, const Need& need, const Copying& how, int reader) {
  Order order = cluster.order(*need.set, need.rank, reader);
  for (const int donor : need.donors)
    order.sources.push_back({cluster.placement().handler(need.rank, donor)});
  for (Source& source : order.sources) source.place = how.place;
  if (how.origin == Origin::memory) order.sources.assign(1, {need.rank, Place::machine});
  if (how.origin == Origin::archive) order.sources.push_back({reader, Place::archive});
  return order;
}

}  // namespace

bool Cluster::meets(Quota quota, const std::vector<int>& holders,
                    const std::set<int>& failed) const {
  return std::ssize(holders) >= std::min<int>(quota.wanted, std::ssize(names_)) &&
         (quota.wanted < 2 || !placement_.could_leave_rack(holders, failed));
}

Task<std::set<int>> Cluster::make_room(std::set<int> machines) {
  std::vector<int> ranks;
  for (const int machine : std::exchange(machines, {})) {
    std::ranges::copy_if(placement_.machines()[machine].ranks, std::back_inserter(ranks),
                         [this](int rank) { return !vacated_.contains(rank); });
  }
  if (ranks.empty()) co_return machines;
  std::ranges::sort(ranks);
  auto round = calls().ask_all(ranks, request::Vacate{}, deadline_s());
  const auto replies = co_await round;
  throw_if_final(replies);
  for (const auto& reply : replies) {
    if (reply.value) machines.insert(placement_.machine_of(reply.rank));
    if (!reply.error) vacated_.insert(reply.rank);
  }
  co_return machines;
}

std::optional<int> Cluster::next_holder(const Need& need, const Fallback& fallback,
                                        const std::vector<int>& planned,
                                        const std::set<int>& failed) const {
  for (const int machine : need.damaged) {
    if (!failed.contains(machine) && std::ranges::count(planned, machine) == 0) return machine;
  }
  if (meets(need.quota, planned, failed) && !fallback.is_lost_with(planned)) return std::nullopt;
  return placement_.next_holder(need.rank, need.shift, planned, failed);
}

Task<> Cluster::shed_once() {
  if (const bool has_shed = co_await shed_(); has_shed) ++sheddings_;
}

Task<bool> Cluster::shed(int since) {
  if (shed_ && shedding_.done() && sheddings_ == since) shedding_ = shed_once();
  while (!shedding_.done()) co_await scheduler().sleep(kLookEvery_s);
  shedding_.result();
  co_return sheddings_ > since;
}

Task<bool> Cluster::shed_copies(std::vector<Need>& needs, Place place,
                                std::function<bool()> agrees) {
  std::erase_if(needs,
                [](const Need& need) { return std::ssize(need.holders()) <= need.quota.wanted; });
  co_await check(needs, Reading::from_disk, place);
  std::map<int, request::Prune> prunes;
  for (const Need& need : needs) {
    for (const int machine : take_surplus(*this, need)) {
      request::Prune& prune = prunes[keepers_[machine]];
      prune.place = place;
      prune.retention.surplus.push_back({need.set->id, need.rank});
    }
  }
  if ((agrees && !agrees()) || prunes.empty()) co_return false;
  const request::Renew renew{place, patience_s(Haste::brisk)};
  co_await ask(keepers_, renew);
  throw_if_final(co_await calls().ask_each(prunes, deadline_s()));
  co_return true;
}

const Need* Cluster::find_short(const std::vector<Need>& needs, const std::set<int>& failed) const {
  const auto working = static_cast<int>(std::ssize(claimed_keepers()) - std::ssize(failed));
  const auto found = std::ranges::find_if(needs, [&](const Need& need) {
    return std::ssize(need.holders()) < need.quota.due(static_cast<int>(names_.size()), working);
  });
  return found == needs.end() ? nullptr : &*found;
}

Task<> Cluster::repair(std::vector<Need> needs, const Copying& how) {
  int most = 0;
  for (const Need& need : needs) most = std::max(most, need.quota.wanted);
  for (int copies = 2; copies < std::min<int>(most, std::ssize(names_)); ++copies) {
    std::vector<Need> first;
    for (const Need& need : needs) {
      const Quota quota{std::min(need.quota.wanted, copies), std::min(need.quota.least, copies)};
      if (std::ssize(need.holders()) < quota.wanted && need.damaged.empty())
        first.emplace_back(need).quota = quota;
    }
    auto early = replicate(std::move(first), how, long_deadline_s());
    co_await early;
  }
  auto rest = replicate(std::move(needs), how, long_deadline_s());
  co_await rest;
}

Task<> Cluster::replicate(std::vector<Need> needs, const Copying& how, double deadline_s) {
  const bool is_own = how.place == Place::machine;
  const auto is_excluded = [this](int machine) { return placement_.is_excluded(machine); };
  for (Need& need : needs) {
    std::ranges::copy_if(need.holders(), std::back_inserter(need.donors), is_excluded);
    std::erase_if(need.holders(), is_excluded);
    if (need.set->is_of_series()) need.quota = affordable_for_frames(need.quota);
  }
  const int sheddings = sheddings_;
  std::set<int> full;
  std::set<int> failed = how.barred;
  Haste haste = is_own ? Haste::brisk : Haste::patient;
  std::string failure = is_own ? "disks failed at the start" : "too few machines can take them";
  for (int round = 0; round < kMostRounds; ++round) {
    std::vector<std::pair<int, Order>> orders;
    std::vector<const Need*> owners;
    for (const Need& need : needs) {
      for (auto planned = need.holders();;) {
        const auto machine = next_holder(need, how.fallback, planned, failed);
        if (!machine) break;
        planned.push_back(*machine);
        const int rank = placement_.handler(need.rank, *machine);
        orders.emplace_back(rank, order_for(*this, need, how, rank));
        owners.push_back(&need);
      }
    }
    if (orders.empty()) break;
    const Failures failures = co_await copy(orders, how.place, deadline_s, haste);
    for (std::size_t i = 0; i < orders.size(); ++i) {
      const int machine = placement_.machine_of(orders[i].first);
      const auto& error = failures[i];
      if (!error) {
        owners[i]->holders().push_back(machine);
      } else if (failed.insert(machine).second) {
        failure = fmt::format("{}: {}", names_[machine], error->what());
        is_own ? suspect(machine) : world_->say(failure);
        if (is_own && error->kind() == Fault::disk_full) full.insert(machine);
      }
    }
    const std::set<int> cleared = co_await make_room(full);
    for (const int machine : cleared) failed.erase(machine);
    // Each rank makes room only once, so this ends.
    if (!cleared.empty()) --round;
    if (patience_s(haste) != kUntilHung && failed.size() > spare_disks()) {
      haste = Haste::patient;
      failed.clear();
    }
  }

  if (needs.empty()) co_return;
  if (const Need* need = find_short(needs, failed)) {
    bool has_room = false;
    if (!full.empty()) has_room = co_await shed(sheddings);
    if (!has_room) {
      throw TooFewCopies(fmt::format("a piece of step {} has {} of its {} copies ({})",
                                     need->set->id.step, need->holders().size(), need->quota.wanted,
                                     failure));
    }
    auto again = replicate(std::move(needs), how, deadline_s);
    co_return co_await again;
  }
  if (!is_own) co_return;
  const std::int64_t step = needs.back().set->id.step;
  const bool is_news = std::exchange(said_to_fail_, failed) != failed;
  if (failed.empty()) co_return;
  const std::string reason = fmt::format("{} machines could not take their copies for step {} ({})",
                                         failed.size(), step, failure);
  if (is_news) world_->say(reason);
  auto note = log(Event("copies_moved", step).with("reason", reason));
  co_await note;
}

}  // namespace sbx::checkpoint
