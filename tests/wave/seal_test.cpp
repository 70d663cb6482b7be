// MPI is replaced here by one rank on a link that flips a bit.
#include <gtest/gtest.h>

#include <optional>

#include "physics/exact_sum.hpp"
#include "sbx/error.hpp"

namespace {

std::optional<int>& damaged_word() {
  static std::optional<int> word;
  return word;
}

}  // namespace

// NOLINTBEGIN
int MPI_Iallreduce(const void*, void* words, int, MPI_Datatype, MPI_Op, MPI_Comm, MPI_Request*) {
  if (const auto word = damaged_word()) static_cast<std::int64_t*>(words)[*word] ^= 1 << 24;
  return MPI_SUCCESS;
}
int MPI_Wait(MPI_Request*, MPI_Status*) { return MPI_SUCCESS; }
// NOLINTEND

TEST(ExactSum, NoticesAFlippedBitInAnyWord) {
  const auto sum = [] {
    wave::ExactSum exact(MPI_COMM_SELF);
    exact.add(-2.5);
    exact.start();
    return exact.finish();
  };
  EXPECT_EQ(sum(), -2.5);
  for (int word = 0; word < 71; ++word) {
    damaged_word() = word;
    EXPECT_THROW(sum(), sbx::Error) << word;
  }
}
