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

}  // namespace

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

std::optional<int> Cluster::next_holder(const Need& need, const Placement& ring,
                                        const Fallback& fallback, const std::vector<int>& planned,
                                        const std::set<int>& failed) const {
  for (const int machine : need.damaged) {
    if (!failed.contains(machine) && std::ranges::count(planned, machine) == 0) return machine;
  }
  if (need.has_enough(ring, planned, failed)) return std::nullopt;
  if (withholds_extras_ && std::ssize(planned) >= need.quota.least) return std::nullopt;
  if (ring.meets(need.quota.wanted, planned, failed) && !fallback.is_lost_with(planned))
    return std::nullopt;
  if (need.taker && !failed.contains(*need.taker) && std::ranges::count(planned, *need.taker) == 0)
    return need.taker;
  const Aim aim{need.rank, need.quota.wanted, need.shift, is_in_group(need.quota)};
  return ring.next_holder(aim, planned, failed);
}

Task<std::set<int>> Cluster::top_up(std::vector<Need> needs, Place place, const Placement& ring,
                                    const Fallback& fallback, std::set<int> failed) {
  const Fallback none;
  // Each failure rules out a machine, or is the first to show a piece's damage, so this ends.
  for (int copies = 2; !needs.empty();) {
    std::vector<std::pair<int, Order>> orders;
    std::vector<Need> ordered;
    for (Need& need : std::exchange(needs, {})) {
      const auto machine = next_holder(need, ring, need.set->is_of_series() ? none : fallback,
                                       need.holders(), failed);
      if (!machine || (need.holders().empty() && need.donors.empty())) continue;
      if (std::ssize(need.holders()) >= copies) {
        needs.push_back(std::move(need));
        continue;
      }
      const int rank = placement_.handler(need.rank, *machine);
      auto& sources = orders.emplace_back(rank, order(*need.set, need.rank, rank)).second.sources;
      std::stable_partition(sources.begin(), sources.end(), [&](const Source& source) {
        return placement_.machine_of(source.rank) == need.giver;
      });
      for (const int donor : need.donors) sources.push_back({placement_.handler(need.rank, donor)});
      for (Source& source : sources) source.place = place;
      orders.back().second.is_paced = false;
      ordered.push_back(std::move(need));
    }
    if (orders.empty()) ++copies;
    const Failures failures = co_await copy(orders, place, long_deadline_s());
    for (std::size_t i = 0; i < orders.size(); ++i) {
      const int machine = placement_.machine_of(orders[i].first);
      const auto& failure = failures[i];
      note_if_full(failure);
      std::vector<Need> one(1, ordered[i]);
      if (!failure) one[0].holders().push_back(machine);
      bool is_at_fault = failure && !failed.contains(machine);
      if (is_at_fault && failure->kind() != Fault::disk_full && one[0].damaged.empty()) {
        co_await check(one, Reading::cached, place);
        is_at_fault = one[0].damaged.empty();
      }
      needs.push_back(std::move(one[0]));
      if (!is_at_fault) continue;
      failed.insert(machine);
      world_->say(fmt::format("{}: {}", names_[machine], failure->what()));
    }
  }
  co_return failed;
}

Task<> Cluster::fetch_from_archive(std::vector<Need>& needs, const std::set<int>& failed) {
  std::vector<std::pair<int, Order>> wave;
  std::vector<Need*> owners;
  const bool goes_on =
      std::ranges::any_of(needs, [](const Need& need) { return !need.holders().empty(); });
  for (auto need = needs.begin(); settings_.has_archive && need != needs.end();) {
    for (; need != needs.end() && wave.size() < fetches_at_once_; ++need) {
      if (!need->holders().empty() || !need->donors.empty()) continue;
      const auto machine = placement_.next_holder({need->rank, 1}, {}, failed);
      if (!machine) co_return;
      const int rank = placement_.handler(need->rank, *machine);
      wave.emplace_back(rank, order(*need->set, need->rank, rank)).second.sources = {
          {rank, Place::archive}};
      owners.push_back(&*need);
    }
    const Failures failures = co_await copy(wave, Place::machine, long_deadline_s());
    for (std::size_t i = 0; i < wave.size(); ++i) {
      if (!failures[i]) owners[i]->holders().push_back(placement_.machine_of(wave[i].first));
    }
    if (std::ranges::all_of(failures, [](const auto& each) { return each.has_value(); })) co_return;
    if (goes_on) world().kept_work();
    fetches_at_once_ = std::max(fetches_at_once_, 2 * wave.size());
    wave.clear();
    owners.clear();
  }
}

Task<> Cluster::log_seats(const Placement& ring, Place place) const {
  const std::string by = folder_name(participant_->incarnation().value());
  std::map<int, request::Log> notes;
  for (std::int64_t seat = 0; const int machine : ring.ring()) {
    Event event("seated", 0);
    event.with("by", by).with("place", seat++).with("places", std::ssize(ring.ring()));
    event.with("rack", ring.machines()[machine].rack);
    notes[keepers_[machine]] = {std::move(event), Sync::no, patience_s(Haste::brisk), place};
  }
  auto round = calls().ask_each(notes, deadline_s());
  co_await round;
}

Task<> Cluster::shed_once(const PieceSet* stopped) {
  if (const bool has_shed = co_await shed_(stopped); has_shed) ++sheddings_;
}

