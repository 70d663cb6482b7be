#include "verify/start_copy.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "record/nodes.hpp"

namespace sbx::run {
namespace {

constexpr std::size_t kAxes = 3;

template <class T>
Field<T> copy_of(const Part& part, std::size_t array, std::span<T> values, const Box& box) {
  return {.name = fmt::format("sbx.identity.start.{}", array),
          .values = values,
          .grid = part.grid,
          .box = box};
}

/// In cells: twice the last digit of a `float` coordinate, on an axis of so many `nodes` that
/// begins up to 1,024 cells from 0.
double round_off_of_coordinates(std::int64_t nodes) {
  constexpr std::int64_t kOffset = 1024;
  return 0x1p-22 * static_cast<double>(nodes + kOffset);
}

/// How far a node's neighbours are along each axis: 0 if its cuts are the same. Along the last, the
/// next value may be the other part of a complex one.
Index3 reach_of(std::span<const std::uint64_t> then, std::span<const std::uint64_t> now) {
  Index3 reach{1, 1, 2};
  for (std::size_t axis = 0; axis < kAxes; ++axis) reach[axis] *= then[axis] != now[axis] ? 1 : 0;
  return reach;
}

Box with_neighbours(const Part& part, const Index3& reach) {
  if (volume(part.box.extent) == 0) return {};
  Box box = part.box;
  for (std::size_t axis = 0; axis < kAxes; ++axis) {
    box.origin[axis] -= reach[axis];
    box.extent[axis] += 2 * reach[axis];
  }
  return intersect(box, {{}, part.grid});
}

/// `copy` is dense over `around`, and `values` over the part's box. Not collective.
template <class T>
NodeChanges compare_nodes(const Part& part, std::span<const T> values, std::span<const T> copy,
                          const Box& around, const Index3& reach) {
  const Index3 strides = dense_strides(around.extent);
  const Index3& extent = part.box.extent;
  NodeChanges found;
  for (std::int64_t i = 0; i < std::ssize(values); ++i) {
    Index3 node{i / extent[2] / extent[1], i / extent[2] % extent[1], i % extent[2]};
    std::int64_t place = 0;
    for (std::size_t axis = 0; axis < kAxes; ++axis) {
      node[axis] += part.box.origin[axis] - around.origin[axis];
      place += node[axis] * strides[axis];
    }
    const double then = copy[place];
    double by_coordinates = 0;
    for (std::size_t axis = 0; axis < kAxes; ++axis) {
      double slope = 0;
      const auto last = std::min(reach[axis], around.extent[axis] - 1 - node[axis]);
      for (auto step = -std::min(reach[axis], node[axis]); step <= last; ++step)
        slope = std::fmax(slope, std::abs(copy[place + step * strides[axis]] - then));
      by_coordinates += round_off_of_coordinates(part.grid[axis]) * slope;
    }
    found.by_coordinates = std::max(found.by_coordinates, by_coordinates);
    found.unexplained = std::fmax(found.unexplained, std::abs(values[i] - then) - by_coordinates);
  }
  return found;
}

}  // namespace

// Each node counts once, so the cuts along the other axes change nothing.
std::vector<std::vector<std::uint64_t>> cuts_of(const Subject& subject) {
  State& state = *subject.state;
  std::vector<std::uint64_t> digests;
  for (std::size_t array = 0; array < state.size(); ++array) {
    const auto& [origin, extent] = state[array].box;
    for (std::size_t axis = 0; axis < kAxes; ++axis)
      digests.push_back(volume(extent) * bits_at(origin[axis], extent[axis]));
  }
  subject.comm->start_all_reduce(std::span(digests), MPI_SUM).wait();
  std::vector<std::vector<std::uint64_t>> cuts(state.size());
  for (std::size_t i = 0; i < digests.size(); ++i) cuts[i / kAxes].push_back(digests[i]);
  return cuts;
}

std::vector<std::vector<std::uint64_t>> keep_start_copies(const Subject& subject) {
  State& state = *subject.state;
  std::vector<double> largest(state.size());
  for (std::size_t array = 0; array < state.size(); ++array) {
    state.visit(array, [&](auto values) {
      for (const double value : values) largest[array] = std::max(largest[array], std::abs(value));
    });
  }
  subject.comm->start_all_reduce(std::span(largest), MPI_MAX).wait();
  auto cuts = cuts_of(subject);
  for (std::size_t array = 0; array < state.size(); ++array) {
    const Part& part = state[array];
    if (part.indices || !std::isnormal(largest[array])) {
      cuts[array].clear();
      continue;
    }
    state.visit(array, [&](auto values) {
      auto copy = copy_of(part, array, values, part.box);
      copy.norm = Norm::absolute;
      copy.bound = kStartCopyShare * largest[array];
      subject.checkpointer->keep(copy);
    });
  }
  return cuts;
}

NodeChanges compare_with_start_copy(const Subject& subject, std::size_t array,
                                    std::span<const std::uint64_t> then,
                                    std::span<const std::uint64_t> now) {
  const Part& part = (*subject.state)[array];
  const Index3 reach = reach_of(then, now);
  const Box around = with_neighbours(part, reach);
  const NodeChanges own = subject.state->visit(array, [&]<class T>(std::span<T> values) {
    std::vector<T> copy(volume(around.extent));
    subject.checkpointer->recall(copy_of(part, array, std::span(copy), around));
    return compare_nodes<T>(part, values, copy, around, reach);
  });
  std::array all{own.unexplained, own.by_coordinates};
  subject.comm->start_all_reduce(std::span<double>(all), MPI_MAX).wait();
  return {all[0], all[1]};
}

}  // namespace sbx::run
