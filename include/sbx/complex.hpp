// sbx takes complex data as pairs of reals.
#pragma once

#include <complex>
#include <concepts>
#include <ranges>
#include <span>

#include "sbx/box.hpp"

namespace sbx {

/// A grid of complex values, counted in reals.
constexpr Index3 as_reals(const Index3& grid) { return {grid[0], grid[1], 2 * grid[2]}; }
/// The same for a box.
constexpr Box as_reals(const Box& box) { return {as_reals(box.origin), as_reals(box.extent)}; }

/// A vector, array or span of `std::complex`, as a span of twice as many reals.
template <std::ranges::contiguous_range Values>
requires std::ranges::borrowed_range<Values> &&
    std::floating_point<typename std::ranges::range_value_t<Values>::value_type>
auto as_reals(Values&& values) {
  using Complex = std::remove_reference_t<std::ranges::range_reference_t<Values>>;
  using Part = typename Complex::value_type;
  using Real = std::conditional_t<std::is_const_v<Complex>, const Part, Part>;
  return std::span(reinterpret_cast<Real*>(std::ranges::data(values)),
                   2 * std::ranges::size(values));
}

}  // namespace sbx
