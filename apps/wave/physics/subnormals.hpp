#pragma once

#if defined(__x86_64__)
#include <pmmintrin.h>
#endif

#include <algorithm>
#include <cmath>
#include <limits>

#include "problem.hpp"

namespace wave {

/// Whether the field will be so far above `T`'s subnormal numbers that they can count as zero.
template <class T>
bool subnormals_are_negligible(const Problem& problem) {
  // A kick, and the Laplacian that it causes, must both be far up the type's range.
  const double coarsest_m = std::max(std::ranges::max(problem.spacing_m), 1.0);
  const double peak = problem.wavelet.samples.empty() ? 1 : problem.wavelet.peak();
  const double scale = peak * std::pow(problem.dt_s / coarsest_m, 2) / problem.cell_volume();
  return std::ranges::all_of(problem.sources, [&](const Source& source) {
    return std::abs(source.amplitude) * scale > 1e20 * std::numeric_limits<T>::min();
  });
}

/// While it lives, subnormal numbers count as zero, if `wanted`. Many x86 cores take a hundred
/// cycles for each. No call into sbx or MPI may be made meanwhile.
class FlushSubnormals {
 public:
  FlushSubnormals(const FlushSubnormals&) = delete;
  FlushSubnormals& operator=(const FlushSubnormals&) = delete;
#if defined(__x86_64__)
  explicit FlushSubnormals(bool wanted) {
    if (wanted) _mm_setcsr(before_ | _MM_FLUSH_ZERO_ON | _MM_DENORMALS_ZERO_ON);
  }
  ~FlushSubnormals() { _mm_setcsr(before_); }

 private:
  unsigned before_ = _mm_getcsr();
#else
  explicit FlushSubnormals(bool /*wanted*/) {}
#endif
};

}  // namespace wave
