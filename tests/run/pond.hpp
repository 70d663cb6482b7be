// Waves on a periodic sheet: v += c2 laplacian(u), u += v. A test edits its arrays and its solver.
#pragma once

#include <mpi.h>

#include <cmath>
#include <cstdint>
#include <functional>
#include <numbers>
#include <valarray>

#include "membrane.hpp"
#include "sheet.hpp"

namespace sbx::test {

inline double total(double share, MPI_Comm comm = MPI_COMM_WORLD) {
  MPI_Allreduce(MPI_IN_PLACE, &share, 1, MPI_DOUBLE, MPI_SUM, comm);
  return share;
}

inline double ricker(std::int64_t n, double centre, double width) {
  const double q = std::pow((static_cast<double>(n) - centre) / width, 2);
  return (1 - 2 * q) * std::exp(-q);
}

inline Options lossy_for(std::int64_t steps, const Folder* folder = nullptr) {
  Options options{.steps = steps, .compress = Compress::always, .progress = nullptr};
  if (folder != nullptr) options.checkpoint.folder = folder->path;
  return options;
}

inline Options exact_for(std::int64_t steps, const Folder* folder = nullptr) {
  Options options = lossy_for(steps, folder);
  options.compress = Compress::off;
  return options;
}

template <class T>
class Pond {
 public:
  using Values = std::valarray<T>;

  /// It is at rest, and has no source.
  explicit Pond(const Options& options, std::int64_t side = 48, MPI_Comm comm = MPI_COMM_WORLD,
                Norm norm = Norm::lossless, bool says_no_inputs = true, std::int64_t shift = 0)
      : run(comm, options),
        sheet(side, &run, comm, shift),
        u(sheet.size()),
        v(sheet.size()),
        c2(static_cast<T>(0.2), sheet.size()) {
    const std::span<const T> weights(&weight_, norm == Norm::energy ? 1 : 0);
    protect("u", u, norm, 0, weights);
    protect("v", v, norm, 0, weights);
    if (says_no_inputs) run.no_inputs();
    solver.advance = [this](auto /*no sources*/) { swing(); };
    solver.energy = [this] { return energy_of(u, v); };
  }

  void protect(const char* name, Values& values, Norm norm = Norm::lossless, double bound = 0,
               std::span<const T> weights = {}) {
    run.protect(Field<T>{.name = name,
                         .values = Array<T>(std::function([&values] { return span_of(values); })),
                         .grid = sheet.grid(),
                         .box = sheet.box(),
                         .norm = norm,
                         .bound = bound,
                         .weights = weights});
  }

  /// A few long waves, with no mean.
  [[nodiscard]] Values swell() const {
    const double k = 2 * std::numbers::pi / static_cast<double>(sheet.grid()[0]);
    return sheet.fill([=](double x, double z) {
      return std::sin(k * (x + 2 * z)) + std::cos(k * (3 * x - z)) / 2;
    });
  }

  [[nodiscard]] Values bump(double at_x, double at_z) const {
    return sheet.fill([=](double x, double z) {
      return std::exp(-(std::pow(x - at_x, 2) + std::pow(z - at_z, 2)) / 8);
    });
  }

  Values laplacian(const Values& values) {
    if (other_laplacian) return other_laplacian(values);
    const Stencil second{-1, {1, -2, 1}};
    return sheet.apply(second, Axis::x, values) + sheet.apply(second, Axis::z, values);
  }

  void swing() {
    v += c2 * laplacian(u);
    u += v;
  }

  /// This rank's share.
  double energy_of(const Values& height, const Values& speed) {
    const Values force = laplacian(height);
    double sum = 0;
    for (std::size_t i = 0; i < force.size(); ++i) {
      const double rate = speed[i];
      sum += rate * rate / c2[i] - (height[i] - rate) * force[i];
    }
    return sum;
  }

  /// In the energy norm, against the energy that `exact` has now.
  double error_against(Pond& exact) {
    const double error = total(exact.energy_of(u - exact.u, v - exact.v));
    return error == 0 ? 0 : std::sqrt(std::abs(error) / total(exact.energy_of(exact.u, exact.v)));
  }

  Statistics solve() {
    run.solve(solver);
    return run.statistics();
  }

  Run run;
  Sheet<T> sheet;
  Values u;
  Values v;
  Values c2;
  Solver solver;
  std::function<Values(const Values&)> other_laplacian;

 private:
  T weight_ = 1;
};

}  // namespace sbx::test
