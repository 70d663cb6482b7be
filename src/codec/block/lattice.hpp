#pragma once

#include <algorithm>
#include <cmath>
#include <limits>
#include <optional>

#include "base/bytes.hpp"

namespace sbx::codec {

/// Rounding to a lattice of spacing 1 adds this variance.
inline constexpr double kRoundingVariance = 1.0 / 12;

/// The most that all errors together may add under `Order::strict`.
inline constexpr double kStrictVariance = 1.2 * kRoundingVariance;

/// A part that is far below the lattice is not worth sending in every step. But always leaving it
/// out is an error that follows the field, and grows linearly. So it goes with this chance, divided
/// by it: that is right on average, and the errors of two steps are independent again.
///
/// All of that noise has the part's own shape, which may be the one that does the most harm. So its
/// whole variance, `squares (1 / chance - 1)`, is held to what rounding adds along any one shape.
/// See journal/noise-with-the-shape-of-the-field.md.
///
/// `squares` is the part's sum of squares, in spacings. A faint part still gets `least`.
constexpr double chance_to_send(double squares, double least) {
  constexpr double kMostChance = 0.25;  // Over this, it saves hardly a bit.
  const double chance = std::max(squares / kRoundingVariance, least);
  return chance < kMostChance ? chance : 1;
}

/// What rounding did to a run, in the units of the lattice.
struct RunErrors {
  double sum = 0;
  double squares = 0;
  double largest_value = 0;
};

/// Values are multiplied by a gain, so that the lattice has spacing 1, and later divided by it.
/// Multiplying by a rounded reciprocal instead would scale the field the same way in every step.
template <class T>
std::optional<T> gain_for_spacing(double spacing) {
  // From a fraction of a spacing to 2^32 of them, all must be normal numbers.
  using Limits = std::numeric_limits<T>;
  if (!(spacing > 256.0 * Limits::min() && spacing < Limits::max() / 0x1p32)) return std::nullopt;
  return static_cast<T>(1 / spacing);
}

template <class T>
T read_gain(base::ByteReader& in) {
  const T gain = in.get<T>();
  if (!(gain > 0 && std::isfinite(gain))) in.fail("its lattice spacing is not a positive number");
  return gain;
}

}  // namespace sbx::codec
