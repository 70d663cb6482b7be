#include "checkpoint/spectra.hpp"

#include <algorithm>
#include <cmath>
#include <complex>
#include <numbers>

namespace sbx::checkpoint {
namespace {

using Complex = std::complex<double>;

constexpr double kRoundOff = 1e-5;

template <class T>
Complex pair_at(std::span<const T> reals, std::size_t i) {
  return {reals[2 * i], reals[2 * i + 1]};
}

/// An array may hold several fields, one after another.
template <class Test>
bool holds_for_a_part(const Reals& derived, const Reals& values, const Test& test) {
  return std::visit(
      [&](auto to, auto from) {
        if (to.empty() || from.size() % to.size() != 0) return false;
        for (std::size_t first = 0; first < from.size(); first += to.size()) {
          if (test(to, from.subspan(first, to.size()))) return true;
        }
        return false;
      },
      derived, values);
}

/// From the nearest axis of the complex plane, in quarter turns.
double slant(Complex value) {
  return std::abs(std::remainder(std::arg(value) / (std::numbers::pi / 2), 1));
}

}  // namespace

bool is_derived_from(const Reals& derived, const Reals& values) {
  constexpr int kFewest = 12;
  constexpr int kMost = 1024;
  constexpr double kDiffers = 0.01;
  return holds_for_a_part(derived, values, [&](auto to, auto from) {
    // Each counts the values that differ from the one before, and those of them whose factors
    // agree.
    struct Votes {
      int cast = 0;
      int agreed = 0;
      void add(bool differs, bool agrees) {
        cast += differs ? 1 : 0;
        agreed += differs && agrees ? 1 : 0;
      }
      [[nodiscard]] bool carry() const { return agreed >= kFewest && 10 * agreed >= 9 * cast; }
    } by_size, by_phase;
    Complex last_value = 0;
    Complex last_factor = 0;
    int compared = 0;
    for (std::size_t i = 0; i < to.size() / 2 && compared < kMost; ++i) {
      const Complex value = pair_at(from, i);
      if (value == 0.0 || pair_at(to, i) == 0.0) continue;  // A mask may leave modes out.
      const Complex factor = pair_at(to, i) / value;
      if (compared++ > 0) {
        by_size.add(std::abs(std::abs(value / last_value) - 1) > kDiffers,
                    std::abs(std::abs(factor / last_factor) - 1) < kRoundOff);
        by_phase.add(slant(value / last_value) > kDiffers, slant(factor / last_factor) < kRoundOff);
      }
      last_value = value;
      last_factor = factor;
    }
    return by_size.carry() || by_phase.carry();
  });
}

// The real and the imaginary parts may be arrays of their own.
bool has_size_of(const SpectrumLayout& layout, const Box& box) {
  const auto values = volume(box.extent);
  return layout.size == 0 ? values == 0 : values > 0 && values % layout.size == 0;
}

bool fits_some_modes(const SpectrumLayout& layout, const Item& item, const Box& box) {
  const Index3& grid = layout.grid;
  if (item.grid[0] == grid[0] && item.grid[1] == grid[1] && item.grid[2] % grid[2] == 0)
    return false;
  const bool is_within_grid = item.grid[0] <= grid[0] && item.grid[1] <= grid[1] &&
                              item.grid[2] <= grid[2] * (item.is_complex ? 2 : 1);
  // For each of its axes, the FFT's. Another order counts only if two moved axes are whole, and the
  // array is no window of space.
  std::array<std::size_t, 3> order{0, 1, 2};
  do {
    bool fits = true;
    int moved = 0;
    for (std::size_t axis = 0; axis < 3; ++axis) {
      const std::size_t own = order.at(axis);
      const std::int64_t most =
          layout.is_split.at(own) ? layout.extent[own] * (axis == 2 ? 2 : 1) : 0;
      fits &= box.extent[axis] == item.grid[axis] || box.extent[axis] <= most;
      const std::int64_t count = item.grid[axis] / (axis == 2 && item.is_complex ? 2 : 1);
      const bool is_whole = count == grid[own] || (own == 2 && count == grid[2] / 2 + 1);
      moved += own != axis && is_whole ? 1 : 0;
    }
    const bool is_plausible = std::ranges::is_sorted(order) || (moved >= 2 && !is_within_grid);
    if (is_plausible && (fits || volume(box.extent) == 0)) return true;
  } while (std::ranges::next_permutation(order).found);
  return false;
}

bool departs_from_space(const SpectrumLayout& layout, const Item& item, const Box& box) {
  for (std::size_t axis = 0; axis < 3 && volume(box.extent) > 0; ++axis) {
    const std::int64_t reals = axis == 2 && item.is_complex ? 2 : 1;
    const bool follows = box.origin[axis] == reals * layout.box.origin[axis] &&
                         box.extent[axis] == reals * layout.box.extent[axis];
    if (box.extent[axis] != item.grid[axis] && !follows) return true;
  }
  return false;
}

}  // namespace sbx::checkpoint
