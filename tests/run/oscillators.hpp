// The smallest solver with a known error model: each point turns in the plane (a, b), and `a` makes
// round trips through two exchanges. So either plan's sensitivity is the number of points.
#pragma once

#include <mpi.h>

#include <cmath>
#include <functional>
#include <numeric>
#include <utility>
#include <vector>

#include "sbx/sbx.hpp"
#include "starts.hpp"

namespace sbx::test {

struct Physics {
  double amplitude = 1;
  double gain = 1;  ///< Of the amplitude, in each step.
  int round_trips = 1;
  /// Of the amplitude at two points, which are too few for a test at the start to notice.
  double hidden_gain = 1;
  /// The energy counts `b` this many times. Any but 1 makes it wobble.
  double skew = 1;
  bool reports_losses = false;
  bool sums_in_float = false;
  std::int64_t last_step = 100;
};

class Oscillators {
 public:
  static constexpr std::int64_t side = 32;
  static constexpr double points = side * side * side;

  Oscillators(const Options& options, const Physics& physics = {},
              const std::function<void(Run&, Solver&)>& prepare = {})
      : run(MPI_COMM_WORLD, options),
        physics_(physics),
        layout_(transpose(MPI_COMM_WORLD, slab(0), slab(1))),
        out_(run.plan<double>(layout_)),
        back_(run.plan<double>(reverse(layout_))),
        a_(volume(slab(0).extent)),
        b_(a_.size()),
        away_(volume(slab(1).extent)) {
    const auto first = static_cast<double>(slab(0).origin[0] * side * side);
    for (std::size_t i = 0; i < a_.size(); ++i) {
      a_[i] = physics_.amplitude * std::sin(0.3 * (first + static_cast<double>(i)));
    }
    for (const auto point : hidden_points()) a_[point] = 0;
    for (const auto& [name, values] : {std::pair{"a", &a_}, std::pair{"b", &b_}}) {
      run.protect(Field<double>{.name = name,
                                .values = *values,
                                .grid = {side, side, side},
                                .box = slab(0),
                                .norm = Norm::energy,
                                .weights = std::span(&weight_, 1)});
    }
    solver = {.advance = [this](auto /*no sources*/) { step(); },
              .energy = [this] { return energy(); },
              .last_step = physics.last_step};
    if (physics.reports_losses) {
      solver.report = [this] { return Energy{energy(), -std::exchange(losses_, 0)}; };
    }
    run.no_inputs();
    if (prepare) prepare(run, solver);
    extend(solver.before_steps, [this](std::int64_t done) {
      if (passes++ == 0) begun_at = done;
    });
  }

  void solve() { run.solve(solver); }
  void solve_to(std::int64_t step) { test::solve_to(step, run, solver); }
  void crash_after(std::int64_t step) { test::crash_after(step, run, solver); }
  std::int64_t restore_only() { return test::restore_only(run, solver); }

  /// Calls `work` in the output after that step of that pass, from 1.
  void after(std::int64_t step, int pass, const std::function<void()>& work) {
    extend(solver.after_step, [=, this](std::int64_t done) {
      if (done == step && passes == pass) work();
    });
  }

  void nudge() { a_.front() += 1; }
  void set_gain(double gain) { physics_.gain = gain; }

  /// In the energy norm, against `exact`'s energy.
  [[nodiscard]] double error_against(const Oscillators& exact) const {
    std::array sums{0.0, exact.energy()};
    for (std::size_t i = 0; i < a_.size(); ++i) {
      sums[0] += std::pow(a_[i] - exact.a_[i], 2) + std::pow(b_[i] - exact.b_[i], 2);
    }
    MPI_Allreduce(MPI_IN_PLACE, sums.data(), 2, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    return sums[0] == 0 ? 0 : std::sqrt(sums[0] / sums[1]);
  }

  Run run;
  Solver solver;
  std::function<void()> in_each_step;  ///< Real or not, but for the tests at the start.
  std::int64_t begun_at = -1;
  int passes = 0;

 private:
  static Box slab(std::size_t axis) {
    int rank = 0;
    int ranks = 0;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    Box box{.extent = {side, side, side}};
    box.origin.at(axis) = side * rank / ranks;
    box.extent.at(axis) = side * (rank + 1) / ranks - box.origin.at(axis);
    return box;
  }

  /// They are in a block that leaves its machine.
  [[nodiscard]] std::vector<std::size_t> hidden_points() const {
    if (slab(0).origin[0] > 0) return {};
    return {a_.size() - 2, a_.size() - 1};
  }

  void step() {
    if (in_each_step && passes > 0) in_each_step();
    for (int trip = 0; trip < physics_.round_trips; ++trip) {
      out_.exchange(a_, away_);
      back_.exchange(away_, a_);
    }
    losses_ += (1 - physics_.gain * physics_.gain) * energy();
    for (std::size_t i = 0; i < a_.size(); ++i) {
      const double a = a_[i];
      a_[i] = physics_.gain * (0.96 * a + 0.28 * b_[i]);
      b_[i] = physics_.gain * (0.96 * b_[i] - 0.28 * a);
    }
    for (const auto point : hidden_points()) {
      a_[point] *= physics_.hidden_gain;
      b_[point] *= physics_.hidden_gain;
    }
  }

  [[nodiscard]] double energy() const {
    const double sum = std::inner_product(a_.begin(), a_.end(), a_.begin(), 0.0) +
                       physics_.skew * std::inner_product(b_.begin(), b_.end(), b_.begin(), 0.0);
    return physics_.sums_in_float ? static_cast<float>(sum) : sum;
  }

  Physics physics_;
  Layout layout_;
  Plan<double> out_;
  Plan<double> back_;
  std::vector<double> a_;
  std::vector<double> b_;
  std::vector<double> away_;
  double weight_ = 1;
  double losses_ = 0;
};

}  // namespace sbx::test
