// A solver whose traces read what an exchange has just delivered, and whose verdict is long.
#include <gtest/gtest.h>

#include <cmath>
#include <csignal>
#include <vector>

#include "membrane.hpp"

namespace sbx::test {
namespace {

constexpr std::int64_t kSteps = 1200;
constexpr std::int64_t kReceivers = 8;
constexpr Index3 kGrid{12, 12, 32};
/// So soft a spring that noise in the force takes long to become an error in the state.
constexpr double kStiffness = 1e-7;

Box slab(std::size_t axis) {
  Box box{.extent = kGrid};
  box.extent.at(axis) /= 3;
  box.origin.at(axis) = world_rank() * box.extent.at(axis);
  return box;
}

struct Pendulums {
  explicit Pendulums(Compress compress, const std::filesystem::path& folder = {})
      : run(MPI_COMM_WORLD, {.steps = kSteps,
                             .compress = compress,
                             .checkpoint = {.folder = folder, .tolerance = 0},
                             .progress = nullptr}),
        layout(transpose(MPI_COMM_WORLD, slab(0), slab(1))),
        out(run.plan<double>(layout)),
        back(run.plan<double>(reverse(layout))) {
    for (std::size_t i = 0; i < u.size(); ++i) u[i] = std::cos(0.37 * static_cast<double>(i * i));
    for (const auto& [name, values] : {std::pair{"u", &u}, {"v", &v}, {"force", &force}}) {
      run.protect(Field<double>{.name = name, .values = *values, .grid = kGrid, .box = slab(0)});
    }
    run.no_inputs();
    solver.advance = [this](auto /*no sources*/) {
      out.exchange(u, away);
      back.exchange(away, force);
      for (std::size_t i = 0; i < u.size(); ++i) u[i] += v[i] -= kStiffness * force[i];
    };
    // It uses the force as a work array, as many an energy does.
    solver.energy = [this] {
      double sum = 0;
      for (std::size_t i = 0; i < u.size(); ++i) {
        sum += force[i] = v[i] * v[i] + kStiffness * u[i] * (u[i] - v[i]);
      }
      return sum;
    };
    if (world_rank() != 0) return;
    for (std::int64_t i = 0; i < kReceivers; ++i) solver.traces.receivers.push_back(i);
    solver.traces.sample = [this](std::span<double> samples) {
      std::copy(force.end() - kReceivers, force.end(), samples.begin());
    };
  }

  sbx::Run run;
  Layout layout;
  Plan<double> out;
  Plan<double> back;
  std::vector<double> u = std::vector<double>(volume(kGrid) / 3);
  std::vector<double> v = u;
  std::vector<double> force = u;
  std::vector<double> away = u;
  Solver solver;
};

TEST(ForceTraces, KeepTheTolerance) {
  Pendulums pendulums(Compress::always);
  const std::vector start(pendulums.u.end() - kReceivers, pendulums.u.end());
  pendulums.run.solve(pendulums.solver);
  const auto statistics = pendulums.run.statistics();
  EXPECT_GT(statistics.bytes_raw, 2 * statistics.bytes_sent);

  const auto samples = pendulums.run.traces().samples;
  const double turn = 2 * std::asin(std::sqrt(kStiffness) / 2);
  double errors = 0;
  double squares = 0;
  for (std::size_t i = 0; i < samples.size(); ++i) {
    const auto step = std::floor(static_cast<double>(i) / kReceivers);
    const double right = start[i % kReceivers] * std::cos(turn * (step + 0.5)) / std::cos(turn / 2);
    errors += std::pow(samples[i] - right, 2);
    squares += right * right;
  }
  EXPECT_LE(std::sqrt(errors), 2e-3 * std::sqrt(squares));
}

TEST(Stop, IsHeardInTheVerdictAndLosesNoStep) {
  const Folder folder;
  for (const bool is_stopped : {true, false}) {
    Pendulums pendulums(Compress::always, folder.path);
    pendulums.solver.traces = {};
    bool has_ended = false;
    pendulums.solver.advance = [&, advance = pendulums.solver.advance](auto amplitudes) {
      advance(amplitudes);
      // A loss that nothing reports makes for a long verdict.
      for (double& v : pendulums.v) v *= 0.9999;
      if (has_ended && is_stopped) std::raise(SIGUSR1);
    };
    pendulums.solver.before_steps = [&](std::int64_t done) {
      EXPECT_EQ(done, is_stopped ? 0 : kSteps);
    };
    pendulums.solver.after_step = [&](std::int64_t done) { has_ended = done == kSteps; };
    try {
      pendulums.run.solve(pendulums.solver);
      EXPECT_FALSE(is_stopped);
    } catch (const Error& error) {
      EXPECT_TRUE(is_stopped && error.exit() == Exit::run_again) << error.what();
    }
  }
}

}  // namespace
}  // namespace sbx::test
