#include "model/long_reads.hpp"

#include <algorithm>
#include <utility>

namespace wave {
namespace {

/// So many take a network file system about as long as a box takes a slow link.
constexpr std::int64_t kMostReads = 50'000;

/// An empty box has no values to read.
AxisOrder order_of(Model model, const Problem& problem) {
  auto order = kGridOrder;
  auto* file = std::get_if<FileModel>(&model);
  if (file == nullptr || file->format == FileFormat::segy) return order;
  file->has_order = [&](const AxisOrder& stored) { order = stored; };
  file->also_reads = [](const auto&) {};
  read_speeds(model, problem, {});
  return order;
}

std::vector<double> pass_on(const Team& team, std::vector<double> values, std::span<const Box> from,
                            std::span<const Box> to) {
  const Box& read = from[team.rank()];
  const Box& home = to[team.rank()];
  std::vector<Team::Swap> peers;
  for (int rank = 0; rank < team.size(); ++rank) {
    Team::Swap& peer = peers.emplace_back(Team::Swap{rank});
    const Box part = sbx::intersect(read, to[rank]);
    peer.out.resize(sbx::volume(part.extent));
    if (peer.out.empty()) continue;
    for_each_node(
        part, [&](const Index3& node, auto at) { peer.out[at] = values[offset_in(read, node)]; });
  }
  values = std::vector<double>();
  for (auto& [rank, out, in] : peers)
    in.resize(sbx::volume(sbx::intersect(from[rank], home).extent));
  team.swap_with(peers);
  std::swap(peers[team.rank()].in, peers[team.rank()].out);
  for (auto& peer : peers) peer.out = std::vector<double>();
  values.resize(sbx::volume(home.extent));
  for (const auto& peer : peers) {
    if (peer.in.empty()) continue;
    for_each_node(sbx::intersect(from[peer.rank], home), [&](const Index3& node, auto at) {
      values[offset_in(home, node)] = peer.in[at];
    });
  }
  return values;
}

}  // namespace

std::vector<Box> boxes_to_read(const Index3& grid, std::span<const Box> homes, AxisOrder order) {
  std::stable_partition(order.begin(), order.end(), [&](int axis) { return grid[axis] == 1; });
  const int fast = order[2];
  const auto is_costly = [&](const Box& box) {
    return box.extent[fast] < grid[fast] && sbx::volume(box.extent) > kMostReads * box.extent[fast];
  };
  if (std::ranges::none_of(homes, is_costly)) return {homes.begin(), homes.end()};

  // The boxes at the start of that axis, drawn out along it, fill the grid.
  std::vector<std::pair<Box, std::vector<std::size_t>>> rows;
  for (Box box : homes) {
    if (box.origin[fast] > 0 || sbx::volume(box.extent) == 0) continue;
    box.extent[fast] = grid[fast];
    rows.push_back({box, {}});
  }
  for (std::size_t rank = 0; rank < homes.size(); ++rank) {
    auto [centre, extent] = homes[rank];
    for (int axis = 0; axis < 3; ++axis) centre[axis] += extent[axis] / 2;
    for (auto& [row, readers] : rows) {
      if (sbx::volume(extent) > 0 && offset_in(row, centre) >= 0) readers.push_back(rank);
    }
  }
  std::vector<Box> boxes(homes.size());
  for (const auto& [row, readers] : rows) {
    const auto count = std::ssize(readers);
    const int cut =
        row.extent[order[0]] >= std::min(count, row.extent[order[1]]) ? order[0] : order[1];
    for (std::int64_t i = 0; i < count; ++i) {
      Box& box = boxes[readers[i]] = row;
      box.origin[cut] += row.extent[cut] * i / count;
      box.extent[cut] = row.extent[cut] * (i + 1) / count - row.extent[cut] * i / count;
    }
  }
  return boxes;
}

std::vector<double> read_together(const Team& team, const Model& model, const Index3& model_grid,
                                  const Problem& problem, std::span<const Box> homes) {
  std::vector<Box> boxes;
  if (std::holds_alternative<FileModel>(model) && model_grid == problem.grid &&
      sbx::volume(model_grid) > kMostReads) {
    const std::string axes = team.from_root([&] {
      const AxisOrder order = order_of(model, problem);
      return std::string(order.begin(), order.end());
    });
    boxes = boxes_to_read(problem.grid, homes, {axes[0], axes[1], axes[2]});
  }
  const bool is_shared = !boxes.empty() && !std::ranges::equal(boxes, homes);
  std::vector<double> speeds;
  team.agree([&] {
    speeds = read_repeated(model, model_grid, problem,
                           is_shared ? boxes[team.rank()] : homes[team.rank()]);
  });
  return is_shared ? pass_on(team, std::move(speeds), boxes, homes) : std::move(speeds);
}

}  // namespace wave
