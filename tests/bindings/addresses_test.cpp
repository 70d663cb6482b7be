#include "common/addresses.hpp"

#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <string>
#include <vector>

namespace {
int looks = 0;
}

// Each look at an array asks first whether it is mapped.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::visibility("default")]] int msync(void* first, std::size_t bytes, int flags) {
  ++looks;
  return static_cast<int>(syscall(SYS_msync, first, bytes, flags));
}

namespace {

TEST(Addresses, AreEachLookedAtAFewTimesHoweverManyThereAre) {
  constexpr int kArrays = 100;
  std::vector<std::array<std::byte, 4096>> arrays(kArrays);
  sbx::bindings::Addresses addresses;
  for (const auto& array : arrays) {
    addresses.add("u", array);
    addresses.require_new_ones_alive();
  }
  EXPECT_GE(looks, kArrays);
  EXPECT_LE(looks, 3 * kArrays);
}

}  // namespace
