#include "store/new_archive.hpp"

#include <algorithm>

#include "store/earlier_results.hpp"
#include "store/held_runs.hpp"
#include "store/store_finder.hpp"

namespace sbx::checkpoint {
namespace {

/// Going by names, and apart from the parts that it was saved without.
bool has_files_of(const Store& archive, const Inventory& found, const Manifest& manifest) {
  const std::set there(found.pieces.begin(), found.pieces.end());
  const auto has_all = [&](const PieceSet& set) {
    for (int p = 0; p < std::ssize(set.pieces); ++p) {
      if (!there.contains({set.id, p})) return false;
    }
    return true;
  };
  const auto has_part = [&](const Manifest::Part& part) {
    if (std::ranges::count(manifest.missing, part.set) > 0 ||
        std::ranges::count(manifest.sets, part.set, &PieceSet::id) > 0)
      return true;
    const auto list = read_if_whole<PartList>(archive, list_name(part.set));
    return list && has_all(list->set);
  };
  return std::ranges::all_of(manifest.sets, has_all) &&
         std::ranges::all_of(manifest.parts(), has_part);
}

}  // namespace

bool copy_run(const Store& archive, const Path& source, std::uint64_t run,
              const std::string& fingerprint) {
  FileSystem& files = archive.files();
  const Store whole(files, source);
  const Store from(files,
                   whole.inventory().holds_run(run) ? source : source / find_set_aside(whole, run));
  std::map<SetId, Manifest> manifests;
  std::set<SetId> sets;
  const Inventory found = from.inventory();
  for (const SetId& id : found.manifests) {
    const auto manifest = read_if_whole<Manifest>(from, manifest_name(id));
    if (!manifest || id.incarnation.run() != run || !has_files_of(from, found, *manifest) ||
        (!manifest->fingerprint.empty() && manifest->fingerprint != fingerprint))
      continue;
    for (const PieceSet& set : manifest->sets) sets.insert(set.id);
    for (const auto& part : manifest->parts()) sets.insert(part.set);
    manifests.emplace(id, *manifest);
  }
  if (manifests.empty()) return false;
  const auto& [id, last] = *manifests.rbegin();
  const Store to(files, archive.root(),
                 std::max(id.incarnation, archive.owner().value_or(Incarnation{})));
  to.reclaim();
  from.lend(sets, to);
  Roster roster;
  roster.start.incarnation = id.incarnation;
  roster.start.fingerprint = last.fingerprint;
  roster.groups.push_back(last.machines);
  roster.archive = source;
  to.put(kRosterName, run, seal(roster));
  for (const auto& held : manifests)
    to.put(manifest_name(held.first), run, from.read_record(manifest_name(held.first)));
  to.put(kMarkName, run, seal(Mark{last.fingerprint, id}));
  return true;
}

void vacate(const Store& archive, const Incarnation& owner) {
  FileSystem& files = archive.files();
  if (archive.owner() != owner) return;
  // In one step, which a later start's claim makes fail. A crash leaves no half of a checkpoint.
  const Gate gate(files, archive.root(), owner);
  const Path checkpoints = archive.root() / kCheckpointsFolder;
  const Path bin = gate.path_of("vacated");
  files.rename(checkpoints / folder_name(owner), bin);
  remove_tree(files, bin.parent_path());
  files.remove(checkpoints);
  files.remove(bin.parent_path().parent_path());
}

}  // namespace sbx::checkpoint
