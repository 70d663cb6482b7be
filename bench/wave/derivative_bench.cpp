// The solver's second derivative on the shapes that the workloads give a rank, beside the two
// transforms that FFTW would need for the same lines.
#include <benchmark/benchmark.h>
#include <fftw3.h>

#include <algorithm>

#include "physics/derivative.hpp"

namespace {

wave::Index3 extent_of(const benchmark::State& state) {
  return {state.range(0), state.range(1), state.range(2)};
}

void count_values(benchmark::State& state, std::int64_t values) {
  using benchmark::Counter;
  state.counters["a_value"] =
      Counter(values, Counter::kIsIterationInvariantRate | Counter::kInvert);
}

template <class T>
void derivative(benchmark::State& state) {
  const auto extent = extent_of(state);
  const wave::Array<T> in(sbx::volume(extent));
  const wave::Array<T> out(sbx::volume(extent));
  std::ranges::fill(in.span(), 1);
  wave::SecondDerivative<T> d2({.grid = extent, .spacing_m = {1, 1, 1}},
                               static_cast<int>(state.range(3)));
  while (state.KeepRunning()) d2.apply(in.data(), out.data(), extent, wave::Write::replace, [] {});
  count_values(state, sbx::volume(extent));
}

/// FFTW's best case: measured plans, two real lines as one, in cache, with no copy and no gains.
void fftw_transforms_alone(benchmark::State& state) {
  constexpr int kLines = 16;
  const auto n = static_cast<int>(extent_of(state)[state.range(3)]);
  const wave::Array<float> a(2 * n * kLines);
  const wave::Array<float> b(2 * n * kLines);
  const auto plan = [&](const auto& from, const auto& to, int sign) {
    return fftwf_plan_many_dft(1, &n, kLines, reinterpret_cast<fftwf_complex*>(from.data()),
                               nullptr, 1, n, reinterpret_cast<fftwf_complex*>(to.data()), nullptr,
                               1, n, sign, FFTW_MEASURE);
  };
  const std::array plans{plan(a, b, FFTW_FORWARD), plan(b, a, FFTW_BACKWARD)};
  std::ranges::fill(a.span(), 0);
  while (state.KeepRunning()) std::ranges::for_each(plans, fftwf_execute);
  std::ranges::for_each(plans, fftwf_destroy_plan);
  count_values(state, 2 * n * kLines);
}

constexpr auto shapes = [](auto* benchmark) {
  benchmark->ArgNames({"x", "y", "z", "axis"})->Unit(benchmark::kMicrosecond);
  for (const auto& shape : std::vector<std::vector<std::int64_t>>{{256, 32, 44, 0},
                                                                  {16, 128, 174, 1},
                                                                  {16, 128, 174, 2},
                                                                  {8, 180, 160, 1},
                                                                  {10, 160, 160, 2},
                                                                  {251, 32, 44, 0},
                                                                  {16, 128, 87, 2},
                                                                  {1024, 64, 96, 0}}) {
    benchmark->Args(shape);
  }
};

BENCHMARK(derivative<float>)->Apply(shapes);
BENCHMARK(derivative<double>)->Apply(shapes);
BENCHMARK(fftw_transforms_alone)->Apply(shapes);

}  // namespace
