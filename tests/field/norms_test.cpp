#include <gtest/gtest.h>

#include <numeric>

#include "sbx/error.hpp"
#include "states.hpp"

namespace sbx::codec::test {
namespace {

template <class T>
class NormTest : public testing::Test {};
using Types = testing::Types<float, double>;
TYPED_TEST_SUITE(NormTest, Types, );

template <class T>
struct Trip {
  Index3 grid;
  std::vector<T> values;
  Norm norm;
  double bound;
  bool preserve_sum = false;
  std::vector<T> weights{};

  std::vector<T> restored{};
  double declared = 0;
  std::size_t bytes = 0;

  template <class Use>
  void with_piece(const Box& box, const Use& use) const {
    auto part = cut(values, grid, box);
    const auto own = weights.size() > 1 ? cut(weights, grid, box) : weights;
    use(Field<T>{"x", part, grid, box, norm, bound, preserve_sum, own});
  }

  void run(const std::vector<Box>& boxes) {
    double floor = 0;
    for (const Box& box : boxes)
      with_piece(box, [&](const auto& field) { floor += survey(field).floor; });
    restored.assign(values.size(), T{7});
    for (const Box& box : boxes) {
      with_piece(box, [&](const auto& field) {
        const auto piece = encode_field(field, share_of(bound * bound * floor, box, grid));
        decode_field<T>(piece.bytes, {.extent = grid}, restored);
        declared += piece.error;
        bytes += piece.bytes.size();
      });
    }
  }

  long double squared_norm(const Reals& x) const {
    if (norm == Norm::gradient) return gradient_product(x, x, grid);
    long double sum = 0;
    for (std::size_t i = 0; i < x.size(); ++i)
      sum += x[i] * x[i] * (weights.empty() ? 1 : weights[i % weights.size()]);
    return sum;
  }

