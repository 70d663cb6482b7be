// Ways to share a grid among the ranks, and fields on them.
#pragma once

#include <mpi.h>

#include <cmath>
#include <vector>

#include "sbx/derivatives.hpp"

namespace sbx::test {

inline int rank() {
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  return rank;
}

inline int ranks() {
  int ranks = 0;
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  return ranks;
}

inline double sum_over_ranks(double value) {
  MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  return value;
}

inline Box share(Box box, int axis, std::int64_t index, std::int64_t count) {
  const auto n = box.extent[axis];
  box.origin[axis] += n * index / count;
  box.extent[axis] = n * (index + 1) / count - n * index / count;
  return box;
}

inline Box slab(const Index3& grid, int axis) { return share({{}, grid}, axis, rank(), ranks()); }

/// Halves each axis in turn, in proportion to the ranks, so that the cuts do not line up. With
/// `idle`, the last of several ranks has nothing.
inline Box crooked_brick(const Index3& grid, bool idle = false) {
  int count = ranks() - (idle && ranks() > 1 ? 1 : 0);
  if (rank() >= count) return {};
  Box box{{}, grid};
  for (int axis = 0, index = rank(); count > 1; axis = (axis + 1) % 3) {
    const int low = count / 2;
    const auto cut = box.extent[axis] * low / count;
    const bool high = index >= low;
    box.origin[axis] += high ? cut : 0;
    box.extent[axis] = high ? box.extent[axis] - cut : cut;
    index -= high ? low : 0;
    count = high ? count - low : low;
  }
  return box;
}

template <class T, class Value>
std::vector<T> sample(const Box& box, const Value& value) {
  std::vector<T> values;
  for (auto i = box.origin[0]; i < box.origin[0] + box.extent[0]; ++i) {
    for (auto j = box.origin[1]; j < box.origin[1] + box.extent[1]; ++j) {
      for (auto k = box.origin[2]; k < box.origin[2] + box.extent[2]; ++k) {
        values.push_back(static_cast<T>(value(Index3{i, j, k})));
      }
    }
  }
  return values;
}

/// White noise that a `float` holds exactly.
inline double noise(const Index3& node, std::uint64_t seed) {
  for (const auto index : node) {
    seed = (seed + static_cast<std::uint64_t>(index) + 1) * 0x9e3779b97f4a7c15U;
    seed ^= seed >> 29U;
  }
  return static_cast<double>(seed >> 44U) * 0x1p-19 - 1;
}

/// The norm of `a - b` over that of `b`, on all ranks together.
template <class A, class B>
double distance(const std::vector<A>& a, const std::vector<B>& b) {
  double difference = 0;
  double size = 0;
  for (std::size_t i = 0; i < a.size(); ++i) {
    difference += std::pow(static_cast<double>(a[i]) - b[i], 2);
    size += std::pow(static_cast<double>(b[i]), 2);
  }
  return std::sqrt(sum_over_ranks(difference) / sum_over_ranks(size));
}

}  // namespace sbx::test
