#include <gtest/gtest.h>

#include <numeric>

#include "../codec/targets.hpp"
#include "sbx/error.hpp"
#include "states.hpp"

namespace sbx::codec::test {
namespace {

template <class T>
class WavePairTest : public testing::Test {};
using Types = testing::Types<float, double>;
TYPED_TEST_SUITE(WavePairTest, Types, );

// Saves the pieces as ranks would, restores them into one array, and checks every promise.
template <class T>
void check_checkpoint(const Waves<T>& waves, const std::vector<Box>& boxes, double tolerance) {
  double floor = 0;
  for (const Box& box : boxes) {
    const Survey found = survey(waves.part(box).pair(box));
    ASSERT_TRUE(found.finite);
    floor += found.floor;
  }
  const long double energy = waves.energy();
  ASSERT_LE(floor, energy);

  const double allowed = tolerance * tolerance * floor;
  Waves<T> restored = waves;
  std::ranges::fill(restored.u, std::numeric_limits<T>::quiet_NaN());
  double declared = 0;
  double max_error = 0;
  for (const Box& box : boxes) {
    const double share = share_of(allowed, box, waves.grid);
    const auto piece = encode_field(waves.part(box).pair(box), share);
    ASSERT_LE(piece.error, share);
    ASSERT_EQ(inspect_field(piece.bytes).error, piece.error);
    declared += piece.error;
    max_error = std::max(max_error, piece.max_error);
    decode_field<T>(piece.bytes, {.extent = waves.grid}, restored.u, restored.previous);
  }
  EXPECT_LE(waves.error_of(restored), declared);
  EXPECT_LE(largest(minus(restored.u, waves.u)), max_error * (1 + 1e-15));
  EXPECT_LE(largest(minus(restored.previous, waves.previous)), max_error * (1 + 1e-15));
  if (allowed <= error_that_keeps(floor)) {
    EXPECT_LE(std::abs(restored.energy() - energy), 1e-3 * energy);
  }
}

TYPED_TEST(WavePairTest, EveryDeclaredBoundHoldsOnHardData) {
  Random random(1);
  for (const Kind kind : kKinds) {
    for (const Index3& grid : kGrids) {
      const Waves<TypeParam> waves(kind, grid, random(), random() % 2 == 0 ? 0.85 : 0.999);
      for (const double tolerance :
           {0.3, 4.9e-4, std::pow(10.0, -static_cast<double>(5 + random() % 12))}) {
        SCOPED_TRACE(testing::Message() << "kind " << static_cast<int>(kind) << ", " << volume(grid)
                                        << " nodes, tolerance " << tolerance);
        check_checkpoint(waves, random_pieces(grid, random), tolerance);
      }
    }
  }
}

// Planes that differ only in sign get errors that do too, which is the worst case for the seams.
TYPED_TEST(WavePairTest, TheBoundCoversErrorsThatLineUpAcrossSeams) {
  const Index3 grid{8, 24, 24};
  Waves<TypeParam> waves(Kind::waves, grid, 2);
  for (std::size_t i = 0; i < waves.u.size(); ++i) {
    const std::size_t plane = grid[1] * grid[2];
    waves.u[i] = waves.previous[i] = i < plane ? waves.u[i] : -waves.u[i - plane];
  }
  std::vector<Box> planes;
  for (std::int64_t i = 0; i < grid[0]; ++i) planes.push_back({{i, 0, 0}, {1, grid[1], grid[2]}});
  for (const double tolerance : {100.0, 1e-3}) check_checkpoint(waves, planes, tolerance);
}

TYPED_TEST(WavePairTest, TheBoundIsTightOnABroadSpectrum) {
  Waves<TypeParam> waves(Kind::noise, {32, 64, 60}, 3);
  const double allowed = 1e-8 * static_cast<double>(waves.energy());
  const auto piece = encode_field(waves.pair(), allowed);
  EXPECT_GT(waves.error_of(waves.decoded(piece.bytes)), 0.9 * allowed);
}

TYPED_TEST(WavePairTest, CompressesWavesAndFindsMostOfTheirEnergy) {
  Waves<TypeParam> waves(Kind::waves, {32, 64, 60}, 3);
  const auto energy = static_cast<double>(waves.energy());
  EXPECT_LT(encode_field(waves.pair(), 1e-8 * energy).bytes.size(), 2 * waves.u.size());  // 8 bits
  EXPECT_GT(survey(waves.pair()).floor, 0.6 * energy);
}

TYPED_TEST(WavePairTest, TheSurveySeesEveryValueOnceOnEveryTarget) {
  for (const Index3& grid : {Index3{3, 4, 1}, {2, 1, 8}, {1, 3, 9}, {3, 2, 29}}) {
    Waves<TypeParam> waves(Kind::noise, grid, 5);
    double kinetic = 0;
    for (std::size_t i = 0; i < waves.u.size(); ++i)
      kinetic += 2500 * std::pow(double{waves.u[i]} - waves.previous[i], 2) / waves.c2_dt2[i];
    for (const auto target : targets()) {
      const OnTarget on(target);
      EXPECT_NEAR(survey(waves.pair()).kinetic_energy / kinetic, 1, 1e-12);
      EXPECT_LE(survey(waves.pair()).floor, waves.energy());
      for (TypeParam& value : waves.previous) {
        const TypeParam was = std::exchange(value, std::numeric_limits<TypeParam>::infinity());
        EXPECT_FALSE(survey(waves.pair()).finite);
        value = was;
      }
    }
  }
}

TEST(WavePairTest, CompressesFloat64BeyondFloat32Precision) {
  Waves<double> waves(Kind::waves, {32, 32, 64}, 4);
  for (const auto& [tolerance, most_bits] : {std::pair{1e-7, 18}, {1e-10, 28}, {1e-13, 38}}) {
    const double allowed = tolerance * tolerance * static_cast<double>(waves.energy());
    const auto piece = encode_field(waves.pair(), allowed);
    EXPECT_LE(waves.error_of(waves.decoded(piece.bytes)), allowed);
    EXPECT_LT(4 * piece.bytes.size(), most_bits * waves.u.size()) << tolerance;
  }
}

TYPED_TEST(WavePairTest, KeepsTheSumAndTheMomentum) {
  Waves<TypeParam> waves(Kind::waves, {19, 40, 37}, 5);
  const auto restored =
      waves.decoded(encode_field(waves.pair(), 1e-3 * static_cast<double>(waves.energy())).bytes);
  const Reals now = minus(restored.u, waves.u);
  const Reals before = minus(restored.previous, waves.previous);
  long double momentum = 0;
  for (std::size_t i = 0; i < now.size(); ++i)
    momentum += (now[i] - before[i]) * waves.c2_dt2[0] / waves.c2_dt2[i];
  const double round_off = 0.05 * std::numeric_limits<TypeParam>::epsilon() * now.size();
  EXPECT_GT(largest(now), 1e-3);
  EXPECT_LT(std::abs(std::reduce(now.begin(), now.end())), round_off);
  EXPECT_LT(std::abs(momentum), round_off);
}

// A bias would show as error that grows with the count, not with its square root.
TYPED_TEST(WavePairTest, RepeatedRoundTripsAddNoMoreThanTheirEnergies) {
  const Waves<TypeParam> waves(Kind::waves, {17, 33, 20}, 6);
  const double allowed = 1e-8 * static_cast<double>(waves.energy());
  auto same = waves;
  auto varied = waves;
  constexpr int kTrips = 50;
  for (int trip = 0; trip < kTrips; ++trip) {
    same = same.decoded(encode_field(same.pair(), allowed).bytes);
    varied = varied.decoded(encode_field(varied.pair(), allowed * (1 - 0.13 * (trip % 5))).bytes);
  }
  EXPECT_LE(waves.error_of(same), 1.01 * allowed);
  EXPECT_LE(waves.error_of(varied), kTrips * allowed);
}

TYPED_TEST(WavePairTest, NothingAllowedMeansTheSameBits) {
  for (const Kind kind : kKinds) {
    Waves<TypeParam> waves(kind, {5, 70, 67}, 7);
    waves.u[3] = -0.0;
    for (const double allowed : {0.0, -1.0, std::nan("")}) {
      const auto piece = encode_field(waves.pair(), allowed);
      const auto restored = waves.decoded(piece.bytes);
      EXPECT_TRUE(same_bits(restored.u, waves.u) && same_bits(restored.previous, waves.previous));
      EXPECT_EQ(piece.error + piece.max_error, 0);
      EXPECT_LT(piece.bytes.size(), 2.01 * sizeof(TypeParam) * waves.u.size());
    }
  }
}

TYPED_TEST(WavePairTest, ReportsAndKeepsValuesThatAreNotFinite) {
  using Limits = std::numeric_limits<TypeParam>;
  for (const auto bad : {Limits::quiet_NaN(), Limits::infinity(), -Limits::infinity()}) {
    for (const bool last : {false, true}) {
      Waves<TypeParam> waves(Kind::waves, {9, 10, 11}, 8);
      (last ? waves.previous.back() : waves.u.front()) = bad;
      EXPECT_FALSE(survey(waves.pair()).finite);
      const auto restored = waves.decoded(encode_field(waves.pair(), 1.0).bytes);
      EXPECT_TRUE(same_bits(restored.u, waves.u) && same_bits(restored.previous, waves.previous));
    }
  }
}

TYPED_TEST(WavePairTest, AnyBoxDecodesToItsPartOfTheWhole) {
  Random random(9);
  Waves<TypeParam> waves(Kind::waves, {70, 45, 67}, 9);
  for (const double allowed : {0.0, 1.0}) {
    const auto bytes = encode_field(waves.pair(), allowed).bytes;
    const auto whole = waves.decoded(bytes);
    for (const Box& box : random_pieces(waves.grid, random)) {
      auto part = waves.part(box);
      decode_field<TypeParam>(bytes, box, part.u, part.previous);
      EXPECT_EQ(part.u, cut(whole.u, waves.grid, box));
      EXPECT_EQ(part.previous, cut(whole.previous, waves.grid, box));
    }
  }
}

TEST(WavePairTest, RefusesArraysThatDoNotFit) {
  Waves<float> waves(Kind::waves, {4, 5, 6}, 10);
  const auto bytes = encode_field(waves.pair(), 1.0).bytes;
  std::vector<double> wide(waves.u.size());
  EXPECT_THROW(decode_field<double>(bytes, {.extent = waves.grid}, wide, wide), Error);
  EXPECT_THROW(decode_field<float>(bytes, {.extent = waves.grid}, waves.u), Error);
  waves.c2_dt2.pop_back();
  EXPECT_THROW(encode_field(waves.pair(), 1.0), Error);
}

}  // namespace
}  // namespace sbx::codec::test
