#pragma once

#include <hwy/aligned_allocator.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstdint>
#include <memory>
#include <new>
#include <span>

namespace wave {

/// Zeroed values that start on a cache line, on huge pages where they fill them.
template <class T>
class Array {
 public:
  explicit Array(std::int64_t size) : size_(size), data_(hwy::AllocateAligned<T>(size + 1)) {
    if (!data_) throw std::bad_alloc();
    constexpr std::size_t kHugePage = 2 << 20;
    void* first = data();
    // It is only advice, so a refusal does no harm.
    if (auto bytes = size_ * sizeof(T); std::align(kHugePage, kHugePage, first, bytes) != nullptr)
      madvise(first, bytes / kHugePage * kHugePage, MADV_HUGEPAGE);
    std::ranges::fill(span(), T{});
  }

  [[nodiscard]] T* data() const { return data_.get(); }
  [[nodiscard]] std::span<T> span() const { return {data(), size_}; }
  T& operator[](std::int64_t i) const { return data_[i]; }

 private:
  std::size_t size_;
  hwy::AlignedFreeUniquePtr<T[]> data_;
};

}  // namespace wave
