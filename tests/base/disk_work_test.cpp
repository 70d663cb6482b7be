// Writes to a disk of a given speed, on a clock that only its syncs move.
#include "base/disk_work.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <vector>

#include "base/life.hpp"

namespace {

struct Disk {
  double bytes_per_s = 0;
  double latency_s = 0;
  int error = 0;
  std::int64_t synced_bytes = 0;
  std::vector<double> syncs_s{};
} disk;
double now_s = 0;

}  // namespace

// NOLINTNEXTLINE(cert-dcl58-cpp): the writer reads this clock in place of the standard one.
std::chrono::steady_clock::time_point std::chrono::steady_clock::now() noexcept {
  return time_point(duration_cast<duration>(std::chrono::duration<double>(now_s)));
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fsync(int file) {
  const auto size = lseek(file, 0, SEEK_END);
  const auto bytes = static_cast<double>(size - std::exchange(disk.synced_bytes, size));
  now_s += disk.syncs_s.emplace_back(disk.latency_s + bytes / disk.bytes_per_s);
  errno = disk.error;
  return disk.error == 0 ? 0 : -1;
}

namespace sbx {
namespace {

constexpr double kTimeout_s = 60;

/// Returns whether all of it was written, and then read back.
bool write_file(std::size_t size) {
  const int file = memfd_create("paced", 0);
  std::vector<std::byte> bytes(size);
  for (std::size_t i = 0; i < size; i += 997) bytes[i] = static_cast<std::byte>(i);
  std::vector<std::byte> back(size + 1);
  PacedWriter writer;
  const bool is_whole = writer.write(file, 0, bytes) && writer.sync(file) &&
                        read_at(file, 0, back) == std::ssize(bytes) &&
                        std::equal(bytes.begin(), bytes.end(), back.begin());
  close(file);
  return is_whole;
}

TEST(PacedWriter, NeverSyncsForAsLongAsTheTimeout) {
  for (const double bytes_per_s : {7e3, 2.4e5, 2e6}) {
    disk = {.bytes_per_s = bytes_per_s, .latency_s = 1};
    look_for_life();
    EXPECT_TRUE(write_file(24 << 20));
    EXPECT_LT(std::ranges::max(disk.syncs_s), 0.7 * kTimeout_s) << bytes_per_s;
    EXPECT_LT(disk.latency_s * std::ssize(disk.syncs_s), 3 + 0.1 * (24 << 20) / bytes_per_s);
    EXPECT_TRUE(look_for_life());
  }
}

TEST(PacedWriter, SeldomSyncsAQuickDisk) {
  disk = {.bytes_per_s = 1e9, .latency_s = 0.02};
  EXPECT_TRUE(write_file(200 << 10));
  EXPECT_EQ(disk.syncs_s.size(), 1);
  disk = {.bytes_per_s = 1e9, .latency_s = 0.02};
  EXPECT_TRUE(write_file(32 << 20));
  EXPECT_EQ(disk.syncs_s.size(), 4);
}

TEST(PacedWriter, FailsWithItsFirstFailedSync) {
  disk = {.bytes_per_s = 1e9, .error = EIO};
  EXPECT_FALSE(write_file(1 << 20));
  EXPECT_EQ(disk.syncs_s.size(), 1);
}

}  // namespace
}  // namespace sbx
