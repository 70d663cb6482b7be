#include "checkpoint/protocol/other_members.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <unordered_map>

#include "checkpoint/protocol/lookup.hpp"

namespace sbx::checkpoint {
namespace {

/// By the files' names. Only its list says how many pieces a part has, but all sets of one start
/// have as many.
Task<bool> has_parts(const Cluster& cluster, const Lookup& files, const Manifest& manifest) {
  std::map<Incarnation, PieceSet> samples{{manifest.state().id.incarnation, manifest.state()}};
  const auto parts = manifest.parts();
  for (const auto& part : parts) {
    if (std::ranges::count(manifest.sets, part.set, &PieceSet::id) > 0) continue;
    const std::vector<Source> sources = files.sources_of_list(part.set);
    if (sources.empty()) co_return false;
    if (!samples.contains(part.set.incarnation)) {
      const std::vector ranks{sources.front().rank};
      const request::GetRecord get{sources.front().place, list_name(part.set)};
      auto round = cluster.calls().ask_all(ranks, get, cluster.deadline_s());
      const auto replies = co_await round;
      const auto list =
          replies[0].error ? std::nullopt : unseal_if_whole<PartList>(replies[0].value);
      if (!list) co_return false;
      samples[part.set.incarnation] = list->set;
    }
    PieceSet& sample = samples[part.set.incarnation];
    sample.id = part.set;
    if (!files.has_all(sample)) co_return false;
  }
  co_return true;
}

/// Whether machines with no rank of this run may have a further checkpoint, or files that its
/// furthest lacks.
Task<bool> needs_other_members(const Cluster& cluster, const StoresFound& seen, SetId best,
                               Wanted& wanted) {
  Lookup files(cluster, seen);
  const std::optional<Manifest> manifest = co_await files.fetch(best);
  if (!manifest) co_return true;
  const auto is_there = [&](const PieceSet& set) { return files.has_all(set); };
  const auto is_here = [&](const std::string& name) {
    return std::ranges::count(cluster.names(), name) > 0;
  };
  if (std::ranges::all_of(manifest->sets, is_there)) wanted.restorable = best;
  for (const auto& part : manifest->parts()) wanted.parts.push_back(part.set);
  if (seen.last &&
      2 * std::ranges::count_if(seen.last->groups[0], is_here) < std::ssize(seen.last->groups[0])) {
    co_return true;
  }
  if (!std::ranges::all_of(manifest->sets, is_there)) co_return true;
  const bool is_whole = co_await has_parts(cluster, files, *manifest);
  co_return !is_whole;
}

/// Whether a piece of a kept array or a frame has one copy, going by the names of the files.
bool has_lone_old_piece(const StoresFound& found) {
  const std::vector<SetId> checkpoints = found.candidates();
  if (checkpoints.empty()) return false;
  const std::set states(checkpoints.begin(), checkpoints.end());
  std::map<SetId, std::unordered_map<int, int>> copies;
  for (const auto& store : found.machines) {
    if (!store) continue;
    for (const PieceId& piece : store->pieces) {
      if (piece.set > checkpoints.front() || states.contains(piece.set)) continue;
      ++copies[piece.set][piece.rank];
    }
  }
  return std::ranges::any_of(copies, [](const auto& set) {
    return std::ranges::any_of(set.second, [](const auto& piece) { return piece.second == 1; });
  });
}

}  // namespace

Task<Fetched> deal_fetch(const Cluster& cluster, request::Fetch fetch, std::vector<int> takers,
                         const std::set<PieceId>& present) {
  for (const Machine& machine : cluster.placement().machines())
    fetch.own_members.push_back(machine.member);
  Fetched all;
  int dealt_to = 0;
  // If a disk is full or fails, the pieces are dealt again among the others.
  while (!takers.empty() && std::ssize(takers) != dealt_to) {
    fetch.shares = dealt_to = static_cast<int>(takers.size());
    std::map<int, request::Fetch> asks;
    for (fetch.share = 0; fetch.share < fetch.shares; ++fetch.share)
      asks[takers[fetch.share]] = fetch;
    for (const PieceId& id : present)
      asks[takers[Wanted::share_of(id, fetch.shares)]].present.push_back(id);
    auto round = cluster.calls().ask_each(asks, cluster.long_deadline_s());
    const auto replies = co_await round;
    for (const auto& reply : replies) {
      if (reply.error) {
        cluster.world().say(reply.error->what());
        std::erase(takers, reply.rank);
      }
      all.files += reply.value.files;
      all.rescued += reply.value.rescued;
      all.witnesses = std::max(all.witnesses, reply.value.witnesses);
    }
  }
  if (all.files > 0) {
    cluster.world().say(
        fmt::format("{} files came from machines that have no rank of this run", all.files));
  }
  if (all.rescued > 0) {
    cluster.world().say(fmt::format(
        "taking in {} copies that the nodes have made since the last start", all.rescued));
  }
  co_return all;
}

Task<> take_rescued_copies(Cluster& cluster, StoresFound& found) {
  if (!cluster.settings().has_members || !has_lone_old_piece(found)) co_return;
  const request::TakeRescued take;
  auto round = cluster.calls().ask_all(cluster.claimed_keepers(), take, cluster.long_deadline_s());
  auto replies = co_await round;
  throw_if_final(replies);
  for (auto& reply : replies) {
    if (!reply.value) continue;
    found.machines[cluster.placement().machine_of(reply.rank)].value().pieces =
        std::move(reply.value->pieces);
    cluster.settings().has_taken_rescued = true;
  }
}

Task<bool> fetch_from_members(Cluster& cluster, const StoresFound& seen,
                              std::optional<SetId> visited) {
  const std::vector<SetId> candidates = seen.candidates();
  if (!cluster.settings().has_members || candidates.empty()) co_return false;
  const SetId best = visited.value_or(candidates.front());
  request::Fetch fetch;
  if (const bool needs = co_await needs_other_members(cluster, seen, best, fetch); !needs)
    co_return false;
  fetch.run = best.incarnation.run();
  if (seen.last) fetch.last = seen.last->start.incarnation;
  std::vector<int> takers;
  std::set<PieceId> present;
  for (std::size_t m = 0; m < seen.machines.size(); ++m) {
    const auto& store = seen.machines[m];
    if (!store) continue;
    present.insert(store->pieces.begin(), store->pieces.end());
    if ((store->manifests.empty() && !visited) || store->holds_run(fetch.run))
      takers.push_back(cluster.keepers()[m]);
  }
  auto dealt = deal_fetch(cluster, fetch, takers, present);
  const Fetched fetched = co_await dealt;
  cluster.settings().has_taken_rescued |= fetched.files + fetched.rescued > 0;
  auto& witnesses = cluster.settings().far_witnesses;
  if (!visited) witnesses = std::max(witnesses, fetched.witnesses);
  co_return fetched.files + fetched.rescued > 0;
}

}  // namespace sbx::checkpoint
