#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <numeric>

#include "exchange/exchanger.hpp"
#include "slabs.hpp"

namespace sbx::exchange::test {
namespace {

/// An array of which only the pages that are touched take memory.
class SparseArray {
 public:
  explicit SparseArray(std::size_t values)
      : values_(static_cast<float*>(mmap(nullptr, values * sizeof(float), PROT_READ | PROT_WRITE,
                                         MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0)),
                values) {}
  SparseArray(const SparseArray&) = delete;
  SparseArray& operator=(const SparseArray&) = delete;
  ~SparseArray() { munmap(values_.data(), values_.size_bytes()); }

  [[nodiscard]] std::span<float> span() const { return values_; }

  /// From `first` on, the values share their memory with those `period` further on. Those
  /// past the last whole period keep their own.
  void fold(std::size_t first, std::size_t period) const {
    const int memory = memfd_create("fold", 0);
    ASSERT_EQ(ftruncate(memory, period * sizeof(float)), 0);
    for (; first + period <= values_.size(); first += period) {
      ASSERT_NE(mmap(&values_[first], period * sizeof(float), PROT_READ | PROT_WRITE,
                     MAP_SHARED | MAP_FIXED | MAP_POPULATE, memory, 0),
                MAP_FAILED);
    }
    close(memory);
  }

 private:
  std::span<float> values_;
};

TEST(Large, ABlockOfOver2To32ValuesArrivesAtAnOffsetPast2To32) {
  // The sender uses one row again and again, and the receiver the memory of 64.
  constexpr std::int64_t kRow = 1 << 16;
  constexpr std::int64_t kOffset = (std::int64_t{1} << 32) + 7;
  const Block block{1 - rank_in(), kOffset, {kRow + 1, 1, kRow}, {rank_in() * kRow, 0, 1}};
  Layout layout;
  (rank_in() == 0 ? layout.send : layout.receive).push_back(block);
  const SparseArray from(kOffset + kRow);
  const SparseArray to(kOffset + rank_in() * kRow * kRow + kRow);
  ASSERT_NE(from.span().data(), MAP_FAILED);
  ASSERT_NE(to.span().data(), MAP_FAILED);
  if (rank_in() == 1) to.fold(kOffset - 7, 64 * kRow);
  std::iota(from.span().begin() + kOffset, from.span().end(), 1.0F);

  Exchanger exchanger(MPI_COMM_WORLD, {.compress = Compress::off});
  exchanger.plan<float>(layout).exchange(from.span(), to.span());
  EXPECT_EQ(sum_over_ranks(exchanger.take_traffic().bytes_raw), 4.0 * (kRow + 1) * kRow);
  if (rank_in() == 1) {
    EXPECT_TRUE(std::ranges::equal(from.span().last(kRow), to.span().last(kRow)));
  }
}

}  // namespace
}  // namespace sbx::exchange::test
