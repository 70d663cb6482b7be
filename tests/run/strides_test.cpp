// Where test steps are cheap, a run sums only one state in a few. It sees what it would with all.
#include <gtest/gtest.h>

#include <cmath>
#include <random>
#include <stdexcept>
#include <utility>
#include <vector>

#include "job_starts.hpp"
#include "pond.hpp"
#include "run/access.hpp"
#include "sbx/fft.hpp"

namespace sbx::test {
namespace {

constexpr Index3 kGrid{32, 16, 32};
constexpr std::int64_t kSteps = 260;

Box home(const Options& options, const Index3& grid) {
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  return decompose(MPI_COMM_WORLD, grid, options, {Method::fft}).home(rank);
}

/// Waves in a filled box, with a source that differs from step to step.
class Tank {
 public:
  /// The sponge has the last quarter of each line, or only the cell that `damage` strikes.
  Tank(const Options& options, float damping, bool is_one_cell = false, const Index3& grid = kGrid)
      : run(MPI_COMM_WORLD, options),
        box_(home(options, grid)),
        fft_(run, {grid, {1, 1, 1}, box_}),
        laplacian_(fft_.plan(symbols::laplacian())),
        u_(volume(box_.extent)),
        v_(u_.size()),
        force_(u_.size()) {
    std::mt19937 random(box_.origin[0] + box_.origin[1]);
    for (float& height : u_) height = std::normal_distribution<float>()(random);
    for (auto [name, values] : {std::pair("u", &u_), std::pair("v", &v_)})
      run.protect(
          Field<float>{.name = name, .values = std::span(*values), .grid = grid, .box = box_});
    run.no_inputs();
    solver.last_step = kSteps;
    solver.sources = [](std::int64_t n) {
      return std::vector{std::sin(0.9 * static_cast<double>(n))};
    };
    solver.advance = [this, damping, is_one_cell](auto amplitudes) {
      ++calls;
      laplacian_.apply(weighted(), force_);
      const auto source = static_cast<float>(amplitudes[0]);
      for (std::size_t i = 0; i < u_.size(); ++i) {
        float push = i == 3 ? source : i == 4 ? -source : 0;
        if (is_one_cell ? i == cell : i % 32 >= 24) push -= damping * v_[i];
        const double before = v_[i];
        v_[i] += push + (i == cell ? speed2_of_a_cell : speed2(i)) * force_[i] / weight;
        u_[i] += v_[i];
        net_input_ += (before + v_[i]) * push / speed2(i);
      }
      v_[cell] += std::exchange(damage, 0);
    };
    solver.energy = [this] {
      laplacian_.apply(u_, force_);
      double sum = 0;
      for (std::size_t i = 0; i < u_.size(); ++i)
        sum += v_[i] * v_[i] / speed2(i) - (u_[i] - v_[i]) * force_[i];
      return sum;
    };
  }

  /// What `damage` on each rank puts the present state off by a tolerance.
  [[nodiscard]] float one_tolerance() const {
    return static_cast<float>(1e-3 * std::sqrt(total(solver.energy()) * kSpeed2 / total(1)));
  }

  void give_net_input() {
    solver.report = [this] { return Energy{solver.energy(), std::exchange(net_input_, 0)}; };
  }

  Statistics solve() {
    run.solve(solver);
    return run.statistics();
  }

  Run run;
  Solver solver;
  float damage = 0;  ///< Of the next step.
  float speed2_of_a_cell = kSpeed2;
  int calls = 0;
  float weight = 1;       ///< Of the operator's input, which is a copy.
  std::size_t cell = 60;  ///< The one that `damage` strikes.
  float mass = 1;         ///< Of all others.

 private:
  [[nodiscard]] float speed2(std::size_t i) const { return i == cell ? kSpeed2 : kSpeed2 / mass; }

  [[nodiscard]] std::vector<float> weighted() const {
    std::vector<float> copy = u_;
    for (float& value : copy) value *= weight;
    return copy;
  }

  static constexpr float kSpeed2 = 0.05F;

