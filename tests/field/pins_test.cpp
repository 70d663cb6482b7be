#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "sbx/error.hpp"
#include "states.hpp"

namespace sbx::codec::test {
namespace {

/// Waves under 40 planes of vacuum, which fill a brick, and 3 of water. A few more are pinned.
struct Layered {
  Layered() {
    std::mt19937 random(1);
    for (std::int64_t i = 0; i < volume(box.extent); ++i) {
      const std::int64_t z = i % box.extent[2];
      values[i] = z < 40 ? 0 : std::sin(0.3 * z + 1e-4 * (i - z));
      if (z < 43 || random() % 500 == 0) pins.add(i);
      weights[i] = pins.has(i) ? 0 : 2;
    }
  }

  [[nodiscard]] EncodedField encode(Norm norm) {
    return encode_field(Field<float>{"x", values, grid, box, norm, 0, false, weights}, 1e-4, pins);
  }

  Index3 grid{30, 20, 101};
  Box box{{3, 1, 2}, {21, 19, 99}};
  std::vector<float> values = std::vector<float>(volume(box.extent));
  std::vector<float> weights = values;
  Pins pins{volume(box.extent)};
};

TEST(Pins, ComeBackBitForBitAndTheRestWithinItsBound) {
  for (const Norm norm : {Norm::l2, Norm::energy}) {
    Layered field;
    // One free value in the vacuum leaves bricks whose weights are all 0.
    Pins all_but_one(volume(field.box.extent));
    field.pins.for_each([&](std::int64_t i) { i == 0 ? void() : all_but_one.add(i); });
    if (norm == Norm::energy) field.pins = all_but_one, field.weights[0] = 2;
    const EncodedField coded = field.encode(norm);
    std::vector<float> restored(field.values.size(), 7);
    decode_field<float>(coded.bytes, field.box, restored);
    double error = 0;
    for (std::int64_t i = 0; i < std::ssize(restored); ++i) {
      ASSERT_TRUE(!field.pins.has(i) || restored[i] == field.values[i]);
      error += (norm == Norm::l2 ? 1 : 2) * std::pow(restored[i] - field.values[i], 2);
    }
    EXPECT_GT(error, 0);
    EXPECT_LE(error, coded.error);
    EXPECT_LE(coded.error, 1e-4);
    EXPECT_EQ(inspect_field(coded.bytes).box, field.box);
    EXPECT_LT(coded.bytes.size(), sizeof(float) * restored.size() / 5);
  }
}

TEST(Pins, ThatAreTiedGetOneErrorAndKeepTheirDifference) {
  Layered first;
  Layered second;
  Pins water(volume(first.box.extent));
  for (std::int64_t i = 0; i < std::ssize(first.values); ++i) {
    const std::int64_t z = i % first.box.extent[2];
    if (z >= 40 && z < 43) water.add(i);
    if (z == 42) second.values[i] += 0.25F;
    if (z > 42) second.values[i] *= 2;
  }
  const auto field_of = [](Layered& one) {
    return Field<float>{"x", one.values, one.grid, one.box, Norm::l2};
  };
  const Ties ties = encode_ties(field_of(first), water, 1e-8).value_or(Ties{});
  ASSERT_EQ(ties.places, &water);
  std::vector<std::vector<float>> errors;
  for (Layered* one : {&first, &second}) {
    const EncodedField coded = encode_field(field_of(*one), 1e-4, one->pins, &ties);
    auto& error = errors.emplace_back(one->values.size());
    decode_field<float>(coded.bytes, one->box, error);
    std::ranges::transform(error, one->values, error.begin(), std::minus{});
    EXPECT_LE(std::max(std::ranges::max(error), -std::ranges::min(error)), coded.max_error);
  }
  double squares = 0;
  water.for_each([&](std::int64_t i) {
    EXPECT_NEAR(errors[0][i], errors[1][i], i % first.box.extent[2] == 42 ? 3e-7 : 0);
    squares += std::pow(errors[0][i], 2);
  });
  EXPECT_GT(squares, 0);
  EXPECT_LE(squares, 1e-8 * water.count());
}

TEST(Pins, FillAnyOtherBoxAlike) {
  Layered field;
  const EncodedField coded = field.encode(Norm::l2);
  std::vector<float> whole(volume(field.grid), 7);
  decode_field<float>(coded.bytes, {.extent = field.grid}, whole);
  for (const Box& box : {field.box, Box{{0, 5, 30}, {9, 15, 20}}, Box{{0, 0, 0}, {2, 2, 2}}}) {
    std::vector<float> part(volume(box.extent), 7);
    decode_field<float>(coded.bytes, box, part);
    EXPECT_EQ(part, cut(whole, field.grid, box));
  }
}

TEST(Pins, ADamagedStreamIsRefusedOrStaysInItsArray) {
  Layered field;
  const auto bytes = field.encode(Norm::l2).bytes;
  std::vector<float> restored(field.values.size());
  for (std::size_t size = 0; size < bytes.size(); size += 37)
    EXPECT_THROW(decode_field<float>(std::span(bytes).first(size), field.box, restored), Error);
  std::mt19937 random(2);
  int refused = 0;
  for (int trial = 0; trial < 300; ++trial) {
    auto damaged = bytes;
    damaged[trial < 150 ? trial : random() % bytes.size()] ^= std::byte{1} << random() % 8;
    try {
      decode_field<float>(damaged, field.box, restored);
    } catch (const Error&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 50);
}

}  // namespace
}  // namespace sbx::codec::test
