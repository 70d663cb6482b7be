#include "store/earlier_results.hpp"

#include <fmt/format.h>

#include "base/checksum.hpp"
#include "store/held_runs.hpp"

namespace sbx::checkpoint {

Path place_aside(const Path& archive, std::uint64_t run) {
  return archive / kEarlierFolder / fmt::format("{:08x}", run >> 32);
}

std::uint64_t key_of_folder(const std::string& folder) {
  return base::checksum(std::as_bytes(std::span(folder)));
}

std::string find_by_key(const Store& archive, std::uint64_t run, const Incarnation& marked,
                        std::uint64_t key) {
  for (const std::string& name : archive.files().list(archive.root() / kEarlierFolder)) {
    const Path place = Path(kEarlierFolder) / name;
    const auto mark = Store(archive.files(), archive.root() / place).inventory().mark;
    if (mark && mark->saved.incarnation == marked) return place;
  }
  const Store aside(archive.files(), place_aside(archive.root(), key));
  return aside.inventory().holds_run(run) ? place_aside({}, key) : Path();
}

void set_aside(const Store& archive, const BranchFiles& result, std::uint64_t key) {
  const Path root = place_aside(archive.root(), key);
  BranchFiles pieces = result;
  pieces.manifests.clear();
  archive.branch(root, pieces);
  const Store aside(archive.files(), root, result.founder);
  aside.reclaim();
  // A reader may look here at any time, so a manifest gets its name only once it is whole.
  for (const auto& [name, bytes] : result.manifests) aside.put(name, result.founder.run(), bytes);
}

// A copy of such a run's folder goes on in that archive in its turn.
std::string find_set_aside(const Store& archive, std::uint64_t run) {
  for (const std::string& name : archive.files().list(archive.root() / kEarlierFolder)) {
    const Path place = Path(kEarlierFolder) / name;
    const Store inner(archive.files(), archive.root() / place);
    if (inner.inventory().holds_run(run)) return place;
    if (const std::string deeper = find_set_aside(inner, run); !deeper.empty())
      return place / deeper;
  }
  return "";
}

bool copy_run(const Store& archive, const Path& source, std::uint64_t run) {
  FileSystem& files = archive.files();
  const Store whole(files, source);
  const Store from(files,
                   whole.inventory().holds_run(run) ? source : source / find_set_aside(whole, run));
  std::map<SetId, Manifest> manifests;
  std::set<SetId> sets;
  for (const SetId& id : from.inventory().manifests) {
    const auto manifest = read_if_whole<Manifest>(from, manifest_name(id));
    if (!manifest || id.incarnation.run() != run) continue;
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

}  // namespace sbx::checkpoint
