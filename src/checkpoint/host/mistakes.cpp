#include "checkpoint/host/mistakes.hpp"

#include <fmt/format.h>

#include <map>
#include <mutex>

namespace sbx::checkpoint {
namespace {

std::mutex mutex;

/// For each archive, and each store of a run with no folder, the folder of the first run there.
std::map<Path, Path>& first_outs() {
  static std::map<Path, Path> outs;
  return outs;
}

}  // namespace

void require_no_overlap(const comm::Communicator& comm, const Wants& wants) {
  const auto count = std::ssize(wants.items);
  comm.refuse_together(count == comm.all_reduce(count, MPI_MAX)
                           ? ""
                           : fmt::format("rank {} protects fewer items than another", comm.rank()));
  std::string complaint;
  for (std::size_t i = 0; i < wants.items.size(); ++i) {
    const Box mine = wants.items[i].kind == ItemKind::bytes ? Box{} : wants.boxes[i];
    const auto boxes = comm.all_gather(mine);
    for (int other = 0; other < comm.rank() && complaint.empty(); ++other) {
      if (volume(intersect(mine, boxes[other]).extent) == 0) continue;
      complaint = fmt::format("the boxes of {} on ranks {} and {} overlap; check their origins",
                              wants.items[i].name, other, comm.rank());
    }
  }
  comm.refuse_together(complaint);
}

std::string note_use(const Roots& roots) {
  const std::scoped_lock lock(mutex);
  const Path& out = roots[Place::out];
  if (out.empty() && !first_outs().try_emplace(roots[Place::machine], out).second) {
    return fmt::format(
        "an earlier Run of this program has used the store {}, and this one would "
        "resume it. Give each Run a checkpoint folder of its own",
        roots[Place::machine].string());
  }
  const Path& archive = roots[Place::archive];
  if (archive.empty() || first_outs().try_emplace(archive, out).first->second == out) return {};
  return fmt::format(
      "an earlier Run of this program has used the archive {}, and this one would "
      "resume it. Give each Run an archive of its own",
      archive.string());
}

}  // namespace sbx::checkpoint
