#include "store/earlier_results.hpp"

#include <fmt/format.h>

namespace sbx::checkpoint {

Path place_aside(const Path& archive, std::uint64_t run) {
  return archive / kEarlierFolder / fmt::format("{:08x}", run >> 32);
}

void set_aside(const Store& archive, const BranchFiles& result) {
  const Path root = place_aside(archive.root(), result.founder.run());
  archive.branch(root, result);
  Store(archive.files(), root, result.founder).reclaim();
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
