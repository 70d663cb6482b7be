#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <limits>
#include <random>

#include "exchange/coding/operator_check.hpp"
#include "exchange/exchanger.hpp"
#include "sbx/error.hpp"
#include "slabs.hpp"

namespace sbx::exchange::test {
namespace {

constexpr std::int64_t kSide = 14;

/// Lopsided, so that a line read backwards or out of order gives another answer.
LineOperator stencil(int axis, double scale = 1) {
  LineOperator between{axis, std::vector<double>(kSide)};
  between.taps[0] = -2 * scale;
  between.taps[1] = 1.5 * scale;
  between.taps[kSide - 1] = 0.5 * scale;
  return between;
}

/// Applies `stencil(0)` in place, in the precision of the values.
template <class T>
void apply_stencil(std::vector<T>& values) {
  const std::vector<T> old = values;
  const std::size_t size = old.size();
  const std::size_t plane = size / kSide;
  for (std::size_t i = 0; i < size; ++i) {
    values[i] = -2 * old[i] + T{1.5} * old[(i + size - plane) % size] + old[(i + plane) % size] / 2;
  }
}

template <class T>
struct RoundTrip {
  RoundTrip(const Index3& grid, const LineOperator& stated) : slabs(grid) {
    exchanger.pair(out, back, stated);
  }

  /// Goes out, applies the stencil, and returns what would be sent back.
  std::vector<T> answer(const std::vector<T>& values) {
    std::vector<T> lines(volume(slabs.to.extent));
    out.exchange(values, lines);
    apply_stencil(lines);
    return lines;
  }
  void send_back(const std::vector<T>& lines) {
    std::vector<T> returned(volume(slabs.from.extent));
    back.exchange(lines, returned);
  }

  Slabs slabs;
  Exchanger exchanger{MPI_COMM_WORLD, {.compress = Compress::always}};
  Plan<T> out = exchanger.plan<T>(slabs.layout);
  Plan<T> back = exchanger.plan<T>(reverse(slabs.layout));
};

template <class T>
class StatedOperator : public testing::Test {};
using Types = testing::Types<float, double>;
TYPED_TEST_SUITE(StatedOperator, Types);

TYPED_TEST(StatedOperator, IsRefusedIfTheClientAppliesAnother) {
  LineOperator mirrored = stencil(0);
  std::swap(mirrored.taps[1], mirrored.taps[kSide - 1]);
  for (const LineOperator& stated : {stencil(2), stencil(0, 1.01), mirrored}) {
    RoundTrip<TypeParam> trip({kSide, kSide, kSide}, stated);
    // A field at rest shows nothing, so the check must come again.
    const std::vector<TypeParam> rest(volume(trip.slabs.from.extent));
    for (int step = 0; step < 128; ++step) trip.send_back(trip.answer(rest));
    const auto lines = trip.answer(wave<TypeParam>(trip.slabs.from, 0));
    try {
      trip.send_back(lines);
      ADD_FAILURE() << "a wrong operator was accepted";
    } catch (const Error& error) {
      EXPECT_EQ(error.exit(), Exit::bad_input);
      EXPECT_THAT(error.what(), testing::HasSubstr("not given the stated convolution"));
    }
  }
}

TEST(StatedOperator, IsStillCheckedAfterOnePlanWasUsedAlone) {
  for (const double scale : {1.0, 1.01}) {
    RoundTrip<double> trip({kSide, kSide, kSide}, stencil(0, scale));
    trip.answer(wave<double>(trip.slabs.from, 5));
    bool is_refused = false;
    try {
      trip.exchanger.step([&] { trip.send_back(trip.answer(wave<double>(trip.slabs.from, 0))); });
    } catch (const Error&) {
      is_refused = true;
    }
    EXPECT_EQ(is_refused, scale != 1);
  }
}

TEST(StatedOperator, IsRefusedIfItIsWrongOnlyInAFaintMode) {
  // The client applies the stencil; the statement leaves out the shortest wave, where its gain is
  // -4.
  LineOperator stated = stencil(0);
  for (int i = 0; i < kSide; ++i) stated.taps[i] += (i % 2 == 0 ? 4.0 : -4.0) / kSide;
  RoundTrip<double> trip({kSide, kSide, kSide}, stated);
  std::vector<double> values(volume(trip.slabs.from.extent), 300);
  std::mt19937 random(rank_in());
  for (double& value : values) value += std::normal_distribution(0.0, 1e-4)(random);
  EXPECT_THROW(trip.send_back(trip.answer(values)), Error);
}

TYPED_TEST(StatedOperator, IsAcceptedOnAnyField) {
  using Limits = std::numeric_limits<TypeParam>;
  const std::vector<std::pair<TypeParam, TypeParam>> scales_and_offsets{
      {1, 0},
      {0, 0},
      {1, 1e6},
      {1e-3, 1e3},
      {Limits::min(), 0},
      {8 * Limits::denorm_min(), 0},
      {Limits::max() / 3, 0},
      {1, Limits::infinity()},
      {1, Limits::quiet_NaN()}};
  // The second grid leaves ranks empty.
  for (const Index3& grid : {Index3{kSide, 21, 40}, Index3{kSide, 2, 1}}) {
    for (const auto& [scale, offset] : scales_and_offsets) {
      RoundTrip<TypeParam> trip(grid, stencil(0, 1 + 1e-6));  // As if worked out in float.
      allow(trip.exchanger, {}, 1e-3);
      for (int step = 0; step < 5; ++step) {
        add_test_noise(trip.exchanger, {}, step == 4 ? 0.1 : 0);
        const Step in(trip.exchanger);
        auto values = wave<TypeParam>(trip.slabs.from, step);
        for (auto& value : values) value = scale * value + offset;
        ASSERT_NO_THROW(trip.send_back(trip.answer(values))) << scale << " " << offset;
      }
    }
  }
}

TEST(StatedOperator, ThatCannotBeCheckedDoesNotShapeTheNoise) {
  constexpr double kNoise = 1e-3;
  LineOperator too_long{0, std::vector<double>(2 * kSide + 1)};
  too_long.taps[0] = -2;
  too_long.taps[1] = too_long.taps.back() = 1;
  RoundTrip<float> trip({2 * kSide, 21, 40}, too_long);
  allow(trip.exchanger, {}, kNoise);
  const Step in(trip.exchanger);
  const auto exact = wave<float>(trip.slabs.to, 0);
  std::vector<float> lines(exact.size());
  trip.out.exchange(wave<float>(trip.slabs.from, 0), lines);
  double squares = 0;
  for (std::size_t i = 0; i < lines.size(); ++i) squares += std::pow(lines[i] - exact[i], 2);
  EXPECT_LT(std::sqrt(squares / static_cast<double>(lines.size())), 1.05 * kNoise);
}

TEST(Stacks, FollowTheArrayAndNotTheRanks) {
  const Index3 stride{40, 8, 1};
  const std::vector<Block> blocks{
      {0, 160, {10, 5, 4}, stride}, {1, 4, {14, 5, 4}, stride}, {2, 0, {4, 5, 4}, stride}};
  EXPECT_EQ(find_stacks(blocks, stencil(0)), (std::vector<Stack>{{2, 0}, {1}}));
  EXPECT_FALSE(find_stacks(std::span(blocks).first(2), stencil(0)));
}

}  // namespace
}  // namespace sbx::exchange::test
