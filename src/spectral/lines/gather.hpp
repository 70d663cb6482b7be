// Moves lines between arrays and bundles. Lanes beyond the lines are filled with zeros.
#pragma once

#include <array>
#include <complex>
#include <cstdint>

#include "spectral/lines/bundle.hpp"

namespace sbx::spectral {

/// `count` lines of `length` values. Of their two strides one is 1, and the other is `stride`.
template <class T>
struct Strip {
  T* first;
  std::int64_t count;
  std::int64_t length;
  std::int64_t stride;
};

/// A bundle of complex lines, as two halves whose lines lie side by side.
template <class T>
struct ComplexColumns {
  std::array<std::complex<T>*, 2> first;
  std::array<std::int64_t, 2> count;
  std::int64_t length;
  std::int64_t stride;
  /// Which point of the bundle each value of a line is. Null means the same.
  const std::int64_t* order = nullptr;
  std::int64_t ahead = 0;  ///< How far on the bundle lies that is gathered next.
};

template <class T>
struct Bundles {
  /// Up to a bundle of lines whose values are adjacent. It fetches ahead for the lines that follow.
  static void gather_rows(const Strip<const T>& rows, Lanes<T>* bundle);
  static void scatter_rows(const Lanes<T>* bundle, const Strip<T>& rows, Write how);

  /// Lines that lie side by side, in as many bundles as they fill, which lie `spacing` apart.
  static void gather_columns(const Strip<const T>& columns, Lanes<T>* bundles,
                             std::int64_t spacing);
  static void scatter_columns(const Lanes<T>* bundles, std::int64_t spacing,
                              const Strip<T>& columns, Write how);

  static void gather_points(const ComplexColumns<T>& columns, Point<T>* bundle);
  static void scatter_points(const Point<T>* bundle, const ComplexColumns<T>& columns);
};

}  // namespace sbx::spectral
