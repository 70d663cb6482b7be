// An exact Laplacian by sbx::Fft, fused and as forward and backward, beside FFTW-MPI at its best:
// measured plans, out of place, with the spectrum left transposed.
// Usage: fft_bench X Y Z [slabs|pencils]. It prints the median times in ms, in both precisions.
#include <fftw3-mpi.h>
#include <fmt/format.h>
#include <mpi.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <numbers>
#include <string>
#include <vector>

#include "sbx/sbx.hpp"

namespace {

template <class T>
struct Fftw;

template <>
struct Fftw<float> {
  using Complex = fftwf_complex;
  static constexpr auto local_size = fftwf_mpi_local_size_3d_transposed;
  static constexpr auto plan_forward = fftwf_mpi_plan_dft_r2c_3d;
  static constexpr auto plan_backward = fftwf_mpi_plan_dft_c2r_3d;
  static constexpr auto execute = fftwf_execute;
  static constexpr auto destroy = fftwf_destroy_plan;
};

template <>
struct Fftw<double> {
  using Complex = fftw_complex;
  static constexpr auto local_size = fftw_mpi_local_size_3d_transposed;
  static constexpr auto plan_forward = fftw_mpi_plan_dft_r2c_3d;
  static constexpr auto plan_backward = fftw_mpi_plan_dft_c2r_3d;
  static constexpr auto execute = fftw_execute;
  static constexpr auto destroy = fftw_destroy_plan;
};

/// The median over about a second of calls, each as long as its slowest rank took.
double median_ms(const std::function<void()>& call) {
  std::vector<double> times;
  for (double total = 0; times.size() < 5 || total < 1; total += times.back()) {
    const double start = MPI_Wtime();
    call();
    times.push_back(MPI_Wtime() - start);
    MPI_Allreduce(MPI_IN_PLACE, &times.back(), 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  }
  std::ranges::sort(times);
  return 1e3 * times[times.size() / 2];
}

/// The symbol is left out, and the field stays zero, which is all in FFTW's favour.
template <class T>
double fftw_ms(const sbx::Index3& grid) {
  using F = Fftw<T>;
  const auto [x, y, z] = grid;
  std::ptrdiff_t unused = 0;
  const auto room =
      F::local_size(x, y, z / 2 + 1, MPI_COMM_WORLD, &unused, &unused, &unused, &unused);
  std::vector<T> field(2 * room);
  std::vector<T> spectrum(2 * room);
  auto* pairs = reinterpret_cast<typename F::Complex*>(spectrum.data());
  const std::array plans{
      F::plan_forward(x, y, z, field.data(), pairs, MPI_COMM_WORLD,
                      FFTW_MEASURE | FFTW_DESTROY_INPUT | FFTW_MPI_TRANSPOSED_OUT),
      F::plan_backward(x, y, z, pairs, field.data(), MPI_COMM_WORLD,
                       FFTW_MEASURE | FFTW_MPI_TRANSPOSED_IN)};
  const double ms = median_ms([&] { std::ranges::for_each(plans, F::execute); });
  std::ranges::for_each(plans, F::destroy);
  return ms;
}

template <class T>
void compare(const sbx::Index3& grid, sbx::Shape shape, int rank) {
  const sbx::Options options{.compress = sbx::Compress::off, .progress = nullptr};
  const auto box =
      sbx::decompose(MPI_COMM_WORLD, grid, options, {sbx::Method::fft, shape}).home(rank);
  sbx::Run run(MPI_COMM_WORLD, options);
  sbx::Fft<T> fft(run, {grid, {1, 1, 1}, box});
  auto laplacian = fft.plan(sbx::symbols::laplacian());
  std::vector<T> field(sbx::volume(box.extent));
  std::ranges::generate(field, [i = 0.0]() mutable { return static_cast<T>(std::sin(i += 0.7)); });
  auto result = field;
  std::vector<std::complex<T>> spectrum(sbx::volume(fft.spectrum_extent()));
  const double fused = median_ms([&] { laplacian.apply(field, result); });
  const double apart = median_ms([&] {
    fft.forward(field, spectrum);
    fft.backward(spectrum, result);
  });
  const double fftw = fftw_ms<T>(grid);
  if (rank != 0) return;
  fmt::print("float{}: fused {:.3g}, forward and backward {:.3g}, FFTW-MPI {:.3g}\n", 8 * sizeof(T),
             fused, apart, fftw);
}

}  // namespace

int main(int argc, char** argv) {
  int threads = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &threads);
  const std::vector<std::string> words(argv + 1, argv + argc);
  if (words.size() < 3) {
    fmt::print(stderr, "usage: fft_bench X Y Z [slabs|pencils]\n");
    MPI_Abort(MPI_COMM_WORLD, static_cast<int>(sbx::Exit::bad_input));
  }
  fftw_mpi_init();
  fftwf_mpi_init();
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const sbx::Index3 grid{std::stoll(words[0]), std::stoll(words[1]), std::stoll(words[2])};
  const auto shape = words.back() == "pencils" ? sbx::Shape::pencils : sbx::Shape::slabs;
  compare<float>(grid, shape, rank);
  compare<double>(grid, shape, rank);
  MPI_Finalize();
}
