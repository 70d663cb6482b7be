#include "verify/energy/state_sum.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <random>
#include <vector>

#include "verify/energy/packed_numbers.hpp"

namespace sbx::run {
namespace {

TEST(PackedNumbers, ComeBackInEveryWidth) {
  std::mt19937 random(1);
  for (int bits = 1; bits <= packed::kMostBits; ++bits) {
    packed::Numbers numbers{};
    for (auto& number : numbers) number = static_cast<std::int32_t>(random()) >> (32 - bits);
    std::vector<std::uint32_t> words(bits * packed::kColumns);
    packed::pack(numbers, words);
    packed::Numbers back{};
    const std::vector<float> zeros(packed::kCount);
    EXPECT_EQ(packed::unpack_and_add(words, zeros.data(), 1, 0, back), bits);
    EXPECT_EQ(back, numbers) << bits;
  }
}

template <class T>
class Sums : public testing::Test {
 protected:
  Sums() {
    const Index3 grid{1, 1, std::ssize(values_)};
    state_.add(
        {.item = "u", .array = Array<T>(std::span(values_)), .grid = grid, .box = {{}, grid}});
  }

  comm::Communicator comm_{MPI_COMM_WORLD};
  State state_{comm_};
  std::vector<T> values_ = std::vector<T>(2 * packed::kCount + 100);
  std::vector<std::uint8_t> none_{0};
};
using Reals = testing::Types<float, double>;
TYPED_TEST_SUITE(Sums, Reals);

// The values grow, so the sums pass through every width, and the quantum changes too.
TYPED_TEST(Sums, ErrByNoMoreThanTheirNoise) {
  constexpr int kAdditions = 40;
  for (const double rms : {1e-1, 1e-4, 1e-7, 0.0}) {
    std::mt19937 random(2);
    std::vector<double> exact(this->values_.size());
    StateSum sum;
    double allowed = 0;
    for (int n = 0; n < kAdditions; ++n) {
      for (std::size_t i = 0; i < exact.size(); ++i) {
        this->values_[i] = static_cast<TypeParam>(std::normal_distribution(0.0, 1.0 + n)(random));
        exact[i] += this->values_[i];
      }
      const std::vector noise{rms * rms * (n % 16 == 15 ? 9 : 1)};
      sum.add(this->state_, this->none_, 1, noise);
      allowed += noise[0];
    }
    sum.coarsen(std::vector{allowed});
    std::ranges::fill(this->values_, NAN);
    sum.put(this->state_, 0.5);
    double squares = 0;
    for (std::size_t i = 0; i < exact.size(); ++i)
      squares += std::pow(2.0 * this->values_[i] - exact[i], 2) / static_cast<double>(exact.size());
    const double round_off = 150 * std::numeric_limits<TypeParam>::epsilon();
    EXPECT_LT(squares, 2.2 * allowed + round_off * round_off) << rms;
  }
}

TYPED_TEST(Sums, KeepWhatIsNotFiniteOrFarTooLarge) {
  for (const double damage : {1e30, HUGE_VAL, -std::nan("")}) {
    StateSum sum;
    for (const double value : {1.0, damage, 1.0}) {
      std::ranges::fill(this->values_, 1);
      this->values_[77] = static_cast<TypeParam>(value);
      sum.add(this->state_, this->none_, 1, std::vector{1e-8});
    }
    sum.put(this->state_);
    EXPECT_FALSE(std::abs(this->values_[77]) < 0.99e30) << damage;
    EXPECT_NEAR(this->values_.back(), 3, 1e-3);
  }
}

}  // namespace
}  // namespace sbx::run
