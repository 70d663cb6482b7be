#include "physics/free_surface.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <numbers>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "physics/free_surface.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace wave::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

/// Sums have so many parts on every CPU, so that they have the same bits.
constexpr std::int64_t kParts = 8;

template <class T>
HWY_INLINE T dot(const T* a, const T* b, std::int64_t count) {
  const hn::CappedTag<T, kParts> d;
  std::array<T, kParts> p{};
  for (std::size_t first = 0; first < kParts; first += hn::Lanes(d)) {
    auto sum = hn::Zero(d);
    for (std::int64_t i = first; i < count; i += kParts)
      sum = hn::MulAdd(hn::LoadU(d, a + i), hn::LoadU(d, b + i), sum);
    hn::StoreU(sum, d, &p[first]);
  }
  return ((p[0] + p[4]) + (p[2] + p[6])) + ((p[1] + p[5]) + (p[3] + p[7]));
}

template <class T>
void correct_lines(const FreeSurface<T>& surface, const T* u, std::span<T> laplacian) {
  const hn::CappedTag<T, kParts> d;
  const auto n = surface.nodes;
  const auto stride = surface.stride;
  const T* rows = surface.rows.data();
  std::vector<T> half(stride);
  std::vector<T> products(surface.rows.size() / stride);
  for (T* line = laplacian.data(); line < std::to_address(laplacian.end()); line += n, u += n) {
    for (std::int64_t i = 1; i < (n + 1) / 2; ++i) half[i - 1] = u[i] + u[n - i];
    if (n % 2 == 0) half[n / 2 - 1] = u[n / 2];
    for (std::int64_t r = 0; r < std::ssize(products); ++r)
      products[r] = dot(rows + r * stride, half.data(), stride);
    for (std::int64_t i = 0; i < stride; i += hn::Lanes(d)) {
      auto sum = hn::Mul(hn::Set(d, u[0]), hn::LoadU(d, &surface.coupling[i]));
      for (std::int64_t r = 0; r < std::ssize(products); ++r)
        sum = hn::MulAdd(hn::Set(d, products[r]), hn::LoadU(d, rows + r * stride + i), sum);
      hn::StoreU(sum, d, &half[i]);
    }
    line[0] = surface.top_diagonal * u[0];
    for (std::int64_t i = 1; i <= n / 2; ++i) line[i] += half[i - 1];
    for (std::int64_t i = 1; i < (n + 1) / 2; ++i) line[n - i] += half[i - 1];
  }
}

void correct_floats(const FreeSurface<float>& surface, const float* u, std::span<float> lines) {
  correct_lines(surface, u, lines);
}
void correct_doubles(const FreeSurface<double>& surface, const double* u, std::span<double> lines) {
  correct_lines(surface, u, lines);
}

}  // namespace wave::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace wave {
namespace {

constexpr double kPi = std::numbers::pi;

/// The sine series' second derivative less the periodic one, between nodes `i` and `j` of `n`, at
/// unit spacing. One of them may be the top node.
double difference(std::int64_t n, std::int64_t i, std::int64_t j) {
  const double a = kPi * i / n;
  const double b = kPi * j / n;
  const double above = n % 2 == 0 ? 1 + std::sin(a) * std::sin(b) : std::cos(a) * std::cos(b);
  return ((i + j) % 2 == 0 ? 2 : -2) * above * std::pow(kPi / n / (std::sin(a) + std::sin(b)), 2);
}

/// Cholesky's factor with pivoting, as far as it is over `round_off`.
std::vector<std::vector<double>> factor(std::int64_t n, double round_off) {
  std::vector<double> left(n / 2);
  for (std::int64_t i = 0; i < n / 2; ++i) left[i] = difference(n, i + 1, i + 1);
  std::vector<std::vector<double>> rows;
  while (true) {
    const auto pivot = std::ranges::max_element(left) - left.begin();
    if (left[pivot] < round_off) return rows;
    std::vector<double> row(n / 2);
    const double size = std::sqrt(left[pivot]);
    for (std::int64_t i = 0; i < n / 2; ++i) {
      row[i] = difference(n, i + 1, pivot + 1);
      for (const auto& earlier : rows) row[i] -= earlier[i] * earlier[pivot];
      row[i] /= size;
      left[i] -= row[i] * row[i];
    }
    left[pivot] = 0;
    rows.push_back(std::move(row));
  }
}

}  // namespace

template <class T>
FreeSurface<T>::FreeSurface(const Problem& problem)
    : nodes(problem.grid[2]),
      stride(hwy::RoundUpTo(nodes / 2, HWY_STATIC_DISPATCH(kParts))),
      coupling(stride) {
  const double dz = problem.spacing_m[2];
  for (const auto& row : factor(nodes, std::numeric_limits<T>::epsilon() / 8)) {
    for (const double value : row) rows.push_back(static_cast<T>(value / dz));
    rows.resize(hwy::RoundUpTo(rows.size(), stride));
  }
  for (std::int64_t i = 1; i <= nodes / 2; ++i)
    coupling[i - 1] = static_cast<T>(difference(nodes, i, 0) / (dz * dz));
  for (int axis = 0; axis < 3; ++axis) {
    if (problem.grid[axis] > 1) top_diagonal -= std::pow(kPi / problem.spacing_m[axis], 2) / 3;
  }
}

template struct FreeSurface<float>;
template struct FreeSurface<double>;

HWY_EXPORT(correct_floats);
HWY_EXPORT(correct_doubles);

void correct(const FreeSurface<float>& surface, const float* u, std::span<float> laplacian) {
  HWY_DYNAMIC_DISPATCH(correct_floats)(surface, u, laplacian);
}
void correct(const FreeSurface<double>& surface, const double* u, std::span<double> laplacian) {
  HWY_DYNAMIC_DISPATCH(correct_doubles)(surface, u, laplacian);
}

}  // namespace wave
#endif
