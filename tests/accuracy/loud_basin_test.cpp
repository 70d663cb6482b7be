// Float32's round-off breaks the ratio of two stresses in nine nodes, and so pushes them for ever.
// The field is loud only there, and even round-off on so large a grid would not show it.
#include <gtest/gtest.h>
#include <mpi.h>

#include <cmath>
#include <sbx/sbx.hpp>
#include <vector>

namespace sbx {
namespace {

constexpr std::int64_t kSide = 1024;
constexpr std::int64_t kHalf = kSide / 2;
constexpr std::int64_t kOwn = kHalf * kSide;
constexpr std::int64_t kMiddle = kHalf / 2 * kSide + 3 * kSide / 4;

TEST(LoudBasin, ItsRoundOffFailsTheVerdict) {
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  using Floats = std::vector<float>;
  Floats vx(kOwn), vz(kOwn), p(kOwn), q(kOwn), rate(kOwn), lines(kOwn), slopes(kOwn), edge(kSide);
  Floats ratio(kOwn, 1), modulus(kOwn, 0.25), kept(kOwn, 1);
  for (std::int64_t i = 0; rank == 0 && i < kOwn; ++i) {
    const double radius = std::hypot(i / kSide - kMiddle / kSide, i % kSide - kMiddle % kSide);
    if (radius < 1.5) ratio[i] = static_cast<float>(std::sqrt(1.4));
    if (radius < 1.5) modulus[i] = 0.075F;
    if (radius >= 3.5 && radius < 16) kept[i] = 0.8F;
  }

  sbx::Run run(
      MPI_COMM_WORLD,
      {.tolerance = 1.8e-5, .steps = 700, .compress = Compress::always, .progress = nullptr});
  const Box rows{{rank * kHalf, 0, 0}, {kHalf, 1, kSide}};
  const auto layout = transpose(MPI_COMM_WORLD, rows, {{0, 0, rank * kHalf}, {kSide, 1, kHalf}});
  auto there = run.plan<float>(layout);
  auto back = run.plan<float>(reverse(layout));
  for (const auto& [name, values] : {std::pair{"p", &p}, {"q", &q}, {"vx", &vx}, {"vz", &vz}})
    run.protect(Field<float>{name, *values, {kSide, 1, kSide}, rows});

  const auto advance = [&](std::span<const double> amplitudes) {
    there.exchange(p, lines);
    for (std::int64_t i = 0; i < kOwn; ++i) slopes[i] = lines[(i + kHalf) % kOwn] - lines[i];
    back.exchange(slopes, rate);
    for (std::int64_t i = 0; i < kOwn; ++i) {
      vx[i] = kept[i] * (vx[i] + rate[i]);
      vz[i] = kept[i] * (vz[i] + (q[i - i % kSide + (i + 1) % kSide] - q[i]));
    }
    MPI_Sendrecv(&vx[kOwn - kSide], kSide, MPI_FLOAT, 1 - rank, 0, edge.data(), kSide, MPI_FLOAT,
                 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (std::int64_t i = 0; i < kOwn; ++i) {
      rate[i] = ratio[i] * (vx[i] - (i < kSide ? edge[i] : vx[i - kSide])) +
                (vz[i] - vz[i - i % kSide + (i + kSide - 1) % kSide]);
    }
    if (rank == 0) rate[kMiddle] += static_cast<float>(amplitudes[0]);
    for (std::int64_t i = 0; i < kOwn; ++i) {
      p[i] += ratio[i] * (modulus[i] * rate[i]);
      q[i] += modulus[i] * rate[i];
    }
  };
  const auto energy = [&] {
    double sum = 0;
    for (std::int64_t i = 0; i < kOwn; ++i) {
      const double pressure = (1.0 * ratio[i] * p[i] + q[i]) / (1.0 * ratio[i] * ratio[i] + 1);
      sum += 1.0 * vx[i] * vx[i] + 1.0 * vz[i] * vz[i] + pressure * pressure / modulus[i];
    }
    return sum;
  };
  const auto vibrator = [](std::int64_t step) {
    const auto time = static_cast<double>(step);
    return std::vector{std::pow(std::min(time / 30, 1.0), 2) * std::sin(time / 4.8)};
  };
  run.solve({.sources = vibrator, .advance = advance, .energy = energy});
  EXPECT_TRUE(run.statistics().why_exact.starts_with("errors gain energy"));
}

}  // namespace
}  // namespace sbx
