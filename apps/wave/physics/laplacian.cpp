#include "physics/laplacian.hpp"

#include <algorithm>
#include <functional>
#include <numeric>
#include <optional>

#include "physics/derivative.hpp"
#include "physics/sensitivity.hpp"
#include "sbx/fft.hpp"
#include "spectral/layout/lines.hpp"
#include "stopwatch.hpp"

namespace wave {
namespace {

/// For each axis that the ranks share, the field goes out to whole lines and its second derivative
/// comes back.
template <class T>
class ByAxis : public Laplacian<T> {
 public:
  ByAxis(sbx::Run& run, MPI_Comm comm, const Settings& settings,
         const sbx::Decomposition& decomposition, std::span<const T> c2_dt2)
      : run_(run),
        d2_{{{settings.problem, 0}, {settings.problem, 1}, {settings.problem, 2}}},
        shared_(0) {
    int rank = 0;
    MPI_Comm_rank(comm, &rank);
    home_ = decomposition.home(rank);
    const auto machines = sbx::machine_of_each_rank(comm);
    for (int axis = 0; axis < (decomposition.parts()[1] > 1 ? 2 : 1); ++axis) {
      const auto row = sbx::spectral::row_of(decomposition.homes(), rank, axis);
      const bool far =
          std::ranges::any_of(row.ranks, [&](int r) { return machines[r] != machines[rank]; });
      lines_.at(axis) = sbx::spectral::lines_of(row, rank, axis, far && settings.lossy());
      const auto& problem = settings.problem;
      const auto taps = second_derivative_taps(problem.grid.at(axis), problem.spacing_m.at(axis));
      // The derivative amplifies white noise by the sum of the taps' squares.
      const double gain = std::inner_product(taps.begin(), taps.end(), taps.begin(), 0.0);
      const auto layout = sbx::transpose(comm, home_, lines_.at(axis));
      const double cost = sensitivity(comm, problem, c2_dt2, layout);
      trips_.push_back({run_.plan<T>(layout, {.sensitivity = gain * cost}),
                        run_.plan<T>(sbx::reverse(layout), {.sensitivity = cost})});
      run_.pair(trips_.back().out, trips_.back().back, {axis, taps});
    }
    x_lines_ = Array<T>(sbx::volume(lines_[0].extent));
    shared_ = Array<T>(std::max(sbx::volume(home_.extent), sbx::volume(lines_[1].extent)));
  }

  void apply(std::span<const T> u, std::span<T> result) override {
    const auto along_x = shared_.span().first(u.size());
    timed(exchange_s_, [&] { trips_[0].out.start(u, x_lines_.span()); });
    if (trips_.size() == 1) {
      differentiate(1, u.data(), result.data(), home_);
    } else {
      const auto lines = shared_.span().first(sbx::volume(lines_[1].extent));
      timed(exchange_s_, [&] { trips_[1].out.exchange(u, lines); });
      differentiate(1, lines.data(), lines.data(), lines_[1]);
      timed(exchange_s_, [&] { trips_[1].back.exchange(lines, result); });
    }
    timed(exchange_s_, [&] { trips_[0].out.finish(); });
    differentiate(0, x_lines_.data(), x_lines_.data(), lines_[0]);
    timed(exchange_s_, [&] { trips_[0].back.start(x_lines_.span(), along_x); });
    differentiate(2, u.data(), result.data(), home_, Write::add);
    timed(exchange_s_, [&] { trips_[0].back.finish(); });
    std::ranges::transform(result, along_x, result.begin(), std::plus{});
  }

  [[nodiscard]] double exchange_s() const override { return exchange_s_; }

 private:
  struct RoundTrip {
    sbx::Plan<T> out;
    sbx::Plan<T> back;
  };

  void differentiate(int axis, const T* in, T* out, const Box& box, Write write = Write::replace) {
    d2_.at(axis).apply(in, out, box.extent, write,
                       [&] { timed(exchange_s_, [&] { run_.progress(); }); });
  }

  sbx::Run& run_;
  Box home_;
  std::array<Box, 2> lines_{};
  std::array<SecondDerivative<T>, 3> d2_;
  Array<T> x_lines_{0};
  Array<T> shared_;  ///< First the y lines, then the derivative along x.
  std::vector<RoundTrip> trips_;
  double exchange_s_ = 0;
};

template <class T>
class ByFft : public Laplacian<T> {
 public:
  ByFft(sbx::Run& run, const Problem& problem, const Box& home)
      : fft_(run, {problem.grid, problem.spacing_m, home}),
        laplacian_(fft_.plan(sbx::symbols::laplacian())) {}

  void apply(std::span<const T> u, std::span<T> result) override { laplacian_.apply(u, result); }
  [[nodiscard]] double exchange_s() const override { return fft_.exchange_s(); }

 private:
  sbx::Fft<T> fft_;
  sbx::Operator<T> laplacian_;
};

}  // namespace

template <class T>
std::unique_ptr<Laplacian<T>> make_laplacian(sbx::Run& run, MPI_Comm comm, const Settings& settings,
                                             const sbx::Decomposition& decomposition,
                                             std::span<const T> c2_dt2) {
  if (settings.laplacian == LaplacianKind::fft) {
    int rank = 0;
    MPI_Comm_rank(comm, &rank);
    return std::make_unique<ByFft<T>>(run, settings.problem, decomposition.home(rank));
  }
  if (settings.laplacian != LaplacianKind::transposes) {
    throw bad_input("this build has only laplacian = \"transposes\"");
  }
  return std::make_unique<ByAxis<T>>(run, comm, settings, decomposition, c2_dt2);
}

template std::unique_ptr<Laplacian<float>> make_laplacian(sbx::Run&, MPI_Comm, const Settings&,
                                                          const sbx::Decomposition&,
                                                          std::span<const float>);
template std::unique_ptr<Laplacian<double>> make_laplacian(sbx::Run&, MPI_Comm, const Settings&,
                                                           const sbx::Decomposition&,
                                                           std::span<const double>);

}  // namespace wave
