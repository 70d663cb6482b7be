// Whole runs of a solver on staggered derivatives, against the same runs uncompressed.
#include <gtest/gtest.h>

#include <numbers>

#include "boxes.hpp"
#include "sbx/run.hpp"

namespace sbx::test {
namespace {

constexpr std::int64_t kSteps = 120;

struct Outcome {
  std::vector<float> state;  ///< The pressure, and then the three velocities.
  Statistics statistics;
};

/// Sound in a uniform medium, from smooth noise. `hardening` makes the step nonlinear. The energy
/// applies its operator `energies` times.
Outcome sound(const Index3& grid, const Box& box, Method method, Compress compress,
              float hardening = 0, int energies = 1) {
  constexpr float kDt = 0.25;
  const auto size = static_cast<std::size_t>(volume(box.extent));
  auto state = sample<float>(box, [&](const Index3& node) {
    double sum = 0;
    for (std::int64_t wave = 0; wave < 12; ++wave) {
      double phase = 3 * noise({wave, 3, 0}, 1);
      for (int axis = 0; axis < 3; ++axis) {
        const auto n = static_cast<double>(grid.at(axis));
        phase += std::round(n / 5 * noise({wave, axis, 0}, 1)) * node.at(axis) / n;
      }
      sum += std::cos(2 * std::numbers::pi * phase);
    }
    return sum;
  });
  state.resize(4 * size);
  std::vector<float> rates(4 * size);
  const auto part = [size](std::vector<float>& all, int i) {
    return std::span(all).subspan(i * size, size);
  };

  Run run(MPI_COMM_WORLD, {.steps = kSteps, .compress = compress, .progress = nullptr});
  for (int i = 0; i < 4; ++i) {
    run.protect(Field<float>{
        .name = std::to_string(i), .values = part(state, i), .grid = grid, .box = box});
  }
  const Domain domain{grid, {1, 1, 1}, box};
  Derivatives<float> slopes(run, domain, gradient(Derivative::forward), method);
  Derivatives<float> outflow(run, domain, divergence(Derivative::backward), method);
  const auto find_slopes = [&] {
    slopes.apply({part(state, 0)}, {part(rates, 1), part(rates, 2), part(rates, 3)});
  };
  const auto step = [&](std::int64_t) {
    find_slopes();
    for (auto i = size; i < 4 * size; ++i) state[i] -= kDt * rates[i];
    outflow.apply({part(state, 1), part(state, 2), part(state, 3)}, {part(rates, 0)});
    for (std::size_t i = 0; i < size; ++i) {
      state[i] -= kDt * rates[i] * (1 + hardening * std::tanh(state[i]));
    }
  };
  const auto energy = [&] {
    for (int i = 0; i < energies; ++i) find_slopes();
    double sum = 0;
    for (std::size_t i = 0; i < 4 * size; ++i) {
      sum += double{state[i]} * (state[i] - (i < size ? 0 : kDt * rates[i]));
    }
    return sum;
  };
  run.solve({.step = step, .energy = energy});
  return {state, run.statistics()};
}

class LossyRun : public testing::TestWithParam<Method> {};

TEST_P(LossyRun, StaysWithinTheToleranceAndRepeatsItsBits) {
  const Index3 long_x{14 * ranks() + 3, 12, 20};
  const Index3 long_y{10, 53 * ranks() + 3, 24};
  const Index3 cube{44, 40, 36};
  for (const auto& [grid, box] : {std::pair(long_x, slab(long_x, 0)),
                                  {long_y, slab(long_y, 1)},
                                  {cube, crooked_brick(cube)}}) {
    const auto exact = sound(grid, box, GetParam(), Compress::off);
    const auto lossy = sound(grid, box, GetParam(), Compress::always);
    EXPECT_LT(distance(lossy.state, exact.state), 1e-3);
    EXPECT_EQ(lossy.state, sound(grid, box, GetParam(), Compress::always).state);
    // Every derivative sums to 0, so noise must leave the mean pressure alone.
    double drift = 0;
    for (std::size_t i = 0; i < exact.state.size() / 4; ++i)
      drift += lossy.state[i] - exact.state[i];
    EXPECT_LT(std::abs(sum_over_ranks(drift)), 3e-5 * std::sqrt(volume(grid)));
    if (ranks() == 1) continue;
    EXPECT_GT(distance(lossy.state, exact.state), 2e-4) << "most of the budget should be used";
    EXPECT_LT(2 * lossy.statistics.bytes_sent, exact.statistics.bytes_sent);
  }
}

// A save by the clock asks for the energy at another step each time.
TEST_P(LossyRun, HasTheSameBitsHoweverOftenItsEnergyIsFound) {
  const Index3 grid{14 * ranks(), 6, 8};
  EXPECT_TRUE(sound(grid, slab(grid, 0), GetParam(), Compress::always, 0, 1).state ==
              sound(grid, slab(grid, 0), GetParam(), Compress::always, 0, 2).state);
}

TEST_P(LossyRun, IsExactIfTheSolverIsNotLinear) {
  const Index3 grid{14 * ranks(), 6, 8};
  EXPECT_EQ(sound(grid, slab(grid, 0), GetParam(), Compress::always, 0.02F).state,
            sound(grid, slab(grid, 0), GetParam(), Compress::off, 0.02F).state);
}

INSTANTIATE_TEST_SUITE_P(Derivatives, LossyRun, testing::Values(Method::transposes, Method::edges));

}  // namespace
}  // namespace sbx::test
