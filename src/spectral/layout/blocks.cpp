#include "spectral/layout/blocks.hpp"

#include <algorithm>
#include <array>

namespace sbx::spectral {
namespace {

/// With fewer bands for each worker, some of a block's cores would idle.
constexpr std::int64_t kLeastBands = 2;
/// A larger block saves next to no bytes, and its link idles during a worker's first and last band.
constexpr std::int64_t kLargeArea = std::int64_t{256} * 256;
constexpr std::int64_t kLeastLargeBands = 8;

/// The runs of cuts along `axis` that lie within machines, in even parts of at most `most` cuts.
std::vector<Range> runs_of(const Mesh& boxes, std::span<const int> machines, int axis,
                           std::int64_t most) {
  const std::array stride{std::ssize(boxes.cuts[kY]), std::int64_t{1}};
  const auto parts_machines = [&](std::int64_t cut) {
    for (std::int64_t line = 0; line < std::ssize(boxes.cuts.at(1 - axis)); ++line) {
      const auto at = cut * stride.at(axis) + line * stride.at(1 - axis);
      if (machines[boxes.ranks[at]] != machines[boxes.ranks[at - stride.at(axis)]]) return true;
    }
    return false;
  };
  const auto count = std::ssize(boxes.cuts.at(axis));
  std::vector<Range> runs;
  for (std::int64_t first = 0, end = 1; end <= count; ++end) {
    if (end < count && !parts_machines(end)) continue;
    for (auto parts = divide_up(end - first, most); parts > 0; --parts) {
      runs.push_back({first, (end - first) / parts});
      first += runs.back().size;
    }
  }
  return runs;
}

Range extent_of(std::span<const Range> cuts, const Range& run) {
  const Range last = cuts[run.start + run.size - 1];
  return {cuts[run.start].start, last.start + last.size - cuts[run.start].start};
}

std::vector<int> ranks_in(const Mesh& boxes, const Range& rows, const Range& columns) {
  std::vector<int> ranks;
  for (auto row = rows.start; row < rows.start + rows.size; ++row) {
    const auto first = boxes.ranks.begin() + row * std::ssize(boxes.cuts[kY]) + columns.start;
    ranks.insert(ranks.end(), first, first + columns.size);
  }
  std::ranges::sort(ranks);
  return ranks;
}

/// One for each core that falls to these ranks.
std::vector<int> workers_among(std::span<const int> ranks, std::int64_t cores,
                               std::int64_t ranks_on_machine) {
  const auto all = std::ssize(ranks);
  const auto count = std::min(divide_up(all * cores, ranks_on_machine), all);
  std::vector<int> workers(count);
  for (std::int64_t i = 0; i < count; ++i) workers[i] = ranks[i * all / count];
  return workers;
}

}  // namespace

Blocks Blocks::apart(const Mesh& boxes) {
  Blocks blocks{boxes};
  for (const int rank : boxes.ranks) blocks.ranks.push_back({rank});
  blocks.workers = blocks.ranks;
  return blocks;
}

Blocks Blocks::joined(const Mesh& boxes, std::span<const int> machines, std::span<const int> cores,
                      std::int64_t bands) {
  std::vector<std::int64_t> ranks_on(std::ranges::max(machines) + 1);
  for (const int rank : boxes.ranks) ++ranks_on[machines[rank]];
  if (std::ranges::max(ranks_on) == std::ssize(boxes.ranks)) return apart(boxes);

  for (std::array most{std::ssize(boxes.cuts[kX]), std::ssize(boxes.cuts[kY])};;) {
    const auto tried = most;
    const std::array runs{runs_of(boxes, machines, kX, most[kX]),
                          runs_of(boxes, machines, kY, most[kY])};
    Blocks blocks;
    for (const int axis : {kX, kY}) {
      for (const Range& run : runs.at(axis))
        blocks.mesh.cuts.at(axis).push_back(extent_of(boxes.cuts.at(axis), run));
    }
    for (const Range& rows : runs[kX]) {
      for (const Range& columns : runs[kY]) {
        const auto& ranks = blocks.ranks.emplace_back(ranks_in(boxes, rows, columns));
        const int first = blocks.mesh.ranks.emplace_back(ranks.front());
        const auto workers = std::ssize(blocks.workers.emplace_back(
            workers_among(ranks, cores[first], ranks_on[machines[first]])));
        const auto x = extent_of(boxes.cuts[kX], rows).size;
        const auto y = extent_of(boxes.cuts[kY], columns).size;
        const auto least = x * y > kLargeArea ? kLeastLargeBands : kLeastBands;
        if (most != tried || workers == 1 || bands >= least * workers) continue;
        const int axis = columns.size == 1 || (rows.size > 1 && x >= y) ? kX : kY;
        most.at(axis) = (axis == kX ? rows : columns).size - 1;
      }
    }
    if (most == tried) return blocks;
  }
}

std::optional<std::size_t> Blocks::block_of(int rank) const {
  for (std::size_t block = 0; block < ranks.size(); ++block) {
    if (std::ranges::binary_search(ranks[block], rank)) return block;
  }
  return std::nullopt;
}

bool Blocks::joins_any() const {
  return std::ranges::any_of(ranks, [](const auto& some) { return some.size() > 1; });
}

}  // namespace sbx::spectral
