#include "exchange/coding/frame.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <fstream>
#include <vector>

#include "golden_identity.hpp"
#include "sbx/error.hpp"

namespace sbx::exchange::test {
namespace {

constexpr std::string_view kPayload = "any payload";

std::vector<std::byte> sealed(double bound_rms = 0.001) {
  std::vector<std::byte> message(kHeaderBytes + kPayload.size());
  std::ranges::copy(std::as_bytes(std::span(kPayload)), message.begin() + kHeaderBytes);
  seal(message, kGoldenIdentity, bound_rms);
  return message;
}

TEST(Frame, IsTheGoldenFile) {
  std::ifstream file(GOLDEN_FOLDER "/version3.frame", std::ios::binary);
  const std::vector<char> golden(std::istreambuf_iterator<char>(file), {});
  EXPECT_TRUE(std::ranges::equal(sealed(), std::as_bytes(std::span(golden))));
}

TEST(Frame, GivesBackItsPayload) {
  const auto message = sealed();
  const Frame frame = open(message, kGoldenIdentity);
  EXPECT_TRUE(frame.coded);
  EXPECT_TRUE(std::ranges::equal(frame.payload, std::as_bytes(std::span(kPayload))));
}

TEST(Frame, NeverUnderstatesItsBound) {
  for (const double bound : {0.0, 1e-300, 0.001, 1.0, 1e300}) {
    const double declared = open(sealed(bound), kGoldenIdentity).bound_rms;
    EXPECT_GE(declared, bound);
    EXPECT_LE(declared, bound * (1 + 1e-6));
  }
}

TEST(Frame, IsRefusedWithAnyBitFlippedOrAnyByteMissing) {
  const auto message = sealed();
  for (std::size_t bit = 0; bit < 8 * message.size(); ++bit) {
    auto damaged = message;
    damaged[bit / 8] ^= std::byte{1} << (bit % 8);
    EXPECT_THROW(open(damaged, kGoldenIdentity), Error);
    EXPECT_THROW(open(std::span(message).first(bit / 8), kGoldenIdentity), Error);
  }
}

TEST(Frame, IsRefusedInAnyOtherPlace) {
  const auto message = sealed();
  const auto expect_refused_with_other = [&](auto Identity::*field) {
    for (const int bit : {0, 16, 40}) {
      Identity other = kGoldenIdentity;
      other.*field ^= std::int64_t{1} << bit;
      EXPECT_THROW(open(message, other), Error);
    }
  };
  for (auto field : {&Identity::incarnation, &Identity::plan, &Identity::sequence, &Identity::use,
                     &Identity::run}) {
    expect_refused_with_other(field);
  }
  for (auto field : {&Identity::sender, &Identity::receiver, &Identity::chunk}) {
    expect_refused_with_other(field);
  }
}

}  // namespace
}  // namespace sbx::exchange::test
