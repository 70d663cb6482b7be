#include "base/bytes.hpp"

#include <gtest/gtest.h>
#include <xxhash.h>

#include <random>

#include "base/checksum.hpp"
#include "sbx/error.hpp"

namespace sbx::base {
namespace {

TEST(Bytes, NumbersAreLittleEndian) {
  std::vector<std::byte> bytes;
  ByteWriter writer(bytes);
  writer.put<std::uint16_t>(0x0102);
  writer.put_varint(300);
  EXPECT_EQ(bytes, (std::vector{std::byte{2}, std::byte{1}, std::byte{0xac}, std::byte{2}}));
}

TEST(Bytes, WhatIsWrittenIsReadAndEveryShorterStringIsRefused) {
  std::vector<std::byte> bytes;
  ByteWriter writer(bytes);
  writer.put(-1.5);
  writer.put_varint(UINT64_MAX);
  writer.put_string("wave");
  const auto read = [](std::span<const std::byte> input) {
    ByteReader reader(input, "sample");
    EXPECT_EQ(reader.get<double>(), -1.5);
    EXPECT_EQ(reader.get_varint(), UINT64_MAX);
    EXPECT_EQ(reader.get_string(), "wave");
    reader.expect_end();
  };
  read(bytes);
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW(read(std::span(bytes).first(size)), Error);
  }
  bytes.emplace_back();
  EXPECT_THROW(read(bytes), Error);
}

TEST(Bytes, AnOverlongVarintIsRefused) {
  const std::vector bytes(11, std::byte{0xff});
  EXPECT_THROW(ByteReader(bytes, "sample").get_varint(), Error);
}

TEST(Checksum, IsXxh3) { EXPECT_EQ(checksum({}), 0x2d06800538d394c2U); }

TEST(Checksum, HasTheLibrarysBitsForAnyLengthPlaceAndSeed) {
  std::mt19937_64 random(1);
  std::vector<std::byte> bytes(70'000);
  for (std::byte& byte : bytes) byte = static_cast<std::byte>(random());
  for (std::size_t size = 0; size < 66'000; size += size < 2200 ? 1 : 997) {
    const auto part = std::span(bytes).subspan(random() % 64, size);
    for (const std::uint64_t seed : {std::uint64_t{0}, random()})
      ASSERT_EQ(checksum(part, seed), XXH3_64bits_withSeed(part.data(), size, seed)) << size;
  }
}

}  // namespace
}  // namespace sbx::base
