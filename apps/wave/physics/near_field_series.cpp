#include "physics/near_field_series.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <utility>

#include "physics/stencil.hpp"

namespace wave {
namespace {

using std::numbers::pi;

/// The integral is a trapezoid rule in `log t`, with this step.
constexpr double kLogStep = 0.6;

template <std::size_t N>
void add_scaled(std::array<double, N>& sum, double weight, const std::array<double, N>& values) {
  for (std::size_t i = 0; i < N; ++i) sum[i] += weight * values[i];
}

}  // namespace

double widest_cell_m(const Problem& problem) {
  double widest = std::ranges::min(problem.spacing_m);
  for (int axis = 0; axis < 3; ++axis) {
    if (problem.grid[axis] > 1) widest = std::max(widest, problem.spacing_m[axis]);
  }
  return widest;
}

bool coincide(const Problem& problem, const Point& a, const Point& b) {
  // The integral's first time resolves no less.
  constexpr double kLeastCells = 1e-3;
  const auto [x, y, z] = problem.apart_m(a, b);
  return x * x + y * y + z * z < std::pow(kLeastCells * widest_cell_m(problem), 2);
}

NearFieldSeries::NearFieldSeries(const Problem& problem)
    : problem_(problem), cell_m_(widest_cell_m(problem)) {
  // In cells squared. By then, only waves that the stencils get right are left.
  constexpr double kLastTime = 0.8;
  for (std::size_t i = 0; i < kTimes; ++i)
    times_m2_[i] = kLastTime * cell_m_ * cell_m_ * std::exp(-kLogStep * i);
}

bool NearFieldSeries::reaches(const Point& source, const Point& receiver) const {
  const auto is_far = [&](double metres) { return metres > 2 * kStencilRadius * cell_m_; };
  return std::ranges::count_if(problem_.apart_m(source, receiver), is_far) <= 1 &&
         !coincide(problem_, source, receiver);
}

const NearFieldSeries::Kernels& NearFieldSeries::kernels(int axis, std::int64_t distance) {
  const auto period = problem_.period(axis);
  auto& modes = axes_[axis].modes;
  for (auto m = std::ssize(modes); m <= period / 2; ++m) {
    const double k = 2 * pi * m / period;
    auto& [plain, far] = modes.emplace_back();
    std::ranges::transform(times_m2_, plain.begin(), [&](double t) {
      return (2 * m % period == 0 ? 1.0 : 2.0) / period *
             std::exp(-t * std::pow(k / problem_.spacing_m[axis], 2));
    });
    add_scaled(far, far_symbol(k), plain);
  }
  distance = std::abs(distance) % period;
  const auto [found, is_new] =
      axes_[axis].by_distance.try_emplace(std::min(distance, period - distance));
  for (std::int64_t m = 0; is_new && m < std::ssize(modes); ++m) {
    const double wave = std::cos(2 * pi * (m * found->first % period) / period);
    add_scaled(found->second.plain, wave, modes[m].plain);
    add_scaled(found->second.far, wave, modes[m].far);
  }
  return found->second;
}

NearFieldSeries::Heat NearFieldSeries::exact_kernel(int axis, double cells) const {
  constexpr double kWidths = 6;
  const auto period = static_cast<double>(problem_.period(axis));
  Heat heat{};
  std::ranges::transform(times_m2_, heat.begin(), [&](double t) {
    if (period == 1) return 1.0;
    const double width = 2 * std::sqrt(t) / problem_.spacing_m[axis];
    const auto images = std::llround(kWidths * width / period);
    double sum = 0;
    for (auto image = -images; image <= images; ++image)
      sum += std::exp(-std::pow((std::remainder(cells, period) + image * period) / width, 2));
    return sum * std::numbers::inv_sqrtpi / width;
  });
  return heat;
}

const StencilRow& NearFieldSeries::weights_of(int axis, const Point& point) {
  const auto [found, is_new] = axes_[axis].weights_by_shift.try_emplace(point.shift[axis]);
  if (is_new) found->second = stencil_weights(problem_, point, axis);
  return found->second;
}

const NearFieldSeries::Factors& NearFieldSeries::factors(int axis, const Point& source,
                                                         const Point& receiver) {
  constexpr std::size_t kMostKept = 1024;
  const double from = source.cells(axis);
  const double to = receiver.cells(axis);
  auto& kept = axes_[axis].by_receiver_cells;
  if (std::exchange(axes_[axis].source_cells, from) != from || kept.size() > kMostKept)
    kept.clear();
  const auto [found, is_new] = kept.try_emplace(to);
  Factors& all = found->second;
  if (!is_new) return all;

  const auto& reads = weights_of(axis, receiver);
  const auto& weights = weights_of(axis, source);
  // From one node to a row of nodes around the receiver's.
  const auto from_node = [&](std::int64_t node, std::span<const double> row, Heat Kernels::*kind) {
    Heat heat{};
    for (auto at = receiver.node[axis] - std::ssize(row) / 2; const double weight : row) {
      if (weight != 0) add_scaled(heat, weight, kernels(axis, at - node).*kind);
      ++at;
    }
    return heat;
  };
  // The source, and then its image beyond a free surface.
  for (const int side : {1, -1}) {
    if (side < 0 && !problem_.is_odd(axis)) break;
    add_scaled(all.exact, side, exact_kernel(axis, to - side * from));
    // Only the distance between two nodes counts, so the two stencils act as one.
    std::array<double, 2 * kStencilWidth - 1> both{};
    for (auto i = -kStencilRadius; i <= kStencilRadius; ++i) {
      const double weight = weights[i + kStencilRadius];
      for (std::int64_t j = 0; j < kStencilWidth; ++j)
        both[j + kStencilRadius - side * i] += weight * reads[j];
      if (!cancels_tails(problem_)) continue;
      const auto node = side * (source.node[axis] + i);
      add_scaled(all.nodes[i + kStencilRadius], side, from_node(node, reads, &Kernels::plain));
      add_scaled(all.tail, side * weight, from_node(node, reads, &Kernels::far));
    }
    add_scaled(all.stencil, side, from_node(side * source.node[axis], both, &Kernels::plain));
  }
  return all;
}

NearFieldSeries::Heat NearFieldSeries::from_tails(const Source& source, double speed,
                                                  const std::array<const Factors*, 3>& along) {
  Heat heat{};
  if (!cancels_tails(problem_)) return heat;
  const bool is_new = std::exchange(source_of_sections_, &source) != &source;
  for (int axis = 0; axis < 3; ++axis) {
    if (problem_.grid[axis] == 1) continue;
    if (is_new) sections_[axis] = tail_section(problem_, source, speed, axis);
    for (std::int64_t i = 0; i < kStencilWidth; ++i) {
      Heat row{};
      for (std::int64_t j = 0; j < kStencilWidth; ++j)
        add_scaled(row, sections_[axis][i][j], along[(axis + 2) % 3]->nodes[j]);
      for (std::size_t t = 0; t < kTimes; ++t)
        heat[t] += along[axis]->tail[t] * along[(axis + 1) % 3]->nodes[i][t] * row[t];
    }
  }
  return heat;
}

NearFieldSeries::Terms NearFieldSeries::between(const Source& source, double source_speed,
                                                const Point& receiver, double receiver_speed) {
  std::array<const Factors*, 3> along{};
  for (int axis = 0; axis < 3; ++axis) along[axis] = &factors(axis, source.point, receiver);
  const auto [x, y, z] = along;
  const Heat tails = from_tails(source, source_speed, along);
  Terms terms{};
  const auto add = [&](double heat, double time_m2, double slowness_squared) {
    double moment = heat / problem_.cell_volume() * time_m2 * kLogStep;
    for (std::size_t n = 0; n < kTerms; ++n) {
      terms[n] += moment;
      moment *= time_m2 * slowness_squared / static_cast<double>(n + 1);
    }
  };
  // The stencil's short waves feel the medium at both ends, and the forces' only at the receiver.
  const double at_receiver = std::pow(receiver_speed, -2);
  const double at_both = (at_receiver + std::pow(source_speed, -2)) / 2;
  for (std::size_t t = 0; t < kTimes; ++t) {
    add(x->exact[t] * y->exact[t] * z->exact[t] - x->stencil[t] * y->stencil[t] * z->stencil[t],
        times_m2_[t], at_both);
    add(-tails[t], times_m2_[t], at_receiver);
  }
  return terms;
}

}  // namespace wave
