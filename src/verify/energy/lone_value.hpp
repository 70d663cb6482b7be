// Tells a flipped bit from a solver's own jump in one value, where no rank can be moved to another
// machine. It does no I/O. See journal/damage-does-not-repeat.md.
#pragma once

#include <cstdint>
#include <span>

namespace sbx::run {

/// A probe is a try that is thrown away. It scales the state by 1 plus this before the jump's step.
/// A flip in an exponent multiplies a value, so its result grows with the state. A release does
/// not.
inline constexpr double kProbeShare = 0x1p-10;

/// A jump of another size in each try gets another probe, which raises its value beforehand by so
/// many times that size. A bad word then reads as before, and a release only adds to it.
inline constexpr double kProbeRise = 1024;

/// What has made a lone value. The last three are of the second probe.
enum class Origin : std::uint8_t { unknown, to_probe, flip, solver, to_raise, overwritten, added };

/// A value that a step has changed far more than any other.
struct LoneValue {
  std::int64_t step = 0;    ///< 0 if there is none.
  std::uint64_t place = 0;  ///< Its array and index, and once it is located, its rank and machine.
  double before = 0;        ///< A note holds only the change from this value to the next.
  double after = 0;
  /// With one bit of its exponent flipped back, if that makes its change like its neighbours'. Or
  /// 0.
  double mended = 0;
  Origin origin = Origin::unknown;
};

/// The `mended` of the value at `index`.
template <class T>
double mended_value(std::span<const T> now, std::span<const T> before, std::size_t index);

/// What a probe has shown of `suspect`, by the lone value of its own step.
Origin origin_by_probe(const LoneValue& suspect, const LoneValue& probed);

/// What the second probe has shown, if the step has left that `value` at the suspect's place.
Origin origin_by_rise(const LoneValue& suspect, double value);

}  // namespace sbx::run
