// The frames of a series: each within its own bound, in any order and into any box.
#include "codec/field/frames.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <filesystem>
#include <fstream>
#include <numeric>

#include "../codec/targets.hpp"
#include "base/checksum.hpp"
#include "codec/field/field_codec.hpp"
#include "sbx/error.hpp"
#include "states.hpp"

namespace sbx::codec::test {
namespace {

template <class T>
class FramesTest : public testing::Test {};
using Types = testing::Types<float, double>;
TYPED_TEST_SUITE(FramesTest, Types, );

template <class T>
using Movie = std::vector<std::vector<T>>;

/// Plane waves of one speed, sampled `per_period` times in the shortest period.
template <class T>
Movie<T> waves(const Index3& grid, int frames, double per_period, Random& random) {
  Movie<T> movie(frames, std::vector<T>(volume(grid)));
  std::uniform_real_distribution<double> uniform(-1, 1);
  for (int wave = 0; wave < 12; ++wave) {
    std::array<double, 3> k{};
    for (int a = 0; a < 3; ++a) k[a] = grid[a] == 1 ? 0 : 0.6 * uniform(random);
    const double turn = 6 / per_period * std::hypot(k[0], k[1], k[2]);
    const double phase = 3 * uniform(random);
    for (std::int64_t n = 0; n < volume(grid); ++n) {
      const Index3 at{n / grid[2] / grid[1], n / grid[2] % grid[1], n % grid[2]};
      const double start = std::inner_product(k.begin(), k.end(), at.begin(), phase);
      for (int t = 0; t < frames; ++t) movie[t][n] += static_cast<T>(std::cos(start - turn * t));
    }
  }
  return movie;
}

template <class T>
long double squares(const std::vector<T>& values) {
  return std::accumulate(values.begin(), values.end(), 0.0L,
                         [](long double sum, long double x) { return sum + x * x; });
}

template <class T>
std::vector<std::byte> encode(Movie<T>& movie, const Index3& grid, double bound,
                              std::int64_t memory_bytes = 1 << 30) {
  FramesEncoder encoder(memory_bytes);
  for (auto& frame : movie) {
    const auto allowed = static_cast<double>(bound * bound * squares(frame));
    encoder.add(Field<T>{"x", frame, grid, {.extent = grid}, Norm::l2},
                std::isfinite(allowed) ? allowed : 0);
  }
  return encoder.finish();
}

template <class T>
void expect_within(const Movie<T>& movie, std::span<const std::byte> bytes, const Index3& grid,
                   double bound) {
  FramesDecoder decoder(bytes, grid);
  std::vector<T> back(volume(grid));
  for (auto t = std::ssize(movie); t-- > 0;) {
    decoder.decode<T>(t, {.extent = grid}, back);
    ASSERT_LE(squares(minus(back, movie[t])), 1.0L * bound * bound * squares(movie[t]))
        << "frame " << t;
  }
}

TYPED_TEST(FramesTest, EveryFrameKeepsItsBoundOnHardData) {
  Random random(1);
  for (int trial = 0; trial < 150; ++trial) {
    const Index3 grid = kGrids[random() % kGrids.size()];
    const int frames = 1 + static_cast<int>(random() % (volume(grid) < 5000 ? 70 : 5));
    auto movie = waves<TypeParam>(grid, frames, 2 + static_cast<double>(random() % 20), random);
    const double growth = std::array{1.0, 1.0, 1.1, 0.7}[random() % 4];
    const Kind kind = kKinds[random() % kKinds.size()];
    const std::uint64_t odds = std::array{1, 5, 1000}[random() % 3];
    for (int t = 0; t < frames; ++t) {
      for (auto& value : movie[t]) value *= static_cast<TypeParam>(std::pow(growth, t));
      if (random() % odds == 0) movie[t] = make_values<TypeParam>(kind, grid, random());
    }
    const double bound = std::pow(10.0, 0.3 - 0.1 * static_cast<double>(random() % 70));
    SCOPED_TRACE(testing::Message() << "trial " << trial << ", bound " << bound);
    expect_within(movie, encode(movie, grid, bound, trial % 5 == 0 ? 10'000 : 1 << 30), grid,
                  bound);
  }
}

TYPED_TEST(FramesTest, FramesThatAreCloseInTimeCostFarLessThanAlone) {
  Random random(2);
  for (const Index3 grid : {Index3{32, 30, 34}, Index3{150, 100, 1}}) {
    auto movie = waves<TypeParam>(grid, 48, 8, random);
    const auto together = encode(movie, grid, 3e-3);
    expect_within(movie, together, grid, 3e-3);
    EXPECT_LT(2 * together.size(), encode(movie, grid, 3e-3, 0).size());
  }
}

// Never change these: the parts in tests/series/golden, and the XXH3 of their frames.
TEST(Frames, GoldenPartsDecodeToTheSameBitsOnEveryTarget) {
  const Index3 grid{3, 131, 70};
  const std::filesystem::path path = SBX_GOLDEN_FOLDER "/../../series/golden/1_clips.part";
  std::vector<std::byte> bytes(std::filesystem::file_size(path));
  std::ifstream(path, std::ios::binary)
      .read(reinterpret_cast<char*>(bytes.data()), std::ssize(bytes));
  for (const auto target : targets()) {
    const OnTarget on(target);
    FramesDecoder decoder(bytes, grid);
    std::vector<float> frame(volume(grid));
    std::uint64_t digest = 0;
    for (int t = 0; t < 9; ++t) {
      decoder.decode<float>(t, {.extent = grid}, frame);
      digest = base::checksum(std::as_bytes(std::span(frame)), digest);
    }
    EXPECT_EQ(digest, 3352204008019844312U);
  }
}

TYPED_TEST(FramesTest, AnyBoxHasTheValuesOfTheWhole) {
  Random random(3);
  const Index3 grid{70, 41, 66};
  auto movie = waves<TypeParam>(grid, 5, 8, random);
  movie[3][7] = std::numeric_limits<TypeParam>::infinity();
  const auto bytes = encode(movie, grid, 1e-3);
  FramesDecoder decoder(bytes, grid);
  std::vector<TypeParam> whole(volume(grid));
  for (const int t : {4, 0, 2, 3}) {
    FramesDecoder(bytes, grid).decode<TypeParam>(t, {.extent = grid}, whole);
    for (const Box& box : random_pieces(grid, random)) {
      std::vector<TypeParam> part(volume(box.extent));
      decoder.decode<TypeParam>(t, box, part);
      EXPECT_EQ(part, cut(whole, grid, box));
    }
  }
  EXPECT_EQ(whole, movie[3]);
  EXPECT_THROW(decoder.decode<TypeParam>(5, {.extent = grid}, whole), Error);
}

}  // namespace
}  // namespace sbx::codec::test
