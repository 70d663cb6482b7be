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
  static constexpr std::align_val_t kLine{64};

  CacheLineAllocator() = default;
  template <class U>
  explicit CacheLineAllocator(const CacheLineAllocator<U>& /*other*/) {}
  /// In the heap the advice would outlive the array, and a few bytes there would then hold a huge
  /// page.
  T* allocate(std::size_t n) {
    const std::size_t bytes = n * sizeof(T);
    if (bytes < kHugePage) return static_cast<T*>(::operator new(bytes, kLine));
    std::size_t room = mapped_bytes(n) + kHugePage;
    void* const start =
        mmap(nullptr, room, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (start == MAP_FAILED) throw std::bad_alloc();
    void* memory = start;
    std::align(kHugePage, bytes, memory, room);
    munmap(start, mapped_bytes(n) + kHugePage - room);
    munmap(static_cast<std::byte*>(memory) + mapped_bytes(n), room - mapped_bytes(n));
    // It is only advice, so a refusal does no harm.
    madvise(memory, bytes / kHugePage * kHugePage, MADV_HUGEPAGE);
    return static_cast<T*>(memory);
  }
  /// Histories all grow together, so none fits the hole that another leaves in the heap. Those
  /// holes would take half as much memory again, if their pages were not given back.
  void deallocate(T* memory, std::size_t n) {
    if (n * sizeof(T) >= kHugePage) return void(munmap(memory, mapped_bytes(n)));
    const std::size_t page = getauxval(AT_PAGESZ);
    void* first = memory;
    if (std::size_t bytes = n * sizeof(T); std::align(page, page, first, bytes) != nullptr)
      madvise(first, bytes / page * page, MADV_DONTNEED);
    ::operator delete(memory, kLine);
  }
  friend bool operator==(CacheLineAllocator, CacheLineAllocator) = default;

 private:
  static std::size_t mapped_bytes(std::size_t n) {
    return (n * sizeof(T) / kHugePage + 1) * kHugePage;
  }
};

template <class T>
using AlignedVector = std::vector<T, CacheLineAllocator<T>>;

}  // namespace sbx::codec
