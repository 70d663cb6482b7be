#pragma once

#include <hwy/aligned_allocator.h>

#include <algorithm>
#include <cstdint>
#include <new>
#include <span>

namespace wave {

/// Zeroed values that start on a cache line.
template <class T>
class Array {
 public:
  explicit Array(std::int64_t size) : size_(size), data_(hwy::AllocateAligned<T>(size + 1)) {
    if (!data_) throw std::bad_alloc();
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