Task<bool> Cluster::shed(int since, const PieceSet* stopped) {
  if (shed_ && shedding_.done() && sheddings_ == since) shedding_ = shed_once(stopped);
  while (!shedding_.done()) co_await scheduler().sleep(kLookEvery_s);
  shedding_.result();
  co_return sheddings_ > since;
}

void Cluster::choose_surplus(const Need& need, std::map<int, std::vector<PieceId>>& surplus) const {
  std::vector<int> holders = need.holders();
  std::ranges::sort(holders, {}, [this](int machine) { return names_[machine]; });
  const std::int64_t first = (need.set->id.serial + need.rank) % std::max<int>(holders.size(), 1);
  std::rotate(holders.begin(), holders.begin() + first, holders.end());
  for (const int machine : holders) {
    std::vector<int> rest = need.holders();
    std::erase(rest, machine);
    if (!placement_.meets(need.quota.wanted, rest)) continue;
    need.holders() = std::move(rest);
    surplus[machine].push_back({need.set->id, need.rank});
  }
}

Task<> Cluster::delete_copies(std::map<int, std::vector<PieceId>> by_machine, Place place) const {
  std::map<int, request::Prune> prunes;
  for (auto& [machine, pieces] : by_machine)
    prunes[keepers_[machine]] = {place, {{}, {}, {}, std::move(pieces)}};
  const request::Renew renew{place, patience_s(Haste::brisk)};
  throw_if_final(co_await calls().ask_all(keepers_, renew, deadline_s()));
  throw_if_final(co_await calls().ask_each(prunes, deadline_s()));
}

Task<bool> Cluster::shed_copies(std::vector<Need> needs, Place place) {
  std::erase_if(needs,
                [](const Need& need) { return std::ssize(need.holders()) <= need.quota.wanted; });
  co_await check(needs, Reading::from_disk, place);
  std::map<int, std::vector<PieceId>> surplus;
  for (const Need& need : needs) choose_surplus(need, surplus);
  if (surplus.empty()) co_return false;
  auto deletion = delete_copies(std::move(surplus), place);
  co_await deletion;
  co_return true;
}

const Need* Cluster::find_short(const std::vector<Need>& needs, const std::set<int>& failed) const {
  const auto working = static_cast<int>(std::ssize(claimed_keepers()) - std::ssize(failed));
  const auto found = std::ranges::find_if(needs, [&](const Need& need) {
    const int due = affordable(need.quota).due(static_cast<int>(names_.size()), working);
    return std::ssize(need.holders()) < std::min(due, need.enough);
  });
  return found == needs.end() ? nullptr : &*found;
}

Task<> Cluster::replicate(std::vector<Need> needs, const Fallback& fallback, Origin origin,
                          double deadline_s) {
  const auto is_excluded = [this](int machine) { return placement_.is_excluded(machine); };
  for (Need& need : needs) {
    std::ranges::copy_if(need.holders(), std::back_inserter(need.donors), is_excluded);
    std::erase_if(need.holders(), is_excluded);
    if (need.set->is_of_series()) need.quota = affordable_for_frames(need.quota);
  }
  const int sheddings = sheddings_;
  std::set<int> full;
  std::set<int> failed;
  Haste haste = Haste::brisk;
  std::string failure = "disks failed at the start";
  for (int round = 0; round < kMostRounds; ++round) {
    std::vector<std::pair<int, Order>> orders;
    std::vector<const Need*> owners;
    // A full disk still has its copies of the parent, but any other that fails may not.
    std::set<int> broken;
    std::ranges::set_difference(failed, full, std::inserter(broken, broken.end()));
    const Fallback left = fallback.without(broken);
    for (const Need& need : needs) {
      for (auto planned = need.holders();;) {
        const auto machine = next_holder(need, placement_, left, planned, failed);
        if (!machine) break;
        planned.push_back(*machine);
        const int rank = placement_.handler(need.rank, *machine);
        auto& sources = orders.emplace_back(rank, order(*need.set, need.rank, rank)).second.sources;
        for (const int donor : need.donors)
          sources.push_back({placement_.handler(need.rank, donor)});
        if (origin == Origin::memory) sources.assign(1, {need.rank, Place::machine});
        if (origin == Origin::archive) sources.push_back({rank, Place::archive});
        owners.push_back(&need);
      }
    }
    if (orders.empty()) break;
    const Failures failures = co_await copy(orders, Place::machine, deadline_s, haste);
    for (std::size_t i = 0; i < orders.size(); ++i) {
      const int machine = placement_.machine_of(orders[i].first);
      const auto& error = failures[i];
      if (!error) {
        owners[i]->holders().push_back(machine);
      } else if (failed.insert(machine).second) {
        suspect(machine);
        failure = fmt::format("{}: {}", names_[machine], error->what());
        if (error->kind() == Fault::disk_full) full.insert(machine);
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
    if (!full.empty()) has_room = co_await shed(sheddings, need->set);
    if (!has_room) {
      throw Error(Exit::halted,
                  fmt::format("a piece of step {} has {} of its {} copies ({})", need->set->id.step,
                              need->holders().size(), need->quota.wanted, failure));
    }
    auto again = replicate(std::move(needs), fallback, origin, deadline_s);
    co_return co_await again;
  }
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
