// The vector loops of clips. A row is the coefficients of a brick that share a scale.
#pragma once

#include <cstdint>

namespace sbx::codec::field {

inline constexpr int kRow = 64;

float row_magnitude(const float* row);
float row_squares(const float* row);

/// Rounds `row * scale` to `levels`, and leaves in `row` what that lost, at the same scale. Returns
/// whether any level is not zero. A dead zone would save bits, but its error follows the signal,
/// and so adds up in a correlation.
bool round_row(float* row, float scale, std::int32_t* levels);

/// `before = keep before - mix after` and `after = keep after + mix before`, alike on every CPU.
void rotate(float* before, float* after, std::int64_t count, float keep, float mix);
/// The same for the pairs of values at each distance from a seam, with `sign` times `mix`.
void rotate_about(float* seam, int reach, const float* keep, const float* mix, float sign);

/// `to = from * factor`, worked out in float64.
void rescale(const float* from, std::int64_t count, double factor, float* to);
void rescale(const double* from, std::int64_t count, double factor, float* to);
void rescale(const float* from, std::int64_t count, double factor, double* to);

}  // namespace sbx::codec::field
