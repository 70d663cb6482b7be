#pragma once

#include <sys/auxv.h>
#include <sys/mman.h>

#include <cstddef>
#include <memory>
#include <new>
#include <vector>

namespace sbx::codec {

/// The lanes of the widest vector. Formats are laid out for this many, whatever the CPU has.
inline constexpr int kLanes = 16;

constexpr int round_up(int count, int unit) { return (count + unit - 1) / unit * unit; }

/// Memory that starts on a cache line. A large array starts on a huge page, and asks for as many of
/// those as it fills: strided passes over small pages mostly wait for address translation.
template <class T>
struct CacheLineAllocator {
  using value_type = T;
  static constexpr std::size_t kHugePage = 2 << 20;
  static std::align_val_t alignment(std::size_t n) {
    return std::align_val_t{n * sizeof(T) < kHugePage ? 64 : kHugePage};
  }

  CacheLineAllocator() = default;
  template <class U>
  explicit CacheLineAllocator(const CacheLineAllocator<U>& /*other*/) {}
  T* allocate(std::size_t n) {
    void* memory = ::operator new(n * sizeof(T), alignment(n));
    // It is only advice, so a refusal does no harm.
    if (const auto pages = n * sizeof(T) / kHugePage; pages > 0)
      madvise(memory, pages * kHugePage, MADV_HUGEPAGE);
    return static_cast<T*>(memory);
  }
  /// Histories all grow together, so none fits the hole that another leaves in the heap. Those
  /// holes would take half as much memory again, if their pages were not given back.
  void deallocate(T* memory, std::size_t n) {
    const std::size_t page = getauxval(AT_PAGESZ);
    void* first = memory;
    if (std::size_t bytes = n * sizeof(T); std::align(page, page, first, bytes) != nullptr)
      madvise(first, bytes / page * page, MADV_DONTNEED);
    ::operator delete(memory, alignment(n));
  }
  friend bool operator==(CacheLineAllocator, CacheLineAllocator) = default;
};

template <class T>
using AlignedVector = std::vector<T, CacheLineAllocator<T>>;

}  // namespace sbx::codec
