// Plain loops over the values of a block.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "sbx/box.hpp"

namespace sbx::codec {

/// Calls `visit` with the start of the same row in each view. They have the first one's extent.
template <class Visit, class T, class... More>
void each_row(const Visit& visit, View<T> view, View<More>... more) {
  for (std::int64_t i = 0; i < view.extent[0]; ++i) {
    for (std::int64_t j = 0; j < view.extent[1]; ++j) visit(view.row(i, j), more.row(i, j)...);
  }
}

template <class T>
void fill(View<T> view, T value) {
  each_row([&](T* row) { std::fill_n(row, view.extent[2], value); }, view);
}

/// Whether no two values are further apart than `cap`.
template <class T>
bool within(View<const T> a, View<T> b, double cap) {
  std::int64_t misses = 0;
  const auto count = [&](const T* x, const T* y) {
    for (std::int64_t k = 0; k < a.extent[2]; ++k) {
      misses += std::abs(double{x[k]} - y[k]) <= cap ? 0 : 1;
    }
  };
  each_row(count, a, b);
  return misses == 0;
}

}  // namespace sbx::codec
