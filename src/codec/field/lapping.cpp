#include "codec/field/lapping.hpp"

#include <algorithm>
#include <cmath>
#include <mutex>

#include "codec/field/axis.hpp"
#include "codec/field/rows.hpp"
#include "codec/modes/taps.hpp"

namespace sbx::codec::field {
namespace {

constexpr int kLongestReach = 16;

/// The rotation at each distance from a seam. It goes from 45 degrees to none.
struct Window {
  std::array<float, kLongestReach> keep{};
  std::array<float, kLongestReach> mix{};
};

const Window& window_of(int reach) {
  static const auto kWindows = [] {
    constexpr std::int64_t kEighth = 1 << 20;
    std::array<Window, kLongestReach + 1> windows{};
    for (int size = 1; size <= kLongestReach; ++size) {
      for (int i = 0; i < size; ++i) {
        const double rise = ((i + 0.5) / size + unit_root(2 * i + 1, 8 * size).imag()) / 2;
        const auto turn = unit_root(std::llround(kEighth * (1 - rise)), 8 * kEighth);
        windows[size].keep[i] = static_cast<float>(turn.real());
        windows[size].mix[i] = static_cast<float>(turn.imag());
      }
    }
    return windows;
  }();
  return kWindows[reach];
}

/// Cosines that are even at the start, and odd at the end unless `ends_piece`: DCT-IV or DCT-II.
const Basis& cosines(int size, bool ends_piece) {
  static std::array<std::array<Basis, 2>, kLongestEdge + 1> bases;
  static std::array<std::once_flag, kLongestEdge + 1> made;
  std::call_once(made.at(size), [size] {
    for (const int odd : {0, 1}) {
      bases[size][odd] = orthonormal_basis(size, [&](int j, int i) {
        const double weight = j + odd == 0 ? 1 : 2;
        return std::sqrt(weight / size) * unit_root((2 * j + odd) * (2 * i + 1), 8 * size).real();
      });
    }
  });
  return bases[size][ends_piece ? 0 : 1];
}

}  // namespace

Lapping::Lapping(const Header& header) : extent_(header.info.box.extent), edge_(header.brick) {}

Box Lapping::support_of(const Box& box) const {
  Box support;
  for (int a = 0; a < 3; ++a) {
    const auto reach = std::min<std::int64_t>(kLongestReach, edge_[a] / 2);
    const auto first = std::max<std::int64_t>(box.origin[a] - reach, 0) / edge_[a];
    const auto last = (box.origin[a] + box.extent[a] - 1 + reach) / edge_[a];
    support.origin[a] = first * edge_[a];
    support.extent[a] = (last + 1 - first) * edge_[a];
  }
  return intersect(support, {.extent = extent_});
}

void Lapping::fold_along(int axis, const Box& region, float* values, float sign) const {
  const std::int64_t length = region.extent[axis];
  const std::int64_t stride = dense_strides(region.extent)[axis];
  for (float* line = values; line != values + volume(region.extent); line += length * stride) {
    for (std::int64_t seam = edge_[axis]; seam < length; seam += edge_[axis]) {
      const auto reach =
          static_cast<int>(std::min<std::int64_t>({kLongestReach, edge_[axis] / 2, length - seam}));
      const auto& [keep, mix] = window_of(reach);
      if (stride == 1) {
        rotate_about(line + seam, reach, keep.data(), mix.data(), sign);
        continue;
      }
      for (int i = 0; i < reach; ++i) {
        rotate(line + (seam - 1 - i) * stride, line + (seam + i) * stride, stride, keep[i],
               sign * mix[i]);
      }
    }
  }
}

void Lapping::fold(const Box& region, float* values) const {
  for (const int axis : {2, 1, 0}) fold_along(axis, region, values, 1);
}

void Lapping::unfold(const Box& region, float* values) const {
  for (const int axis : {0, 1, 2}) fold_along(axis, region, values, -1);
}

const Basis& Lapping::basis(const Box& brick, int axis) const {
  const auto size = static_cast<int>(brick.extent[axis]);
  if (size == extent_[axis]) return axis_of(size).basis;
  return cosines(size, brick.origin[axis] + size == extent_[axis]);
}

void Lapping::analyse(const Box& brick, float* space, float* spectrum) const {
  const BrickLayout layout = layout_of(brick.extent);
  analyse_planes(layout, basis(brick, 1), basis(brick, 2), space);
  transform_across_planes(layout, basis(brick, 0).analysis, space, spectrum);
}

void Lapping::synthesise(const Box& brick, const float* spectrum, float* space) const {
  const BrickLayout layout = layout_of(brick.extent);
  transform_across_planes(layout, basis(brick, 0).synthesis, spectrum, space);
  synthesise_planes(layout, basis(brick, 1), basis(brick, 2), space);
}

}  // namespace sbx::codec::field
