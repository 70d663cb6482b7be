// Two ranks make the same all-to-all in different ways. The argument says which.
#include <mpi.h>

#include <algorithm>
#include <cmath>
#include <cstdio>
#include <functional>
#include <numeric>
#include <string_view>
#include <thread>
#include <vector>

#include "sbx/sbx.hpp"

namespace {

constexpr int kHalf = 2048;
constexpr int kSteps = 400;

void transpose(std::vector<double>& u) {
  const std::vector<double> packed = u;
  MPI_Alltoall(packed.data(), kHalf, MPI_DOUBLE, u.data(), kHalf, MPI_DOUBLE, MPI_COMM_WORLD);
}

void solve(int rank, std::vector<double>& u, sbx::Compress compress,
           const std::function<void()>& step) {
  sbx::Run run(MPI_COMM_WORLD, {.steps = kSteps, .compress = compress, .progress = nullptr});
  run.protect(sbx::Field<double>{"u", u, {2, 2, kHalf}, {{rank, 0, 0}, {1, 2, kHalf}}});
  run.solve({.advance = [&](auto /*no sources*/) { step(); },
             .energy = [&] { return std::inner_product(u.begin(), u.end(), u.begin(), 0.0); }});
}

/// Each rank makes the call on another thread, as `omp single` may have it.
void by_threads([[maybe_unused]] int rank, [[maybe_unused]] std::vector<double>& u) {
#ifdef _OPENMP
  solve(rank, u, sbx::Compress::automatic, [&] {
#pragma omp parallel for schedule(static, 1) num_threads(2)
    for (int thread = 0; thread < 2; ++thread) {
      if (thread == rank) transpose(u);
    }
  });
#else
  std::puts("it lacks OpenMP");
#endif
}

/// From its hundredth call on, rank 1 leaves them to a worker. The run takes those before,
/// and must keep their bits.
void by_pool(int rank, std::vector<double>& u) {
  int calls = 0;
  solve(rank, u, sbx::Compress::lossless, [&] {
    rank == 1 && ++calls >= 100 ? std::thread(transpose, std::ref(u)).join() : transpose(u);
  });
}

void by_counts([[maybe_unused]] int rank, [[maybe_unused]] std::vector<double>& u) {
#if MPI_VERSION >= 4
  for (int step = 0; step < kSteps; ++step) {
    const std::vector<double> packed = u;
    if (rank == 0)
      MPI_Alltoall(packed.data(), kHalf, MPI_DOUBLE, u.data(), kHalf, MPI_DOUBLE, MPI_COMM_WORLD);
    else
      MPI_Alltoall_c(packed.data(), kHalf, MPI_DOUBLE, u.data(), kHalf, MPI_DOUBLE, MPI_COMM_WORLD);
  }
#else
  std::puts("it lacks MPI 4");
#endif
}

}  // namespace

// NOLINTNEXTLINE(bugprone-exception-escape): an error is to end the test.
int main(int argc, char** argv) {
  int threads = 0;
  int rank = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_SERIALIZED, &threads);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  std::vector<double> u(std::size_t{2} * kHalf);
  std::ranges::generate(u, [x = 1.0 * rank]() mutable { return std::sin(x += 0.01); });
  const std::vector<double> start = u;
  const std::string_view way = argv[1];
  if (way == "threads") by_threads(rank, u);
  if (way == "pool") by_pool(rank, u);
  if (way == "counts") by_counts(rank, u);
  MPI_Finalize();
  return u == start ? 0 : 1;
}
