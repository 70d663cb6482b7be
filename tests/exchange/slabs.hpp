// A field that every rank can compute, and slabs of it to exchange.
#pragma once

#include <mpi.h>

#include <cmath>
#include <vector>

#include "exchange/exchanger.hpp"
#include "sbx/box.hpp"
#include "sbx/plan.hpp"

namespace sbx::exchange::test {

inline int rank_in(MPI_Comm comm = MPI_COMM_WORLD) {
  int rank = 0;
  MPI_Comm_rank(comm, &rank);
  return rank;
}

inline int size_of(MPI_Comm comm = MPI_COMM_WORLD) {
  int size = 0;
  MPI_Comm_size(comm, &size);
  return size;
}

inline double sum_over_ranks(double value) {
  MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  return value;
}

/// This rank's part of `whole`, cut along `axis`.
inline Box slab(Box whole, int axis, MPI_Comm comm = MPI_COMM_WORLD) {
  const std::int64_t first = whole.extent[axis] * rank_in(comm) / size_of(comm);
  whole.origin[axis] += first;
  whole.extent[axis] = whole.extent[axis] * (rank_in(comm) + 1) / size_of(comm) - first;
  return whole;
}

/// Two plane waves, as they are after `step` steps.
template <class T>
std::vector<T> wave(const Box& box, int step) {
  std::vector<T> values;
  values.reserve(volume(box.extent));
  for (auto x = box.origin[0]; x < box.origin[0] + box.extent[0]; ++x) {
    for (auto y = box.origin[1]; y < box.origin[1] + box.extent[1]; ++y) {
      for (auto z = box.origin[2]; z < box.origin[2] + box.extent[2]; ++z) {
        values.push_back(static_cast<T>(std::sin(0.3 * x + 0.2 * y + 0.5 * z - 0.2 * step) +
                                        std::cos(0.7 * x - 0.4 * y + 0.1 * z + 0.3 * step)));
      }
    }
  }
  return values;
}

inline void allow(Exchanger& exchanger, Use use, double rms) {
  const std::size_t groups = exchanger.census(use.plan).lossy_shares.size();
  exchanger.set_noise(use, std::vector<codec::Noise>(groups, {rms}));
}

inline void add_test_noise(Exchanger& exchanger, Use use, double rms) {
  exchanger.set_test_noise(use, std::vector(exchanger.census(use.plan).lossy_shares.size(), rms));
}

/// Makes the rest of its scope a step.
class Step {
 public:
  explicit Step(Exchanger& exchanger) : exchanger_(&exchanger) { exchanger.begin_step(); }
  Step(const Step&) = delete;
  Step& operator=(const Step&) = delete;
  ~Step() { exchanger_->end_step(); }

 private:
  Exchanger* exchanger_;
};

/// From slabs along x to slabs along y.
struct Slabs {
  explicit Slabs(const Index3& grid, MPI_Comm comm = MPI_COMM_WORLD)
      : from(slab({{}, grid}, 0, comm)),
        to(slab({{}, grid}, 1, comm)),
        layout(transpose(comm, from, to)) {}

  Box from;
  Box to;
  Layout layout;
};

}  // namespace sbx::exchange::test
