// The plan of an orthonormal cosine transform (DCT-II) of any length.
//
// Two real lines are the parts of one complex line, in Makhoul's order: the even points, then the
// odd ones backwards. A mixed-radix FFT and one rotation of each k with n - k give their cosines.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace sbx::codec {

inline constexpr int kLongestLine = 128;

/// Larger radices are odd, and are not unrolled.
inline constexpr int kLargestUnrolledRadix = 12;

struct Cosines {
  /// One decimation in frequency.
  struct Pass {
    int radix = 0;
    int twiddled = 0;         ///< The butterflies until the twiddles repeat. 1 means none.
    int first_root = 0;       ///< Among the constants: the roots of the radix's odd part,
    int first_twiddle = 0;    ///< and those that follow each butterfly.
    std::vector<int> places;  ///< Of each butterfly's points in turn.
  };

  /// Where the constants lie. The rotations are four for each k under n / 2.
  enum Constant : std::uint8_t { kRootOfHalf, kFirstScale, kMiddleScale, kRotations };

  /// Cosine `j` is multiplied by `weights[j]`, and divided on the way back.
  explicit Cosines(std::span<const double> weights);

  /// The arithmetic for each value, in no particular unit.
  static int cost(int length);

  int length;
  std::vector<Pass> passes;
  std::vector<int> points_in;   ///< The first pass's places, as points of the line.
  std::vector<int> points_out;  ///< The last pass's, on the way back.
  std::vector<int> place_of;    ///< Each wavenumber, after the last pass.
  std::vector<double> forward;  ///< The constants.
  std::vector<double> inverse;
};

}  // namespace sbx::codec
