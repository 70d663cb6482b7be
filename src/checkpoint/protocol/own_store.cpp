#include "checkpoint/protocol/own_store.hpp"

#include <algorithm>
#include <map>

#include "checkpoint/protocol/archiver.hpp"
#include "checkpoint/protocol/lookup.hpp"
#include "checkpoint/protocol/restore.hpp"

namespace sbx::checkpoint {
namespace {

/// The run that the folder's last mark names, or else the one in its store on some machine.
std::optional<std::uint64_t> run_of_folder(const StoresFound& seen) {
  std::optional<SetId> marked;
  for (const Inventory& out : seen.outs) {
    if (out.mark && out.mark->saved > marked) marked = out.mark->saved;
  }
  if (marked) return marked->incarnation.run();
  for (const auto& store : seen.machines) {
    if (store && !store->manifests.empty()) return store->manifests.front().incarnation.run();
  }
  return std::nullopt;
}

/// The latest start to have taken a store that holds the run.
Incarnation last_owner(const StoresFound& seen, std::uint64_t run) {
  Incarnation last;
  for (const auto& store : seen.machines) {
    if (store && store->holds_run(run)) last = std::max(last, store->owner);
  }
  return last;
}

/// The best first.
std::vector<SetId> checkpoints_of(const StoresFound& seen, std::uint64_t run) {
  std::set<SetId> all;
  for (const auto& store : seen.machines) {
    if (store) all.insert(store->manifests.begin(), store->manifests.end());
  }
  std::erase_if(all, [=](const SetId& id) { return id.incarnation.run() != run; });
  return best_first(all);
}

/// Whether the run was finished in a folder of this name, which has since been moved or removed.
Task<bool> is_predecessors(const Cluster& cluster, const StoresFound& seen, std::uint64_t run) {
  const auto is_used = [](const Inventory& out) { return out.owner != Incarnation{}; };
  const std::vector<SetId> checkpoints = checkpoints_of(seen, run);
  if (seen.outs.empty() || std::ranges::any_of(seen.outs, is_used) || checkpoints.empty())
    co_return false;
  Lookup files(cluster, seen);
  const std::optional<Manifest> newest = co_await files.fetch(checkpoints.front());
  if (!newest || newest->machines.empty() || !cluster.settings().is_finished(*newest))
    co_return false;
  // Unless the machine that left the mark is here with its disk, the mark may have gone with that.
  const auto marker = std::ranges::find(cluster.names(), newest->machines.front());
  if (marker == cluster.names().end()) co_return false;
  const auto& store = seen.machines[marker - cluster.names().begin()];
  co_return store.has_value() && store->holds_run(run);
}

Task<bool> is_copy(const Cluster& cluster, std::uint64_t run) {
  const request::FindOriginal find{run};
  auto round = cluster.calls().ask_all(cluster.keepers(), find, cluster.deadline_s());
  const auto replies = co_await round;
  throw_if_final(replies);
  co_return std::ranges::any_of(replies, [](const auto& reply) { return reply.value; });
}

/// An archive that only the run's id ties to this folder would be closed to a branch.
bool is_tied_to_archive(const Cluster& cluster, const StoresFound& seen, std::uint64_t run) {
  return seen.archive && seen.archive->holds_run(run) &&
         is_anothers(*seen.archive, {}, cluster.settings());
}

}  // namespace

Task<> enter(const Cluster& cluster, std::optional<Entry> entry) {
  const request::Enter enter{entry};
  auto round = cluster.calls().ask_all(cluster.ranks(), enter, cluster.deadline_s());
  auto replies = co_await round;
  for (auto& reply : replies) reply.get();
}

Task<bool> branch_off(Cluster& cluster, const StoresFound& seen, std::vector<SetId> checkpoints) {
  if (checkpoints.empty()) co_return false;
  std::ranges::sort(checkpoints);
  request::Branch branch;
  branch.founder = {checkpoints.back().incarnation.number + 1, cluster.world().random()};
  // Only the manifests are named anew, since their names say which run a store holds.
  std::map<SetId, SetId> names;
  Retention needed;
  Lookup files(cluster, seen);
  for (const SetId& id : checkpoints) {
    std::optional<Manifest> manifest = co_await files.fetch(id);
    if (!manifest) continue;
    if (!manifest->summary.cut.is_empty()) co_return false;
    retain(needed, *manifest);
    const auto parent = names.find(manifest->parent.value_or(SetId{}));
    manifest->parent = parent == names.end() ? std::nullopt : std::optional(parent->second);
    const SetId name{branch.founder, std::ssize(names) + 1, id.step};
    manifest->own_id = names[id] = name;
    branch.manifests.push_back({manifest_name(name), seal(*manifest)});
  }
  if (names.empty()) co_return false;
  branch.sets = std::move(needed.pieces);

  auto round = cluster.calls().ask_all(cluster.keepers(), branch, cluster.deadline_s());
  const auto replies = co_await round;
  throw_if_final(replies);
  for (const auto& reply : replies) {
    if (reply.error) cluster.world().say(reply.error->what());
  }
  const Entry entry{branch.founder.run(), true};
  co_await enter(cluster, entry);
  cluster.set_follows(true);
  co_return true;
}

// Only some machines may know the run, as when one alone sees the mark, so the others are told.
Task<StoresFound> find_own_stores(Cluster& cluster) {
  StoresFound seen = co_await inspect_stores(cluster);
  const auto run = run_of_folder(seen);
  if (!cluster.settings().shares_stores || cluster.follows() || !run) co_return seen;

  bool is_shared = co_await is_predecessors(cluster, seen, *run);
  const auto lacks_it = [&](const auto& store) { return store && !store->holds_run(*run); };
  if (std::ranges::any_of(seen.machines, lacks_it)) {
    const StoresFound named = seen;
    Entry entry{*run, false};
    co_await enter(cluster, entry);
    seen = co_await inspect_stores(cluster);
    const auto owner = [](const auto& store) { return store ? store->owner : Incarnation{}; };
    cluster.set_follows(!std::ranges::equal(named.machines, seen.machines, {}, owner, owner));
    if (last_owner(seen, *run) > last_owner(named, *run)) {
      is_shared = co_await is_copy(cluster, *run);
      // What lies under the folder's present name is of a folder that had the name before.
      entry.keeps_apart = std::ranges::any_of(named.machines, [&](const auto& store) {
        return lacks_it(store) && !store->manifests.empty();
      });
    }
    if (entry.keeps_apart) {
      co_await enter(cluster, entry);
      seen = co_await inspect_stores(cluster);
    }
  }
  if (!is_shared || is_tied_to_archive(cluster, seen, *run)) co_return seen;
  auto branching = branch_off(cluster, seen, checkpoints_of(seen, *run));
  if (const bool has_branched = co_await branching; !has_branched) co_return seen;
  co_return co_await inspect_stores(cluster);
}

// A machine that misses this is told again at the next start.
Task<> adopt_stores(const Cluster& cluster) {
  const request::Adopt adopt;
  auto round = cluster.calls().ask_all(cluster.keepers(), adopt, cluster.deadline_s());
  throw_if_final(co_await round);
}

}  // namespace sbx::checkpoint
