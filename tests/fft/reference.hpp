// Operators by their definition, with FFTW in double on the whole grid.
#pragma once

#include <fftw3.h>
#include <mpi.h>

#include <cmath>
#include <complex>
#include <limits>
#include <numbers>
#include <random>
#include <vector>

#include "sbx/sbx.hpp"

namespace sbx::test {

using Exact = std::complex<double>;
using Whole = std::vector<Exact>;

template <class T>
constexpr double kRoundOff = std::numeric_limits<typename Fft<T>::Real>::epsilon();

inline int world_rank() {
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  return rank;
}

inline int world_size() {
  int size = 0;
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  return size;
}

inline double sum(double value) {
  MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  return value;
}

template <class Visit>
void for_each_node(const Index3& grid, const Box& box, const Visit& visit) {
  const auto& [origin, extent] = box;
  for (auto i = origin[0]; i < origin[0] + extent[0]; ++i) {
    for (auto j = origin[1]; j < origin[1] + extent[1]; ++j) {
      for (auto k = origin[2]; k < origin[2] + extent[2]; ++k)
        visit(Index3{i, j, k}, (i * grid[1] + j) * grid[2] + k);
    }
  }
}

/// White noise that `T` holds exactly.
template <class T>
Whole random_field(const Index3& grid, unsigned seed) {
  std::mt19937 random(seed);
  std::uniform_real_distribution<float> uniform(-1, 1);
  Whole field(volume(grid));
  for (auto& value : field)
    value = {uniform(random), std::is_floating_point_v<T> ? 0 : uniform(random)};
  return field;
}

template <class T>
std::vector<Whole> random_inputs(const std::vector<FftTerm>& terms, const Index3& grid) {
  std::vector<Whole> fields;
  for (int i = 0; i <= std::ranges::max(terms, {}, &FftTerm::in).in; ++i)
    fields.push_back(random_field<T>(grid, i));
  return fields;
}

template <class T>
std::vector<T> part_of(const Whole& whole, const Index3& grid, const Box& box) {
  std::vector<T> part;
  for_each_node(grid, box, [&](const Index3&, std::int64_t at) {
    if constexpr (std::is_floating_point_v<T>) {
      part.push_back(static_cast<T>(whole[at].real()));
    } else {
      part.emplace_back(whole[at]);
    }
  });
  return part;
}

/// The L2 error over all ranks, against the answer's norm or else 1.
template <class T>
double error_of(const std::vector<T>& values, const Whole& answer) {
  double error = 0;
  double norm = 0;
  for (std::size_t i = 0; i < answer.size(); ++i) {
    error += std::norm(Exact(values.at(i)) - answer[i]);
    norm += std::norm(answer[i]);
  }
  return std::sqrt(sum(error) / std::max(sum(norm), 1.0));
}

inline Whole fftw(Whole field, const Index3& grid, int sign) {
  auto* data = reinterpret_cast<fftw_complex*>(field.data());
  auto* plan = fftw_plan_dft_3d(static_cast<int>(grid[0]), static_cast<int>(grid[1]),
                                static_cast<int>(grid[2]), data, data, sign, FFTW_ESTIMATE);
  fftw_execute(plan);
  fftw_destroy_plan(plan);
  return field;
}

inline Exact gain(const Symbol& symbol, const Index3& index, const Index3& grid,
                  const std::array<double, 3>& spacing) {
  Exact value = symbol.scale;
  std::array<double, 3> k{};
  for (std::size_t a = 0; a < 3; ++a) {
    const auto turns = 2 * index[a] < grid[a] ? index[a] : index[a] - grid[a];
    k[a] = 2 * std::numbers::pi * static_cast<double>(turns) / static_cast<double>(grid[a]) /
           spacing[a];
    const auto factor = [&](double wavenumber) {
      auto product = std::exp(Exact(0, wavenumber * spacing[a] * symbol.shift_cells[a]));
      for (int i = 0; i < symbol.derivative[a]; ++i) product *= Exact(0, wavenumber);
      return product;
    };
    value *= 2 * index[a] == grid[a] ? (factor(k[a]) + factor(-k[a])) / 2.0 : factor(k[a]);
  }
  if (symbol.radial) value *= symbol.radial(std::hypot(k[0], k[1], k[2]));
  return symbol.any ? value * symbol.any(k[0], k[1], k[2]) : value;
}

inline std::vector<Whole> reference(const std::vector<FftTerm>& terms, const std::vector<Whole>& in,
                                    const Index3& grid, const std::array<double, 3>& spacing) {
  std::vector<Whole> out(std::ranges::max(terms, {}, &FftTerm::out).out + 1, Whole(volume(grid)));
  for (const auto& term : terms) {
    const auto spectrum = fftw(in[term.in], grid, FFTW_FORWARD);
    for_each_node(grid, {{}, grid}, [&](const Index3& index, std::int64_t at) {
      out[term.out][at] += spectrum[at] * gain(term.symbol, index, grid, spacing) /
                           static_cast<double>(volume(grid));
    });
  }
  for (auto& field : out) field = fftw(field, grid, FFTW_BACKWARD);
  return out;
}

template <class T>
std::vector<std::vector<T>> apply(Operator<T>& op, const std::vector<Whole>& in,
                                  std::size_t outputs, const Index3& grid, const Box& box) {
  std::vector<std::vector<T>> parts;
  parts.reserve(in.size());
  for (const auto& whole : in) parts.push_back(part_of<T>(whole, grid, box));
  std::vector out(outputs, std::vector<T>(volume(box.extent)));
  op.apply(std::vector<std::span<const T>>(parts.begin(), parts.end()),
           std::vector<std::span<T>>(out.begin(), out.end()));
  return out;
}

}  // namespace sbx::test
