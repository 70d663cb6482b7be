// Vector loops over a row: the coefficients of a brick that share a scale.
#pragma once

#include <cstdint>

namespace sbx::codec::field {

inline constexpr int kRow = 128;

float row_magnitude(const float* row);
float row_squares(const float* row);

/// Rounds `row * scale` to `levels`, up from a fraction of `threshold`, and leaves in `row` what
/// that lost, at the same scale. Returns the sum of the levels' magnitudes.
float round_row(float* row, float scale, float threshold, std::int32_t* levels);

}  // namespace sbx::codec::field