  Box box_;
  Fft<float> fft_;
  Operator<float> laplacian_;
  std::vector<float> u_;
  std::vector<float> v_;
  std::vector<float> force_;
  double net_input_ = 0;
};

Options long_budget(const Folder* folder = nullptr) { return lossy_for(5000, folder); }

TEST(Strides, DamageIsSeenAtEachPlace) {
  for (const std::int64_t step : {200, 201, 202, 203, 259}) {
    Tank tank(long_budget(), 0);
    tank.give_net_input();
    tank.solver.after_step = [&, left = 0.6F * tank.one_tolerance()](std::int64_t done) mutable {
      if (done == step) tank.damage = std::exchange(left, 0);
    };
    EXPECT_GT(tank.solve().steps_given_up, 0) << step;
  }
}

// A receiver may have heard what a sponge absorbs within a stride.
TEST(Strides, DamageIsSeenInAStrongSponge) {
  for (const std::int64_t step : {200, 201, 202, 203}) {
    Tank tank(long_budget(), 0.9F);
    tank.solver.after_step = [&, left = 2 * tank.one_tolerance()](std::int64_t done) mutable {
      if (done == step) tank.damage = std::exchange(left, 0);
    };
    EXPECT_GT(tank.solve().steps_given_up, 0) << step;
  }
}

// Such a sponge takes far less than a thousandth of a probe's energy.
TEST(Strides, DamageIsSeenInASpongeOfOneCell) {
  for (const std::int64_t step : {200, 201, 202, 203}) {
    Tank tank(long_budget(), 0.9F, true);
    tank.give_net_input();
    tank.solver.after_step = [&, left = 2 * tank.one_tolerance()](std::int64_t done) mutable {
      if (done == step) tank.damage = std::exchange(left, 0);
    };
    EXPECT_GT(tank.solve().steps_given_up, 0) << step;
  }
}

// That cell has far less than its share of a probe's energy, and is too deep in its block to get
// much of the noise.
TEST(Strides, DamageIsSeenInASpongeOfOneLightCell) {
  for (const std::int64_t step : {-1, 201, 202}) {
    Tank tank(long_budget(), 1, true, {64, 32, 32});
    tank.cell = 16'900;
    tank.mass = 100;
    tank.solver.sources = [](std::int64_t) { return std::vector{1e-12}; };
    tank.solver.after_step = [&, left = 2 * tank.one_tolerance()](std::int64_t done) mutable {
      if (done == step) tank.damage = std::exchange(left, 0);
    };
    EXPECT_EQ(tank.solve().steps_given_up > 0, step > 0) << step;
  }
}

// The look for an absorber is the only step among the real ones that fires no source.
TEST(Strides, ALaunchersRestartLooksForAnAbsorberOnlyIfThereWasOne) {
  for (const float damping : {0.0F, 1e-6F}) {
    const Folder folder;
    JobStarts job;
    for (const std::int64_t start : {0, 1}) {
      job.next();
      Options options = long_budget(&folder);
      options.checkpoint.fingerprint = "one";
      Tank tank(options, damping, true);
      tank.give_net_input();
      std::int64_t latest = 0;
      int looks = 0;
      tank.solver.advance = [&, own = tank.solver.advance](auto amplitudes) {
        if (latest > 150 && latest < 220 && amplitudes[0] == 0) ++looks;
        own(amplitudes);
      };
      tank.solver.after_step = [&](std::int64_t done) {
        latest = done;
        if (done % 50 == 0) tank.run.save_next();
        if (start == 0 && done == 151) throw std::runtime_error("lost");
      };
      if (start == 0) {
        EXPECT_THROW(tank.solve(), std::runtime_error);
        continue;
      }
      EXPECT_EQ(tank.solve().steps_given_up, 0);
      EXPECT_EQ(looks, damping > 0 ? 1 : 0);
    }
  }
}

// The comparison's edge modes have few digits, but each block's own share has all.
TEST(Strides, ASaveSeesABodysSlightEditOfOneCell) {
  for (const float factor : {1.0F, 1.001F}) {
    const Folder folder;
    Tank tank(long_budget(&folder), 0);
    tank.solver.after_step = [&, own = tank.speed2_of_a_cell](std::int64_t done) {
      tank.speed2_of_a_cell = done > 100 && done < 110 ? factor * own : own;
      if (done == 105) tank.run.save_next();
    };
    std::string failure;
    try {
      failure = tank.solve().why_exact;
    } catch (const Error& error) {
      failure = error.what();
    }
    EXPECT_EQ(failure.empty(), factor == 1) << failure;
    EXPECT_EQ(failure.find("changed between") != std::string::npos, factor > 1) << failure;
  }
}

// The state bounds the round-off of whole blocks only if it is what they carry.
TEST(Looks, GoByWholeBlocksIfAnOperatorsInputIsNotTheState) {
  for (const float weight : {1.0F, 2.0F}) {
    Tank tank(long_budget(), 0);
    tank.weight = weight;
    int whole_steps = 0;
    bool is_among_steps = false;
    tank.solver.after_step = [&](std::int64_t done) { is_among_steps = done < kSteps; };
    tank.solver.advance = [&, own = tank.solver.advance](auto sources) {
      const exchange::Exchanger& exchanger = run::exchanger_of(tank.run);
      const bool is_whole = !exchanger.takes_lossy_routes() && !exchanger.is_local();
      if (is_among_steps && run::in_test_step() && is_whole) ++whole_steps;
      own(sources);
    };
    EXPECT_EQ(tank.solve().steps_given_up, 0);
    EXPECT_EQ(whole_steps > 0, weight != 1) << whole_steps;
  }
}

// Only a long run measures how to shape its noise, and the star shapes none.
TEST(Prices, TakeNoMoreStepsInALongRunOnTheStar) {
  std::vector<int> calls;
  for (const std::int64_t last_step : {100, 1000}) {
    Tank tank(long_budget(), 0);
    tank.solver.last_step = last_step;
    tank.solver.before_steps = [&](std::int64_t) { calls.push_back(tank.calls); };
    EXPECT_GT(tank.solve().error_estimate, 0);
  }
  EXPECT_LE(calls.at(1), calls.at(0));
}

// A sum that failed would have its steps taken again.
TEST(Strides, ASaveAtAnyPlaceTakesFewSteps) {
  const Folder folder;
  Tank tank(long_budget(&folder), 0);
  tank.give_net_input();
  int most_calls = 0;
  tank.solver.after_step = [&](std::int64_t done) {
    for (const std::int64_t step : {155, 156, 197, 199, 242})
      if (done == step) tank.run.save_next();
    if (const int calls = std::exchange(tank.calls, 0); done > 150)
      most_calls = std::max(most_calls, calls);
  };
  const Statistics statistics = tank.solve();
  EXPECT_EQ(statistics.why_exact, "");
  EXPECT_EQ(statistics.steps_given_up, 0);
  EXPECT_GT(statistics.error_estimate, 0);
  EXPECT_LT(most_calls, 16);
}

}  // namespace
}  // namespace sbx::test
