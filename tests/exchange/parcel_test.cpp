#include "exchange/transport/parcel.hpp"

#include <gtest/gtest.h>

#include "sbx/error.hpp"

namespace sbx::exchange {
namespace {

TEST(Parcel, RefusesAnyFlippedBitOfAnAddress) {
  const std::vector frame(9, std::byte{7});
  std::vector<std::byte> parcel;
  add_to_parcel(parcel, {.sender = 300, .receiver = 2, .chunk = 5, .last = true, .frame = frame});
  const auto letters = open_parcel(parcel);
  ASSERT_EQ(letters.size(), 1);
  EXPECT_EQ(letters[0].sender, 300);
  EXPECT_TRUE(letters[0].last);
  for (std::size_t bit = 0; bit < 8 * (parcel.size() - frame.size()); ++bit) {
    auto damaged = parcel;
    damaged[bit / 8] ^= std::byte{1} << bit % 8;
    EXPECT_THROW(open_parcel(damaged), Error) << bit;
  }
}

}  // namespace
}  // namespace sbx::exchange
