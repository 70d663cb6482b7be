// The smallest solver with a known error model: each point turns in the plane (a, b), and `a` makes
// round trips through two exchanges. So either plan's sensitivity is the number of points.
#pragma once

#include <mpi.h>

#include <cmath>
#include <numeric>
#include <vector>

#include "sbx/sbx.hpp"

namespace sbx::test {

struct Physics {
  double amplitude = 1;
  double gain = 1;  ///< Of the amplitude, in each step.
  int round_trips = 1;
  /// A power of two by which the real steps, but not the checked ones, magnify the exchanges'
  /// noise.
  double late_gain = 1;
};

class Oscillators {
 public:
  static constexpr std::int64_t side = 32;
  static constexpr double points = side * side * side;

  Oscillators(const Options& options, const Physics& physics = {})
      : run(MPI_COMM_WORLD, options),
        physics_(physics),
        layout_(transpose(MPI_COMM_WORLD, slab(0), slab(1))),
        out_(run.plan<double>(layout_)),
        back_(run.plan<double>(reverse(layout_))),
        a_(volume(slab(0).extent)),
        b_(a_.size()),
        away_(volume(slab(1).extent)) {
    rewind();
    for (const auto& [name, values] : {std::pair{"a", &a_}, std::pair{"b", &b_}}) {
      run.protect(Field<double>{.name = name,
                                .values = *values,
                                .grid = {side, side, side},
                                .box = slab(0),
                                .norm = Norm::energy,
                                .weights = std::span(&weight_, 1)});
    }
    steps_done = run.restore();
    calibration = run.calibrate(
        {.step = [this](std::int64_t) { step(1); }, .energy = [this] { return energy(); }});
  }

  void rewind() {
    const auto first = static_cast<double>(slab(0).origin[0] * side * side);
    for (std::size_t i = 0; i < a_.size(); ++i) {
      a_[i] = physics_.amplitude * std::sin(0.3 * (first + static_cast<double>(i)));
      b_[i] = 0;
    }
    steps_done = 0;
  }

  /// `report_every` adds reports that the run did not ask for.
  void advance_to(std::int64_t last, std::int64_t report_every = 0) {
    while (steps_done < last) {
      step(physics_.late_gain);
      ++steps_done;
      const bool report = run.wants_energy() || (report_every && steps_done % report_every == 0);
      run.end_step(report ? std::optional(Energy{energy(), 0.0}) : std::nullopt);
    }
  }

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
  std::int64_t steps_done = 0;
  Calibration calibration;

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

  void step(double noise_gain) {
    for (double& a : a_) a /= noise_gain;
    for (int trip = 0; trip < physics_.round_trips; ++trip) {
      out_.exchange(a_, away_);
      back_.exchange(away_, a_);
    }
    for (std::size_t i = 0; i < a_.size(); ++i) {
      const double a = a_[i] * noise_gain;
      a_[i] = physics_.gain * (0.96 * a + 0.28 * b_[i]);
      b_[i] = physics_.gain * (0.96 * b_[i] - 0.28 * a);
    }
  }

  [[nodiscard]] double energy() const {
    return std::inner_product(a_.begin(), a_.end(), a_.begin(), 0.0) +
           std::inner_product(b_.begin(), b_.end(), b_.begin(), 0.0);
  }

  Physics physics_;
  Layout layout_;
  Plan<double> out_;
  Plan<double> back_;
  std::vector<double> a_;
  std::vector<double> b_;
  std::vector<double> away_;
  double weight_ = 1;
};

}  // namespace sbx::test
