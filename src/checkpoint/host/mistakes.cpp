#include "checkpoint/host/mistakes.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <mutex>

#include "comm/deferral.hpp"

#include "base/checksum.hpp"

namespace sbx::checkpoint {
namespace {

std::mutex mutex;

/// For each archive, and each store of a run with no folder, the folder of the first run there.
std::map<Path, Path>& first_outs() {
  static std::map<Path, Path> outs;
  return outs;
}

std::string describe(const Item& item) {
  if (item.kind == ItemKind::bytes) return item.name + " (bytes)";
  Index3 grid = item.grid;
  grid[2] /= item.is_complex ? 2 : 1;
  return fmt::format("{} ({}{}{}, {})", item.name,
                     item.kind == ItemKind::wave_pair ? "a wave pair of " : "",
                     item.is_complex ? "complex" : "float",
                     (item.is_complex ? 16 : 8) * item.value_bytes, fmt::join(grid, " x "));
}

/// What `one` has and `other` lacks.
std::string surplus(const std::vector<Item>& one, const std::vector<Item>& other) {
  std::vector<std::string> texts;
  for (const Item& item : one) {
    const auto found = std::ranges::find(other, item);
    if (found == other.end() || found->is_complex != item.is_complex)
      texts.push_back(describe(item));
  }
  return fmt::format("{}", fmt::join(texts, ", "));
}

std::uint64_t digest_of(const std::vector<Item>& items) { return base::checksum(to_bytes(items)); }

/// The sum over a box's nodes of a random weight, which is a product of one for each axis.
std::uint64_t weight_of(const Box& box) {
  std::uint64_t product = 1;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const auto up_to = [&](std::int64_t end) {
      return base::checksum(std::as_bytes(std::span(&end, 1)), axis);
    };
    product *= up_to(box.origin[axis] + box.extent[axis]) - up_to(box.origin[axis]);
  }
  return product;
}

std::vector<Item> compare_with_first(const comm::Communicator& comm,
                                     const std::vector<Item>& mine) {
  Buffer bytes = to_bytes(mine);
  comm.broadcast(bytes, 0);
  auto first = from_bytes<std::vector<Item>>(bytes, "list of items");
  const std::string only_mine = surplus(mine, first);
  const std::string only_first = surplus(first, mine);
  comm.refuse_together(
      only_mine.empty() && only_first.empty()
          ? ""
          : fmt::format("rank {} gives [{}] where rank 0 gives [{}]. Every rank must give the same "
                        "items, of the same type and grid, also if its box is empty",
                        comm.rank(), only_mine, only_first));
  return first;
}

}  // namespace

std::vector<Item> require_same_items(const comm::Communicator& comm,
                                     const std::vector<Item>& mine) {
  return comm.is_same(digest_of(mine)) ? mine : compare_with_first(comm, mine);
}

void require_same_items_soon(const comm::Communicator& comm, const std::vector<Item>& mine) {
  comm::check_soon(comm, true, digest_of(mine),
                   [mine](const comm::Communicator& ranks) { compare_with_first(ranks, mine); });
}

void require_no_overlap(const comm::Communicator& comm, const Wants& wants) {
  std::string complaint;
  // Gathering boxes takes time by the number of ranks. Most arrays have those of the last, and most
  // boxes fill their grid just once, which the sum of their weights shows.
  std::vector<int> are_new(wants.items.size());
  std::vector<std::uint64_t> weights(are_new.size());
  Box last{};
  for (std::size_t i = 0; i < are_new.size(); ++i) {
    if (wants.items[i].kind == ItemKind::bytes) continue;
    are_new[i] = wants.boxes[i] != last ? 1 : 0;
    last = wants.boxes[i];
    weights[i] = weight_of(last);
  }
  comm::Reduction::together({comm.start_all_reduce(std::span(are_new), MPI_MAX),
                             comm.start_all_reduce(std::span(weights), MPI_SUM)});
  bool has_gathered = false;
  for (std::size_t i = 0; i < are_new.size(); ++i) {
    if (are_new[i] == 0 || weights[i] == weight_of({{}, wants.items[i].grid})) continue;
    has_gathered = true;
    const Box mine = wants.boxes[i];
    const auto boxes = comm.all_gather(mine);
    for (int other = 0; other < comm.rank() && complaint.empty(); ++other) {
      if (volume(intersect(mine, boxes[other]).extent) == 0) continue;
      complaint = fmt::format("the boxes of {} on ranks {} and {} overlap; check their origins",
                              wants.items[i].name, other, comm.rank());
    }
  }
  if (has_gathered) comm::refuse_soon(comm, complaint);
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
