#include "seating/cuts.hpp"

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

namespace sbx::seating {
namespace {

Box hull(const Box& a, const Box& b) {
  Box both;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    both.origin[axis] = std::min(a.origin[axis], b.origin[axis]);
    both.extent[axis] = std::max(a.origin[axis] + a.extent[axis], b.origin[axis] + b.extent[axis]) -
                        both.origin[axis];
  }
  return both;
}

std::vector<std::int64_t> starts_of(const std::vector<std::int64_t>& thickness) {
  std::vector<std::int64_t> starts(thickness.size());
  std::exclusive_scan(thickness.begin(), thickness.end(), starts.begin(), std::int64_t{0});
  return starts;
}

}  // namespace

std::int64_t Cuts::length(int axis) const {
  return std::reduce(thickness.at(axis).begin(), thickness.at(axis).end());
}

double Cuts::even(int axis) const {
  return static_cast<double>(length(axis)) / static_cast<double>(thickness.at(axis).size());
}

bool Cuts::can_replace(const Cuts& other) const {
  for (const int axis : {0, 1}) {
    const auto fits = [&, most = other.length(axis)](std::int64_t planes) {
      return planes >= other.least.at(axis) && planes <= most;
    };
    if (thickness.at(axis).size() != other.thickness.at(axis).size() ||
        !std::ranges::all_of(thickness.at(axis), fits) || length(axis) != other.length(axis))
      return false;
  }
  return least == other.least && std::ranges::is_permutation(place, other.place);
}

std::optional<Cuts> cuts_of(const Index3& grid, std::span<const Box> boxes,
                            std::span<const int> machine_of_rank) {
  std::map<int, Box> blocks;
  for (std::size_t rank = 0; rank < boxes.size(); ++rank) {
    if (volume(boxes[rank].extent) == 0) continue;
    if (boxes[rank].extent[2] != grid[2]) return {};
    Box& block = blocks.try_emplace(machine_of_rank[rank], boxes[rank]).first->second;
    block = hull(block, boxes[rank]);
  }
  if (std::ssize(blocks) != std::ranges::max(machine_of_rank) + 1) return {};
  Cuts cuts{.place = std::vector<int>(blocks.size())};
  for (const int axis : {0, 1}) {
    auto& thickness = cuts.thickness.at(axis);
    std::map<std::array<std::int64_t, 2>, int> lines;
    for (const auto& [machine, block] : blocks) lines[{block.origin[axis], block.extent[axis]}] = 0;
    for (auto& [range, line] : lines) {
      line = static_cast<int>(thickness.size());
      thickness.push_back(range[1]);
    }
    // The boxes tile the grid, so lines that overlap make it longer.
    if (cuts.length(axis) != grid[axis]) return {};
    for (const auto& [machine, block] : blocks) {
      cuts.place[machine] = cuts.place[machine] * static_cast<int>(lines.size()) +
                            lines[{block.origin[axis], block.extent[axis]}];
    }
    for (std::size_t rank = 0; rank < boxes.size(); ++rank) {
      if (volume(boxes[rank].extent) == 0) continue;
      const std::int64_t whole = blocks[machine_of_rank[rank]].extent[axis];
      cuts.least.at(axis) =
          std::max(cuts.least.at(axis), (whole - 1) / boxes[rank].extent[axis] + 1);
    }
  }
  if (cuts.thickness[0].size() * cuts.thickness[1].size() != blocks.size()) return {};
  return cuts;
}

std::vector<Box> recut(std::span<const Box> boxes, std::span<const int> machine_of_rank,
                       const Cuts& from, const Cuts& to) {
  std::vector<Box> moved(boxes.begin(), boxes.end());
  if (to == from) return moved;
  for (const int axis : {0, 1}) {
    // By machine. Its old thickness must not show in the new boxes, or their lines would bend.
    std::vector<std::set<std::int64_t>> faces(from.place.size());
    for (std::size_t rank = 0; rank < boxes.size(); ++rank) {
      const auto& [origin, extent] = boxes[rank];
      if (volume(extent) > 0)
        faces[machine_of_rank[rank]].insert({origin[axis], origin[axis] + extent[axis]});
    }
    const auto starts = starts_of(to.thickness.at(axis));
    for (std::size_t rank = 0; rank < boxes.size(); ++rank) {
      const auto& [origin, extent] = boxes[rank];
      if (volume(extent) == 0) continue;
      const auto& own = faces[machine_of_rank[rank]];
      const int line = to.line(machine_of_rank[rank], axis);
      const auto anew = [&](std::int64_t face) {
        return starts[line] + std::distance(own.begin(), own.find(face)) *
                                  to.thickness.at(axis)[line] / (std::ssize(own) - 1);
      };
      moved[rank].origin[axis] = anew(origin[axis]);
      moved[rank].extent[axis] = anew(origin[axis] + extent[axis]) - anew(origin[axis]);
    }
  }
  return moved;
}

}  // namespace sbx::seating
