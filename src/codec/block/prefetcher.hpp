// A history and a client's array are touched once a step, so they are never in the cache. Asking
// for many lines at once stalls as long as loading them, so a busy loop asks for one at a time.
#pragma once

#include <cstdint>

#include "sbx/box.hpp"

namespace sbx::codec {

class Prefetcher {
 public:
  Prefetcher() = default;
  template <class T>
  explicit Prefetcher(View<T> view)
      : rows_left_(view.extent[0] * view.extent[1]),
        plane_rows_(view.extent[1]),
        next_row_(reinterpret_cast<std::uintptr_t>(view.data)),
        row_bytes_(view.extent[2] * sizeof(T)),
        row_stride_(view.stride[1] * sizeof(T)),
        plane_skip_((view.stride[0] - view.extent[1] * view.stride[1]) * sizeof(T)) {}

  /// Starts loading the next line into the nearest cache. A hint for a further one is mostly lost.
  [[gnu::always_inline]] void next_line() {
    if (line_ >= row_end_) {
      if (rows_left_ == 0) return;
      --rows_left_;
      line_ = next_row_ / kLineBytes * kLineBytes;
      row_end_ = next_row_ + row_bytes_;
      next_row_ += row_stride_;
      if (++row_ == plane_rows_) {
        row_ = 0;
        next_row_ += plane_skip_;
      }
    }
    __builtin_prefetch(reinterpret_cast<const void*>(line_));  // NOLINT(performance-no-int-to-ptr)
    line_ += kLineBytes;
  }

  [[gnu::always_inline]] void next_lines(int count) {
    for (int i = 0; i < count; ++i) next_line();
  }

  /// To the end of the row, or of the next one.
  [[gnu::always_inline]] void next_row() {
    do {
      next_line();
    } while (line_ < row_end_);
  }

 private:
  static constexpr std::uintptr_t kLineBytes = 64;

  std::uintptr_t line_ = 0;
  std::uintptr_t row_end_ = 0;
  std::int64_t rows_left_ = 0;
  std::int64_t row_ = 0;
  std::int64_t plane_rows_ = 0;
  std::uintptr_t next_row_ = 0;
  std::uintptr_t row_bytes_ = 0;
  std::uintptr_t row_stride_ = 0;
  std::uintptr_t plane_skip_ = 0;
};

}  // namespace sbx::codec
