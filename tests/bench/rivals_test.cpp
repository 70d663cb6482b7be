#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "bench/rivals/fixed_point_rival.hpp"
#include "bench/rivals/zfp_rival.hpp"

namespace sbx::bench {
namespace {

constexpr double kNoiseRms = 1e-3;

/// The rms error of many round trips of a strided block. Nothing beside the block may change.
template <class T>
double round_trip_rms(Rival<T>& rival, const Index3& extent) {
  const Index3 whole{extent[0], extent[1] + 1, extent[2] + 3};
  std::mt19937 random(1);
  std::normal_distribution<T> normal;
  std::vector<T> sent(volume(whole));
  double squares = 0;
  constexpr int kTrips = 50;
  for (int trip = 0; trip < kTrips; ++trip) {
    const View<T> from{sent.data(), extent, dense_strides(whole)};
    for (std::int64_t row = 0; row < extent[0] * extent[1]; ++row) {
      for (std::int64_t k = 0; k < extent[2]; ++k) {
        from.row(row / extent[1], row % extent[1])[k] = std::sin(0.2 * k) + 0.1 * normal(random);
      }
    }
    std::vector<std::byte> payload;
    rival.encode({from.data, extent, from.stride}, kNoiseRms, payload);
    std::vector<T> received(sent.size());
    rival.decode(payload, {received.data(), extent, from.stride});
    for (std::size_t i = 0; i < sent.size(); ++i) squares += std::pow(received[i] - sent[i], 2);
  }
  return std::sqrt(squares / kTrips / static_cast<double>(volume(extent)));
}

template <class T>
class Rivals : public testing::Test {};
using Precisions = testing::Types<float, double>;
TYPED_TEST_SUITE(Rivals, Precisions, );

TYPED_TEST(Rivals, SpendTheNoiseThatTheyAreAllowedTimesTheScale) {
  for (const double scale : {1.0, 1.3, 1.7}) {
    FixedPointRival<TypeParam> fixed_point(scale);
    ZfpRival<TypeParam> zfp(3, scale);
    ZfpRival<TypeParam> zfp_2d(2, scale);
    for (const Index3& extent : {Index3{8, 12, 64}, Index3{7, 5, 43}, Index3{9, 1, 37}}) {
      EXPECT_NEAR(round_trip_rms(fixed_point, extent) / kNoiseRms, scale, 0.03 * scale);
      EXPECT_NEAR(round_trip_rms(zfp, extent) / kNoiseRms, scale, 0.15 * scale);
      EXPECT_NEAR(round_trip_rms(zfp_2d, extent) / kNoiseRms, scale, 0.15 * scale);
    }
  }
}

}  // namespace
}  // namespace sbx::bench