  void check() const {
    const Reals error = minus(restored, values);
    if (norm == Norm::absolute) {
      EXPECT_LE(largest(error), bound);
    } else if (norm == Norm::relative) {
      for (std::size_t i = 0; i < error.size(); ++i)
        ASSERT_LE(std::abs(error[i]), 1.0L * bound * std::abs(values[i]));
    } else {
      EXPECT_LE(squared_norm(error), declared);
      EXPECT_LE(declared, 1.0L * bound * bound * squared_norm({values.begin(), values.end()}));
    }
  }
};

constexpr std::array kLossyNorms{Norm::absolute, Norm::relative, Norm::l2, Norm::gradient,
                                 Norm::energy};

TYPED_TEST(NormTest, EveryBoundHoldsOnHardData) {
  Random random(1);
  for (const Kind kind : kKinds) {
    for (const Index3& grid : kGrids) {
      const auto values = make_values<TypeParam>(kind, grid, random());
      for (const Norm norm : kLossyNorms) {
        Trip<TypeParam> trip{grid, values, norm,
                             std::pow(10.0, 0.5 - 0.1 * static_cast<double>(random() % 170)),
                             random() % 2 == 0};
        if (norm == Norm::absolute)
          trip.bound *= static_cast<double>(largest({values.begin(), values.end()})) / 4;
        if (norm == Norm::energy) {
          trip.weights =
              make_values<TypeParam>(Kind::noise, random() % 2 == 0 ? grid : Index3{1, 1, 1}, 2);
          for (auto& weight : trip.weights) weight = weight < -0.9 ? 0 : std::exp(8 * weight);
        }
        SCOPED_TRACE(testing::Message()
                     << "kind " << static_cast<int>(kind) << ", " << values.size()
                     << " nodes, norm " << static_cast<int>(norm) << ", bound " << trip.bound);
        trip.run(random_pieces(grid, random));
        trip.check();
      }
    }
  }
}

// Few coefficients of the smooth cell are over a step, and all of the rough one's.
TYPED_TEST(NormTest, TheErrorsOfEqualBricksCancelInASum) {
  constexpr Index3 kCell{16, 16, 16};
  constexpr std::int64_t kCells = 64;
  const Index3 grid{kCells * kCell[0], kCell[1], kCell[2]};
  for (const auto& [kind, bound] : {std::pair{Kind::waves, 3e-2}, {Kind::noise, 1e-3}}) {
    const auto cell = make_values<TypeParam>(kind, kCell, 4);
    Trip<TypeParam> trip{grid, {}, Norm::l2, bound};
    std::vector<Box> boxes;
    for (std::int64_t i = 0; i < kCells; ++i) {
      trip.values.insert(trip.values.end(), cell.begin(), cell.end());
      boxes.push_back({{i * kCell[0], 0, 0}, kCell});
    }
    trip.run(boxes);
    const Reals error = minus(trip.restored, trip.values);
    Reals sum(cell.size());
    for (std::size_t i = 0; i < error.size(); ++i) sum[i % sum.size()] += error[i];
    EXPECT_LT(trip.squared_norm(sum), 1.5 * trip.squared_norm(error)) << bound;
  }
}

TYPED_TEST(NormTest, AnAbsoluteBoundHoldsForWholeComplexValues) {
  const Index3 grid{20, 21, 30};
  auto values = make_values<TypeParam>(Kind::waves, grid, 5);
  const Field<TypeParam> field{.name = "x",
                               .values = values,
                               .grid = grid,
                               .box = {.extent = grid},
                               .norm = Norm::absolute,
                               .bound = 1e-3,
                               .is_complex = true};
  std::vector<TypeParam> restored(values.size());
  decode_field<TypeParam>(encode_field(field, 0).bytes, field.box, restored);
  const Reals error = minus(restored, values);
  for (std::size_t i = 0; i < error.size(); i += 2)
    ASSERT_LE(std::hypot(error[i], error[i + 1]), field.bound);
}

TYPED_TEST(NormTest, BoundsHoldNearTheTypesPrecision) {
  const Index3 grid{9, 21, 30};
  const auto values = make_values<TypeParam>(Kind::waves, grid, 2);
  for (const Norm norm : {Norm::absolute, Norm::relative, Norm::l2, Norm::gradient}) {
    for (int halves = -8; halves < 10; ++halves) {
      Trip<TypeParam> trip{grid, values, norm,
                           std::numeric_limits<TypeParam>::epsilon() * std::exp2(halves / 2.0),
                           halves % 2 == 0};
      trip.run({{.extent = grid}});
      trip.check();
    }
  }
}

TYPED_TEST(NormTest, EachNormCompressesAndKeepsTheSum) {
  const Index3 grid{40, 41, 43};
  const auto values = make_values<TypeParam>(Kind::waves, grid, 3);
  for (const Norm norm : kLossyNorms) {
    Trip<TypeParam> trip{grid, values, norm, 1e-2, true};
    if (norm == Norm::energy) trip.weights = {3};
    trip.run({{.extent = grid}});
    trip.check();
    const Reals error = minus(trip.restored, values);
    EXPECT_LT(trip.bytes, values.size() * (norm == Norm::relative ? 2 : 0.5));
    EXPECT_LT(std::abs(std::reduce(error.begin(), error.end())),
              0.05 * std::numeric_limits<TypeParam>::epsilon() * values.size());
  }
}

TYPED_TEST(NormTest, TheEnergyNormKeepsTheWeightedSum) {
  const Index3 grid{20, 50, 50};
  Trip<TypeParam> trip{grid, make_values<TypeParam>(Kind::waves, grid, 3), Norm::energy, 1e-2};
  trip.weights = make_values<TypeParam>(Kind::noise, grid, 2);
  for (auto& weight : trip.weights) weight = 1 + weight / 2;
  trip.run({{.extent = grid}});
  const Reals error = minus(trip.restored, trip.values);
  EXPECT_LT(std::abs(std::inner_product(error.begin(), error.end(), trip.weights.begin(), 0.0L)),
            0.05 * std::numeric_limits<TypeParam>::epsilon() * error.size());
}

TYPED_TEST(NormTest, RelativeRoundingIsUnbiased) {
  const Index3 grid{20, 50, 50};
  Trip<TypeParam> trip{grid, make_values<TypeParam>(Kind::noise, grid, 4), Norm::relative, 1e-2};
  for (auto& x : trip.values) x = 1.5 + x / 2;
  trip.run({{.extent = grid}});
  const Reals error = minus(trip.restored, trip.values);
  EXPECT_LT(std::abs(std::reduce(error.begin(), error.end())),
            3 * largest(error) * std::sqrt(error.size()));
}

TYPED_TEST(NormTest, ValuesThatAreNotFiniteSurviveEveryNorm) {
  const Index3 grid{3, 9, 10};
  auto values = make_values<TypeParam>(Kind::waves, grid, 5);
  values[5] = std::numeric_limits<TypeParam>::signaling_NaN();
  values[50] = -std::numeric_limits<TypeParam>::infinity();
  const TypeParam weight = 1;
  for (const Norm norm :
       {Norm::lossless, Norm::absolute, Norm::relative, Norm::l2, Norm::gradient, Norm::energy}) {
    const Field<TypeParam> field{"x",  values, grid, {.extent = grid},
                                 norm, 1e-2,   true, {&weight, 1}};
    EXPECT_FALSE(survey(field).finite);
    std::vector<TypeParam> restored(values.size());
    decode_field<TypeParam>(encode_field(field, 1.0).bytes, field.box, restored);
    EXPECT_TRUE(same_bits<TypeParam>({restored[5], restored[50]}, {values[5], values[50]}));
    EXPECT_NEAR(restored[6], values[6], 1e-2);
  }
}

TEST(PackedBytes, RoundTripAndRefuseDamage) {
  for (const std::size_t size : {0, 1, 1000, 5'000'000}) {
    const std::vector<std::byte> bytes(size, std::byte{9});
    auto packed = pack_bytes(bytes);
    EXPECT_EQ(unpack_bytes(packed), bytes);
    packed.pop_back();
    EXPECT_THROW(unpack_bytes(packed), Error);
  }
  EXPECT_THROW(unpack_bytes({}), Error);
}

}  // namespace
}  // namespace sbx::codec::test
