// Both ends of a chunk, through all that a pipeline may do to them. Each block is checked by value.
#include "exchange/coding/coders.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <initializer_list>
#include <random>

#include "../codec/strip/scene.hpp"
#include "codec/block/block_codec.hpp"

namespace sbx::exchange {
namespace {

enum class Kind : std::uint8_t { strips, strips_with_modes, blocks };

template <class T>
class Story {
 public:
  Story(Kind kind, std::uint64_t seed) : random_(seed) {
    const Index3 extent{one_of({1, 5, 12, 24, 33}), one_of({1, 3, 8, 19}),
                        one_of({1, 2, 3, codec::kStrip<T>, codec::kStrip<T>})};
    piece_.block.extent = piece_.site.box.extent = extent;
    piece_.block.stride = dense_strides(extent);
    sent_.resize(volume(extent));
    const auto strips =
        codec::made_up_piece(extent, kind == Kind::strips_with_modes, one_of({1, 2, 4}));
    const auto describe = [strips](const codec::Site& /*site*/) -> const auto& { return strips; };
    for (auto* end : {&sender_, &receiver_}) {
      *end = kind == Kind::blocks
                 ? Coders::make<T>(std::make_shared<codec::BlockCodec<T>>())
                 : Coders::make<T>(std::make_shared<codec::StripCodec<T>>(describe));
    }
    draw_order();
  }

  /// Gives the number of blocks that went lossily.
  int play(int steps) {
    int lossy = 0;
    for (int step = 0; step < steps; ++step, ++piece_.step.number) {
      move_field(step);
      move_pipeline();
      std::vector<T> received(sent_.size());
      const auto bound = exchange(received);
      if (!bound) continue;
      long double squares = 0;
      for (std::size_t i = 0; i < sent_.size(); ++i) {
        const auto error = static_cast<long double>(received[i]) - sent_[i];
        squares += error * error;
        if (!(std::abs(error) <= order_.max_error)) squares = HUGE_VAL;
      }
      EXPECT_LE(std::sqrt(squares / sent_.size()), *bound) << "in step " << step;
      if (*bound > 0) ++lossy;
    }
    return lossy;
  }

 private:
  template <class V>
  V one_of(std::initializer_list<V> values) {
    return values.begin()[random_() % values.size()];
  }
  bool once_in(unsigned steps) { return random_() % steps == 0; }

  // Silence, onsets, jumps and impulses.
  void move_field(int step) {
    if (once_in(12)) waves_.size = one_of({0.0, 1e-9, 1e-3, 0.05, 1.0, 1e3, 1e6, 1e9});
    if (once_in(20)) growth_ = one_of({1.0, 1.0, 3.0, 0.3, 1.1});
    if (once_in(20)) waves_.fall = one_of({0.0, 8.0, 30.0});
    waves_.size = std::min(waves_.size * growth_, 1e12);
    const Index3& extent = piece_.block.extent;
    for (std::int64_t n = 0; n < std::ssize(sent_); ++n) {
      const Index3 at{n / extent[2] / extent[1], n / extent[2] % extent[1], n % extent[2]};
      sent_[n] = static_cast<T>(waves_.at(extent, at, step));
    }
    if (once_in(30)) sent_[random_() % sent_.size()] = static_cast<T>(1e9 * waves_.size);
  }

  void draw_order() {
    using enum codec::Effort;
    order_.effort = one_of({full, full, full, full, full, full, quick, lossless});
    order_.memory_bytes = one_of({0, 1, 3, 1000}) * std::ssize(sent_);
    order_.strict = once_in(8);
    order_.max_error = once_in(8) ? noise_.rms * one_of({0.5, 10.0}) : HUGE_VAL;
    noise_ = once_in(3) ? codec::Noise{noise_.rms, {-1.6, 0.8}, 0.1} : codec::Noise{noise_.rms};
  }

  void move_pipeline() {
    if (once_in(25)) draw_order();
    if (once_in(10)) noise_.rms *= one_of({1e-9, 1e-3, 0.5, 0.97, 1.03, 2.0, 1e3, 1e6, 1e9});
    if (once_in(10)) noise_.rms = waves_.size * one_of({1e-7, 1e-5, 1e-3, 30.0});
    noise_.rms = std::clamp(noise_.rms, 1e-15, 1e15);
    if (once_in(10)) piece_.step.seed = random_();
    if (once_in(40)) piece_.step.number = random_() % (piece_.step.number + 1);
    if (once_in(40)) {
      sender_->forget();
      receiver_->forget();
    }
  }

  // Nothing if the block goes raw: past the coder, by its wish, or withdrawn.
  std::optional<double> exchange(std::vector<T>& received) {
    if (once_in(30)) return std::nullopt;
    const std::vector noise(sender_->groups(), noise_);
    codec::Order order = order_;
    if (order.effort != codec::Effort::lossless) order.noise = noise;
    std::vector<double> charges(noise.size());
    std::vector<std::byte> payload;
    const auto bound =
        sender_->encode(piece_, std::as_bytes(std::span(sent_)).data(), order, charges, payload);
    if (!bound) return std::nullopt;
    if (once_in(30)) return sender_->withdraw(piece_), std::nullopt;
    receiver_->decode(piece_, payload, std::as_writable_bytes(std::span(received)).data());
    return bound;
  }

  std::mt19937_64 random_;
  std::unique_ptr<Coders> sender_;
  std::unique_ptr<Coders> receiver_;
  Piece piece_;
  codec::Waves waves_;
  double growth_ = 1;
  codec::Noise noise_{0.02};
  codec::Order order_;
  std::vector<T> sent_;
};

template <class T>
void play_stories(Kind kind) {
  constexpr int kStories = 200;
  constexpr int kSteps = 120;
  int lossy = 0;
  for (int seed = 0; seed < kStories && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    lossy += Story<T>(kind, seed).play(kSteps);
  }
  EXPECT_GT(lossy, kStories * kSteps / 3);
}

template <class T>
class EveryBlock : public testing::Test {};
using Reals = testing::Types<float, double>;
TYPED_TEST_SUITE(EveryBlock, Reals);

TYPED_TEST(EveryBlock, OfStripsArrivesWithinItsBound) { play_stories<TypeParam>(Kind::strips); }

TYPED_TEST(EveryBlock, OfCorrectedStripsArrivesWithinItsBound) {
  play_stories<TypeParam>(Kind::strips_with_modes);
}

TYPED_TEST(EveryBlock, OfTilesArrivesWithinItsBound) { play_stories<TypeParam>(Kind::blocks); }

}  // namespace
}  // namespace sbx::exchange
