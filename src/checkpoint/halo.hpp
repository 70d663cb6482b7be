// Arrays with ghost cells. The codecs and the checks work on a dense copy of one array at a time.
// See journal/ghost-cells.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>

#include "sbx/error.hpp"
#include "sbx/state.hpp"

namespace sbx::checkpoint {

/// Calls `work(row)` for each row of the box, in order, in an array that has this `halo` around it.
template <class T, class Work>
void for_each_inner_row(std::span<T> array, const Index3& extent, const Halo& halo,
                        const Work& work) {
  if (volume(extent) == 0) return;
  const Index3 shape = halo.around(extent);
  if (std::ssize(array) != volume(shape))
    throw Error(Exit::bad_input, "an array with a halo has changed its size");
  const auto inner = View<T>{array.data(), shape, dense_strides(shape)}.part({halo.before, extent});
  for (std::int64_t i = 0; i < extent[0]; ++i) {
    for (std::int64_t j = 0; j < extent[1]; ++j) work(std::span(inner.row(i, j), extent[2]));
  }
}

enum class CopyBack : std::uint8_t { no, yes };

/// An array's values without its ghosts. With `CopyBack::yes` they go back when it is destroyed.
/// An array with no halo is not copied.
template <class T>
class Interior {
 public:
  Interior(std::span<T> array, const Index3& extent, const Halo& halo, CopyBack copy_back)
      : array_(array), values_(array), extent_(extent), halo_(halo), copy_back_(copy_back) {
    if (halo == Halo{}) return;
    copy_ = std::make_unique_for_overwrite<T[]>(volume(extent));  // NOLINT(*-avoid-c-arrays)
    values_ = std::span(copy_.get(), volume(extent));
    T* next = copy_.get();
    for_each_inner_row(array, extent, halo,
                       [&](auto row) { next = std::copy_n(row.data(), row.size(), next); });
  }
  Interior(const Interior&) = delete;
  Interior& operator=(const Interior&) = delete;
  ~Interior() {  // NOLINT(bugprone-exception-escape): the size has been checked.
    if (!copy_ || copy_back_ == CopyBack::no) return;
    const T* next = copy_.get();
    for_each_inner_row(array_, extent_, halo_, [&](auto row) {
      std::copy_n(next, row.size(), row.data());
      next += row.size();
    });
  }

  [[nodiscard]] std::span<T> values() const { return values_; }

 private:
  std::span<T> array_;
  std::span<T> values_;
  Index3 extent_;
  Halo halo_;
  CopyBack copy_back_;
  std::unique_ptr<T[]> copy_;  // NOLINT(*-avoid-c-arrays)
};

}  // namespace sbx::checkpoint
