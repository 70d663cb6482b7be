#include "store/earlier_results.hpp"

#include <fmt/format.h>

#include "base/checksum.hpp"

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

}  // namespace sbx::checkpoint
