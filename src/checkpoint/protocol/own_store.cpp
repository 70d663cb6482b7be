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

/// Whether the run is that of a folder of this name which has since been moved or removed, and this
/// start is not just its next job.
Task<bool> is_predecessors(const Cluster& cluster, const StoresFound& seen, std::uint64_t run) {
  const auto is_used = [](const Inventory& out) { return out.owner != Incarnation{}; };
  const std::vector<SetId> checkpoints = checkpoints_of(seen, run);
  if (seen.outs.empty() || std::ranges::any_of(seen.outs, is_used) || checkpoints.empty())
    co_return false;
  Lookup files(cluster, seen);
  const std::optional<Manifest> newest = co_await files.fetch(checkpoints.front());
  if (!newest || newest->machines.empty()) co_return false;
  const Stage stage = cluster.settings().stage_of(*newest);
  if (!stage.is_finished && stage.request == cluster.settings().request) co_return false;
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

/// With no fingerprint only a run's id ties an archive to it, and a branch has files with its
/// original's id. The archive stays the original's for as long as that has a folder.
Task<> note_archives_owner(Cluster& cluster, const StoresFound& seen) {
  if (!seen.archive || seen.archive->manifests.empty() || !cluster.settings().shares_fingerprint)
    co_return;
  const std::uint64_t run = seen.archive->manifests.front().incarnation.run();
  const auto has_saved = [](const auto& store) { return store && !store->manifests.empty(); };
  if (!std::ranges::any_of(seen.machines, has_saved) || !checkpoints_of(seen, run).empty())
    co_return;
  if (const bool has_folder = co_await is_copy(cluster, run); has_folder)
    cluster.settings().archives_owner = run;
}

/// Those that can be read, with a new run's names. Only the names of manifests say which run a
/// store holds.
Task<std::vector<Manifest>> renamed(Lookup& files, std::vector<SetId> checkpoints,
                                    Incarnation founder) {
  std::vector<Manifest> manifests;
  std::map<SetId, SetId> names;
  std::uint64_t alias = 0;
  for (const SetId& id : checkpoints) {
    std::optional<Manifest> manifest = co_await files.fetch(id);
    if (!manifest) continue;
    if (!manifest->summary.cut.links.empty()) alias = manifest->name_in_cuts();
    const auto parent = names.find(manifest->parent.value_or(SetId{}));
    manifest->parent = parent == names.end() ? std::nullopt : std::optional(parent->second);
    const SetId name{founder, std::ssize(names) + 1, id.step};
    manifest->own_id = names[id] = name;
    manifests.push_back(std::move(*manifest));
  }
  for (Manifest& manifest : manifests) manifest.alias = alias;
  co_return manifests;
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
  Lookup files(cluster, seen);
  auto renaming = renamed(files, std::move(checkpoints), branch.founder);
  const std::vector<Manifest> manifests = co_await renaming;
  if (manifests.empty()) co_return false;
  Retention needed;
  for (const Manifest& manifest : manifests) {
    retain(needed, manifest);
    branch.manifests.push_back({manifest_name(manifest.id()), seal(manifest)});
  }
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

namespace {

// Only some machines may know the run, as when one alone sees the mark, so the others are told.
Task<StoresFound> enter_own_stores(Cluster& cluster) {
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
  if (!is_shared) co_return seen;
  auto branching = branch_off(cluster, seen, checkpoints_of(seen, *run));
  if (const bool has_branched = co_await branching; !has_branched) co_return seen;
  co_return co_await inspect_stores(cluster);
}

}  // namespace

Task<StoresFound> find_own_stores(Cluster& cluster) {
  StoresFound seen = co_await enter_own_stores(cluster);
  if (cluster.settings().shares_stores) co_await note_archives_owner(cluster, seen);
  co_return seen;
}

// A machine that misses this is told again at the next start.
Task<> adopt_stores(const Cluster& cluster) {
  const request::Adopt adopt;
  auto round = cluster.calls().ask_all(cluster.keepers(), adopt, cluster.deadline_s());
  throw_if_final(co_await round);
}

}  // namespace sbx::checkpoint
