#include <gtest/gtest.h>

#include "codec/block/transform/tile_transform.hpp"
#include "link.hpp"
#include "targets.hpp"

namespace sbx::codec {
namespace {

// The textbook's orthonormal DCT-II, along one axis.
std::vector<double> cosines(const std::vector<double>& values, const Index3& extent, int axis) {
  const auto n = extent[axis];
  const auto stride = dense_strides(extent)[axis];
  std::vector<double> result(values.size());
  for (std::int64_t at = 0; at < volume(extent); ++at) {
    const auto k = at / stride % n;
    for (std::int64_t i = 0; i < n; ++i) {
      result[at] += values[at + (i - k) * stride] * std::sqrt((k == 0 ? 1.0 : 2.0) / n) *
                    std::cos(std::numbers::pi * k * (i + 0.5) / n);
    }
  }
  return result;
}

template <class W>
void expect_cosines(const Index3& extent, const std::vector<double>& values,
                    const std::vector<double>& expected, double tolerance) {
  const Tiling tiling({extent}, kShells);
  ASSERT_EQ(tiling.tiles.size(), 1);
  const TileLayout& layout = *tiling.tiles[0].shape->layout;
  ASSERT_EQ(layout.row_length, extent[2]);
  auto& space = TileSpace<W>::of_thread(layout);
  load_tile(dense_view<const double>(values, extent), 1, layout, space);
  analyse(layout, 5, space);
  for (int row = 0; row < extent[0] * extent[1]; ++row) {
    const int i = layout.rows[row] / layout.plane;
    const int j = layout.rows[row] % layout.plane / layout.pitch;
    for (int k = 0; k < extent[2]; ++k) {
      ASSERT_NEAR(space.strips[(row / kLanes * extent[2] + k) * kLanes + row % kLanes],
                  dense_view<const double>(expected, extent).row(i, j)[k], tolerance);
    }
  }
  synthesise(layout, 5, space);
  std::vector<double> back(values.size());
  store_tile(space, layout, 1, dense_view<double>(back, extent));
  EXPECT_LT(errors_of(back, values).rms, 5 * std::numeric_limits<W>::epsilon());
}

TEST(Transform, GivesTheCosinesOfEveryLengthOnEveryTarget) {
  std::mt19937 random(1);
  for (int length = 1; length <= kLongestLine; ++length) {
    Index3 extent{7, 5, 1 + length % 19};
    extent[length < 32 ? length % 3 : length % 2] = length;
    if (length % 8 == 3) extent = {5, 7, length};
    SCOPED_TRACE(length);
    std::vector<double> values(volume(extent));
    std::ranges::generate(values, [&] { return std::normal_distribution()(random); });
    const auto expected = cosines(cosines(cosines(values, extent, 0), extent, 1), extent, 2);
    for (const auto target : targets()) {
      const OnTarget on(target);
      expect_cosines<float>(extent, values, expected, 3e-6);
      expect_cosines<double>(extent, values, expected, 1e-12);
    }
  }
}

TEST(Tiling, CoversEachBlockOnce) {
  std::mt19937 random(2);
  for (int trial = 0; trial < 100; ++trial) {
    Index3 extent;
    for (auto& n : extent) n = std::lround(std::pow(700, std::uniform_real_distribution()(random)));
    if (volume(extent) > 300'000) extent[trial % 3] = 1;
    const Tiling tiling({extent}, kShells);
    std::vector<int> visits(volume(extent));
    for (const Tile& tile : tiling.tiles) {
      const auto visit = [&](int* row) {
        std::for_each_n(row, tile.box.extent[2], [](int& n) { ++n; });
      };
      each_row(visit, dense_view<int>(visits, extent).part(tile.box));
    }
    ASSERT_EQ(std::ranges::count(visits, 1), volume(extent));
    ASSERT_EQ(std::reduce(tiling.values.begin(), tiling.values.end()), volume(extent));
  }
}

}  // namespace
}  // namespace sbx::codec
