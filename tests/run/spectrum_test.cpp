// A solver whose state is a spectrum.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <complex>
#include <numeric>
#include <vector>

#include "membrane.hpp"
#include "sbx/fft.hpp"
#include "sbx/job.hpp"
#include "starts.hpp"

namespace sbx::test {
namespace {

using Complex = std::complex<double>;

constexpr Index3 kGrid{7, 10, 12};

template <class T>
struct Spectral {
  Spectral(MPI_Comm comm, const Folder& folder, Shape shape)
      : options{.steps = 40,
                .checkpoint = {.folder = folder.path, .fingerprint = "one", .copies = 1},
                .progress = nullptr},
        run(comm, options),
        box(decompose(comm, kGrid, options, {.method = Method::fft, .shape = shape})
                .home(world_rank())),
        fft(run, {kGrid, {1, 1, 1}, box}),
        spectrum(values_after(0)) {}

  /// Each mode turns at a rate of its own.
  [[nodiscard]] std::vector<Complex> values_after(std::int64_t steps) const {
    std::vector<Complex> values;
    for (const auto x : fft.indices(0)) {
      for (const auto y : fft.indices(1)) {
        for (const auto z : fft.indices(2)) {
          const auto mode = static_cast<double>((x * 10 + y) * 12 + z);
          values.push_back(std::polar(1 + mode, mode / 100 * static_cast<double>(steps)));
        }
      }
    }
    return values;
  }

  void solve(std::int64_t last_step) {
    run.protect(fft.as_field("spectrum", follow(spectrum)));
    const auto step = [this, turns = values_after(1)](std::int64_t) {
      auto next = spectrum;
      for (std::size_t i = 0; i < next.size(); ++i) next[i] *= turns[i] / std::abs(turns[i]);
      spectrum = std::move(next);
    };
    const auto energy = [this] {
      double sum = 0;
      for (const Complex value : spectrum) sum += std::norm(value);
      return sum;
    };
    run.solve({.step = step, .energy = energy, .last_step = last_step});
  }

  void expect_values_after(std::int64_t steps) const {
    const auto right = values_after(steps);
    for (std::size_t i = 0; i < right.size(); ++i)
      ASSERT_LT(std::abs(spectrum[i] - right[i]), 1e-9);
  }

  Options options;
  sbx::Run run;
  Box box;
  Fft<T> fft;
  std::vector<Complex> spectrum;
};

/// The others wait.
void on_first_ranks(int ranks, const std::function<void(MPI_Comm)>& work) {
  MPI_Comm comm = MPI_COMM_NULL;
  sbx::join_job(MPI_COMM_WORLD, sbx::Teams::independent);
  MPI_Comm_split(MPI_COMM_WORLD, world_rank() < ranks ? 0 : 1, 0, &comm);
  if (world_rank() < ranks) work(comm);
  MPI_Comm_free(&comm);
  MPI_Barrier(MPI_COMM_WORLD);
}

template <class T>
class Spectrum : public testing::Test {};
using Types = testing::Types<double, Complex>;
TYPED_TEST_SUITE(Spectrum, Types);

TYPED_TEST(Spectrum, IsProtectedAndKeptOnAnyRanks) {
  const Folder folder;
  on_first_ranks(4, [&](MPI_Comm comm) {
    Spectral<TypeParam> first(comm, folder, Shape::pencils);
    auto snapshot = first.values_after(7);
    first.solve(20);
    first.run.keep(first.fft.as_field("snapshot", snapshot));
  });
  on_first_ranks(3, [&](MPI_Comm comm) {
    Spectral<TypeParam> second(comm, folder, Shape::slabs);
    second.solve(40);
    EXPECT_EQ(second.run.statistics().restarts, 1);
    second.expect_values_after(40);
    second.run.recall(second.fft.as_field("snapshot", second.spectrum));
    second.expect_values_after(7);
  });
}

TEST(SpectrumAsABox, IsRefusedOnOtherRanks) {
  const Folder folder;
  const auto start = [&](MPI_Comm comm) {
    Spectral<Complex> solver(comm, folder, Shape::slabs);
    std::ranges::fill(solver.spectrum, 0);
    const std::int64_t size = 2 * std::ssize(solver.spectrum);
    std::int64_t end = 0;
    MPI_Scan(&size, &end, 1, MPI_INT64_T, MPI_SUM, comm);
    solver.run.protect(Field<double>{.name = "line",
                                     .values = as_reals(solver.spectrum),
                                     .grid = {1, 1, 2 * volume(kGrid)},
                                     .box = {{0, 0, end - size}, {1, 1, size}}});
    std::vector<Complex> field(volume(solver.box.extent));
    one_more_step(solver.run, [&] { solver.fft.backward(solver.spectrum, field); });
  };
  on_first_ranks(4, start);
  on_first_ranks(4, start);
  on_first_ranks(3, [&](MPI_Comm comm) {
    EXPECT_THAT([&] { start(comm); }, testing::ThrowsMessage<Error>(
                                          testing::HasSubstr("line has the size of a spectrum")));
  });
}

// On a grid that is one node thick, only rank 0 holds lines of the FFT.
TEST(Source, ThatOnlyARankWithNoLinesTransformsIsHeard) {
  constexpr Index3 kSheet{12, 1, 8};
  const auto solve = [&](const Folder& folder, std::size_t place, std::int64_t last_step) {
    const Options options{
        .steps = 40, .checkpoint = {.folder = folder.path, .copies = 1}, .progress = nullptr};
    sbx::Run run(MPI_COMM_WORLD, options);
    const Box box =
        decompose(MPI_COMM_WORLD, kSheet, options, {.method = Method::fft}).home(world_rank());
    Fft<double> fft(run, {kSheet, {1, 1, 1}, box});
    auto laplacian = fft.plan(symbols::laplacian());
    std::vector<double> u(volume(box.extent));
    run.protect(Field<double>{.name = "u", .values = u, .grid = kSheet, .box = box});
    const auto step = [&](std::int64_t n) {
      auto forced = u;
      auto change = u;
      if (world_rank() == 1 && n == 5) forced.at(place) += 1;
      laplacian.apply(forced, change);
      for (std::size_t i = 0; i < u.size(); ++i) u[i] += 0.01 * change[i];
    };
    const auto energy = [&] { return std::inner_product(u.begin(), u.end(), u.begin(), 0.0); };
    run.solve({.step = step, .energy = energy, .last_step = last_step});
  };
  const Folder folder;
  solve(folder, 3, 20);
  EXPECT_THAT([&] { solve(folder, 4, 40); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("its sources were not these")));
  solve(folder, 3, 40);
}

}  // namespace
}  // namespace sbx::test
