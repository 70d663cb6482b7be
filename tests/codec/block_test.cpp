#include <gtest/gtest.h>

#include <cstring>
#include <limits>

#include "link.hpp"
#include "targets.hpp"

namespace sbx::codec {
namespace {

constexpr Index3 kBlock{16, 12, 29};
constexpr Request kAmple{.noise = {1e-4}, .memory_bytes = 1 << 24};
constexpr std::array kLossyEfforts{Effort::quick, Effort::full};

template <class T>
class Block : public testing::Test {};
using Precisions = testing::Types<float, double>;
TYPED_TEST_SUITE(Block, Precisions);

template <class T>
bool same_bits(const std::vector<T>& a, const std::vector<T>& b) {
  return std::memcmp(a.data(), b.data(), a.size() * sizeof(T)) == 0;
}

template <class T>
std::vector<T> hard_data(std::mt19937& random, const Index3& extent, double amplitude, int step) {
  auto values = Waves(1).at<T>(extent, step, amplitude);
  std::normal_distribution<double> normal(0, amplitude);
  switch (random() % 6) {
    case 0:
      for (auto& value : values) value = static_cast<T>(normal(random) / 8);
      break;
    case 1:
      std::ranges::fill(values, 0);
      values[random() % values.size()] = static_cast<T>(amplitude);
      break;
    case 2:
      std::ranges::fill(values, static_cast<T>(amplitude * (random() % 2)));
      break;
    default:
      break;
  }
  return values;
}

Geometry any_geometry(std::mt19937& random, const Index3& extent) {
  Geometry geometry{extent};
  if (random() % 4 == 0) return {extent, {}, Geometry::Place()};
  for (int axis = 0; axis < 3; ++axis) {
    if (random() % 3 == 0) geometry.axes[axis] = spectral_axis(extent[axis], random() % 2);
  }
  if (random() % 4 == 0) geometry.axes[0] = {Axis::Kind::modes};
  if (random() % 4 == 0 && extent[2] % 2 == 0) geometry.axes[2] = {.complex = true};
  return geometry;
}

TYPED_TEST(Block, EveryBlockMeetsItsBoundsWhateverItsShapeAndScale) {
  using Limits = std::numeric_limits<TypeParam>;
  std::mt19937 random(1);
  std::uniform_real_distribution<double> uniform(0, 1);
  const std::array amplitudes{
      1.0, 1e-20, 1e20, Limits::max() / 8.0, 1e3 * Limits::min(), 1e3 * Limits::denorm_min()};
  for (int trial = 0; trial < 200; ++trial) {
    Index3 extent{};
    for (auto& n : extent) n = std::lround(std::pow(70, uniform(random)));
    if (volume(extent) > 20000) extent[1] = 3;
    Link<TypeParam> link(any_geometry(random, extent));
    const double amplitude = amplitudes[trial % 2 == 0 ? 0 : random() % amplitudes.size()];
    Request request{kLossyEfforts[random() % 2], {amplitude * std::pow(1e-10, uniform(random))}};
    if (trial % 3 == 0) request.max_error = request.noise.rms * 10 * uniform(random);
    for (int step = 0; step < (trial % 4 == 0 ? 14 : 5); ++step) {
      request.memory_bytes = random() % (8 * volume(extent));
      const auto errors = link.send(hard_data<TypeParam>(random, extent, amplitude, step), request);
      ASSERT_LE(errors.rms, link.bound_rms.value_or(0)) << trial;
      ASSERT_LE(errors.largest, request.max_error) << trial;
      ASSERT_LE(errors.rms, 3 * request.noise.rms) << trial;
      ASSERT_LE(std::ssize(link.payload), 1 + volume(extent) * std::int64_t{sizeof(TypeParam)})
          << trial;
    }
  }
}

TYPED_TEST(Block, ChargesTheRoundOffOfANearlyConstantBlock) {
  for (const Index3& extent : {Index3{1, 1, 20'000}, Index3{32, 32, 32}}) {
    auto values = Waves(1).at<TypeParam>(extent, 0);
    for (auto& value : values) value += 1e4;
    for (double noise = 2.7e-3; noise < 3e-2; noise *= 1.1) {
      Link<TypeParam> link(extent);
      const double rms = link.send(values, {.noise = {noise}}).rms;
      ASSERT_LE(rms * rms, 1.15 * link.charge()) << noise;
      ASSERT_LE(rms, 1.25 * noise) << noise;
    }
  }
}

TYPED_TEST(Block, AStrictRequestIsMetDownToRoundOff) {
  constexpr Index3 kFlat{1, 1, 20'000};
  for (const double offset : {0.0, 1e4}) {
    auto values = Waves(1).at<TypeParam>(kFlat, 0);
    // Constant in stretches, but with no mean.
    for (std::size_t i = 0; i < values.size(); ++i) values[i] += i % 4096 < 2048 ? offset : -offset;
    for (double part = 3e-8; part < 1e-5; part *= 1.2) {
      Link<TypeParam> link(kFlat);
      const double noise = part * std::max(offset, 1.0);
      ASSERT_LE(link.send(values, {.noise = {noise}, .strict = true}).rms, 1.1 * noise) << part;
      ASSERT_TRUE(part < 2e-6 || link.method() == Method::tiles) << part;
    }
  }
}

TYPED_TEST(Block, AStrictRequestIsMetByEverySmallOrFaintBlock) {
  for (const Index3& extent : {Index3{1, 1, 5}, Index3{4, 8, 8}}) {
    Link<TypeParam> link(extent);
    for (int step = 0; step < 200; ++step) {
      const auto values = Waves(1).at<TypeParam>(extent, step, 0.2);
      ASSERT_LE(link.send(values, {.noise = {1}, .strict = true}).rms, 1.1) << step;
    }
  }
}

// Rows are moved in vectors of several widths, which overlap where a row does not fill them.
TYPED_TEST(Block, RowsOfEveryLengthArriveOnEveryTarget) {
  for (const auto target : targets()) {
    const OnTarget on(target);
    for (int length = 1; length <= 135; ++length) {
      Link<TypeParam> link(Index3{length < 8 ? 47 : 5, 5 + length % 30, length});
      const auto errors = link.send(Waves(13).at<TypeParam>(link.extent, 0), kAmple);
      ASSERT_EQ(link.method(), Method::tiles) << length;
      ASSERT_NEAR(errors.rms * errors.rms / link.charge(), 1, 0.05) << length;
      ASSERT_LT(std::abs(errors.mean), 2 * std::numeric_limits<float>::epsilon()) << length;
    }
  }
}

TYPED_TEST(Block, SendsExactlyWhatCannotBeBounded) {
  using Limits = std::numeric_limits<TypeParam>;
  Link<TypeParam> link(kBlock);
  for (const auto odd : {Limits::quiet_NaN(), Limits::infinity(), -Limits::max()}) {
    auto values = Waves(2).at<TypeParam>(kBlock, 0);
    values[5] = -0.0;
    values[1234] = odd;
    link.send(values, kAmple);
    EXPECT_TRUE(same_bits(link.delivered, values));
    EXPECT_EQ(link.method(), Method::lossless);
  }
  const auto values = Waves(2).at<TypeParam>(kBlock, 0);
  for (const Request& exact : {Request{.noise = {0}}, Request{.noise = {1}, .max_error = 0},
                               Request{Effort::lossless, {1}}}) {
    link.send(values, exact);
    EXPECT_TRUE(same_bits(link.delivered, values));
    EXPECT_EQ(link.charge(), 0);
  }
}

TYPED_TEST(Block, ChargesTheErrorThatArrivesAndKeepsTheSum) {
  for (const auto effort : kLossyEfforts) {
    Link<TypeParam> link(kBlock);
    const auto errors = link.send(Waves(3).at<TypeParam>(kBlock, 0), {effort, {1e-2}});
    EXPECT_EQ(link.method(), effort == Effort::full ? Method::tiles : Method::packed);
    EXPECT_NEAR(errors.rms * errors.rms / link.charge(), 1, 0.02);
    EXPECT_LT(errors.rms, 1.03e-2);
    EXPECT_LT(std::abs(errors.mean), 2e-8);  // Rounding alone would leave 1e-4.
  }
}

// Nothing pulls a mean back, so its error counts however far under the noise it is.
TEST(Transform, KeepsTheSumOfADoubleBlockToDoublesRoundOff) {
  Link<double> link(kBlock);
  const auto errors = link.send(Waves(3).at<double>(kBlock, 0), {Effort::full, {1e-2}});
  EXPECT_GT(errors.rms, 5e-3);
  EXPECT_LT(std::abs(errors.mean), 1e-14);
}

TYPED_TEST(Block, KeepsTheSumOfEachPlaneOfModes) {
  constexpr Index3 kModes{12, 5, 16};
  Geometry geometry{kModes};
  geometry.axes[0].kind = Axis::Kind::modes;
  const auto values = Waves(3).at<TypeParam>(kModes, 0);
  for (const auto effort : kLossyEfforts) {
    Link<TypeParam> link(geometry);
    EXPECT_GT(link.send(values, {effort, {1e-2}}).rms, 5e-3);
    std::vector<double> sums(kModes[0]);
    for (std::size_t i = 0; i < values.size(); ++i) sums[i / 80] += link.delivered[i] - values[i];
    for (const double sum : sums) EXPECT_LT(std::abs(sum), 2e-5);  // Rounding alone leaves 0.1.
  }
}

TYPED_TEST(Block, ErrorsOfAStaticFieldAddLikeWhiteNoise) {
  constexpr int kSteps = 200;
  const auto values = Waves(4).at<TypeParam>(kBlock, 0);
  for (const auto effort : kLossyEfforts) {
    Link<TypeParam> link(kBlock);
    std::vector<double> total(values.size());
    for (int step = 0; step < kSteps; ++step) {
      link.send(values, {effort, {1e-4}, INFINITY, 1 << 20});
      for (std::size_t i = 0; i < total.size(); ++i) total[i] += link.delivered[i] - values[i];
    }
    const double rms = errors_of(total, std::vector<double>(total.size())).rms;
    EXPECT_NEAR(rms / (1e-4 * std::sqrt(kSteps)), 1, 0.1);
  }
}

// The part of the error that follows the field shifts a solver's frequencies, so it must not last.
template <class T>
double lasting_scale(const Index3& extent, int steps, bool moving) {
  Link<T> link(extent);
  auto values = Waves(4).at<T>(extent, 0);
  double along = 0;
  double power = 0;
  for (int step = 0; step < steps; ++step) {
    if (moving) values = Waves(4).at<T>(extent, step);
    link.send(values, {.noise = {5e-7}});
    for (std::size_t i = 0; i < values.size(); ++i) {
      along += (double{link.delivered[i]} - values[i]) * values[i];
      power += values[i] * values[i];
    }
  }
  EXPECT_EQ(link.method(), Method::tiles);
  return std::abs(along / power);
}

TYPED_TEST(Block, DoesNotScaleAFieldTheSameWayInEveryStep) {
  for (const Index3& extent : {Index3{20, 4, 8}, Index3{6, 12, 9}, Index3{3, 7, 32}}) {
    EXPECT_LT(lasting_scale<TypeParam>(extent, 40'000, false), 1.5e-9);
    EXPECT_LT(lasting_scale<TypeParam>(extent, 3000, true), 4e-9);
  }
}

TEST(Transform, AFieldFarBelowTheLatticeStillArrivesOnAverage) {
  constexpr int kSteps = 2000;
  constexpr Index3 kExtent{8, 8, 16};
  const auto values = Waves(4).at<float>(kExtent, 0, 0.05);
  Link<float> link(kExtent);
  double along = 0;
  double power = 0;
  double bits = 0;
  for (int step = 0; step < kSteps; ++step) {
    link.send(values, {.noise = {1}});
    bits += link.bits() / kSteps;
    for (std::size_t i = 0; i < values.size(); ++i) {
      along += link.delivered[i] * values[i];
      power += values[i] * values[i];
    }
  }
  EXPECT_NEAR(along / power, 1, 0.3);
  EXPECT_LT(bits, 0.5);
}

TYPED_TEST(Block, LeavesTheRestOfAStridedArrayAlone) {
  constexpr Index3 kArray{20, 15, 40};
  const Box box{{1, 2, 3}, kBlock};
  const auto from = Waves(5).at<TypeParam>(kArray, 0);
  for (const auto effort : {Effort::lossless, Effort::quick, Effort::full}) {
    std::vector<TypeParam> to(from.size(), 9);
    Link<TypeParam> link(kBlock);
    const std::vector<Noise> noise(kShells, {1e-4});
    link.encode(dense_view<const TypeParam>(from, kArray).part(box), {effort, noise});
    link.decoder.decode(link.payload, {link.step, link.seed},
                        dense_view<TypeParam>(to, kArray).part(box));
    for (std::int64_t n = 0; n < volume(kArray); ++n) {
      const bool inside =
          volume(intersect(box, {{n / 600, n / 40 % 15, n % 40}, {1, 1, 1}}).extent) > 0;
      ASSERT_NEAR(to[n], inside ? from[n] : 9, 1e-3);
    }
  }
}

}  // namespace
}  // namespace sbx::codec
