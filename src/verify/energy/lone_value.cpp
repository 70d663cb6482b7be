#include "verify/energy/lone_value.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <type_traits>

namespace sbx::run {

template <class T>
double mended_value(std::span<const T> now, std::span<const T> before, std::size_t index) {
  using Bits = std::conditional_t<sizeof(T) == sizeof(float), std::uint32_t, std::uint64_t>;
  constexpr std::size_t kNeighbours = 4;
  // Almost any value has a bit that takes it to about 0, which is no sign of a flip.
  constexpr double kNegligible = 0x1p-10;
  const double was = before[index];
  double change = 0;
  const std::size_t end = std::min(index + kNeighbours + 1, now.size());
  for (std::size_t i = index - std::min(index, kNeighbours); i < end; ++i) {
    if (i != index) change = std::fmax(change, std::abs(now[i] - before[i]));
  }
  double least_miss = 2 * (change + kProbeShare * std::abs(was));
  double best = 0;
  for (int bit = std::numeric_limits<T>::digits - 1; bit < 8 * int{sizeof(T)} - 1; ++bit) {
    const auto value = std::bit_cast<T>(std::bit_cast<Bits>(now[index]) ^ (Bits{1} << bit));
    if (!(std::abs(value - was) < least_miss) || std::abs(value) < kNegligible * change) continue;
    least_miss = std::abs(value - was);
    best = value;
  }
  return best;
}

template double mended_value(std::span<const float>, std::span<const float>, std::size_t);
template double mended_value(std::span<const double>, std::span<const double>, std::size_t);

Origin origin_by_probe(const LoneValue& suspect, const LoneValue& probed) {
  if (probed.step != suspect.step || probed.mended == 0) return Origin::solver;
  const double response = (probed.mended / suspect.mended - 1) / kProbeShare;
  // A value that is forced grows less, and one that is all round-off changes at random. But so
  // large a release would not respond at all.
  const bool is_vast = !(std::abs(probed.after / probed.mended) < 0x1p32);
  const bool follows = is_vast ? std::abs(response) > 0.002 : std::abs(response - 1) < 0.25;
  return follows ? Origin::flip : Origin::solver;
}

// A step passes some of a value on to its neighbours, or adds its own rate to it.
Origin origin_by_rise(const LoneValue& suspect, double value) {
  constexpr double kMostFactor = 16;
  const double factor = std::abs(value / (kProbeRise * (suspect.after - suspect.before)));
  return factor > 1 / kMostFactor && factor < kMostFactor ? Origin::added : Origin::overwritten;
}

}  // namespace sbx::run
