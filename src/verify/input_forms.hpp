// Takes the sums of record/input_summary.hpp. A program does not say how an input is spread over
// the ranks, so each order that fits its sizes gets a form. Every call is collective.
#pragma once

#include <algorithm>
#include <cfloat>
#include <cmath>
#include <cstdint>
#include <span>
#include <vector>

#include "record/input_summary.hpp"
#include "record/state.hpp"

namespace sbx::run {

/// A model is often worked out in `float`, by functions whose last digits depend on the CPU.
inline constexpr double kInputShare = 2e-6;

/// A marker such as infinity or 1e300 counts as a value of its own, and drowns no other.
inline double without_marker(double value) {
  constexpr double kMarker = 1e30;
  if (std::abs(value) < kMarker) return value;
  return std::isnan(value) ? 1e3 : std::asinh(std::clamp(value, -DBL_MAX, DBL_MAX));
}

/// `array` is the protected one whose boxes the values may follow, or null.
std::vector<InputForm> take_forms(const comm::Communicator& comm, const InputPart& values,
                                  const Part* array);
/// Of the first `bytes`, which are the same on every rank.
InputForm take_copies_form(const comm::Communicator& comm, const InputPart& values,
                           std::int64_t bytes);
/// See `InputSummary::ranges`. Bytes of unknown type are read as `unknown`.
std::vector<ValueRange> take_ranges(const comm::Communicator& comm,
                                    std::span<const InputPart> parts, Numbers unknown);

}  // namespace sbx::run
