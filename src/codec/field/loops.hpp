// Vector loops over a brick's work buffers. They ignore the padding, and may overwrite it.
// Those that the decoder runs give the same bits on every CPU.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "codec/kernels/brick.hpp"
#include "sbx/box.hpp"

namespace sbx::codec::field {

void gather(View<const float> from, const BrickLayout& layout, double* to);
void gather(View<const double> from, const BrickLayout& layout, double* to);
/// `from` points at the first value to copy.
void scatter(const double* from, const BrickLayout& layout, View<float> to);
void scatter(const double* from, const BrickLayout& layout, View<double> to);

/// Turns two time levels into their mean and their difference.
void split_levels(const BrickLayout& layout, double* first, double* second);

/// The reverse, after adding the offsets. With no `second`, only adds the first offset.
void join_levels(const BrickLayout& layout, std::array<double, 2> offsets, bool round_to_float,
                 double* first, double* second);

/// `x = 1 / x`.
void invert(const BrickLayout& layout, double* x);

/// `x -= y`. Returns the largest magnitude left, which may hide a NaN.
double subtract(const BrickLayout& layout, double* x, const double* y);

/// `to = (from - shift) * scale`.
void narrow(const BrickLayout& layout, const double* from, double shift, double scale, float* to);

/// `to = scale * from`, or `to += scale * from`.
void widen(const BrickLayout& layout, const float* from, double scale, bool add, double* to);

struct Moments {
  double lowest;
  double highest;
  double sum;
  double squares;
  double weight;
  double weighted_sum;
  double weighted_squares;
};

/// Null `weights` are all 1.
Moments moments(const BrickLayout& layout, const double* x, const double* weights);

double sum_of_squares(const BrickLayout& layout, const float* x);

/// Coefficients that share a scale. Half the entropy coder's largest group follows the spectrum
/// more closely.
inline constexpr int kGroup = 128;

/// A random number `d[i]` between -1/2 and 1/2 for each of the first `count` coefficients, and 0
/// for the rest. docs/formats/field.md has the formula.
struct Dither {
  std::uint32_t seed = 0;
  int count = 0;  ///< Whole groups.
  /// A coefficient this near to a level gets that, so that a second rounding changes nothing.
  float least_rest = 0;
};

/// `to[i] = round(from[order[i]] / spacing[i] + d[i])`, and zeros up to a whole vector. Null
/// `spacing` is all 1. Returns a count beyond which all are zero. Each dithered group gets one of
/// `variances`: the sum of those of its `to[i]`.
int quantise(const float* from, std::span<const std::uint16_t> order, const float* spacing,
             Dither dither, std::int32_t* to, float* variances);

/// `to[order[i]] = (from[i] - d[i]) * spacing[i]`.
void dequantise(const std::int32_t* from, std::span<const std::uint16_t> order,
                const float* spacing, Dither dither, float* to);

}  // namespace sbx::codec::field
