// What an exchange adds to a step, in seconds for each raw byte. The layout and the level are both
// chosen by it. journal/auto.md has the measurements.
#pragma once

#include <algorithm>

namespace sbx::exchange {

/// What a level makes of a raw byte that crosses machines.
struct LevelCost {
  double work_s;  ///< Coding, copying and checking, at both ends.
  double size;    ///< Bytes sent.
};

inline constexpr double kRawWorkS = 0.3e-9;

/// First guesses. A run measures the levels that it uses.
inline constexpr LevelCost kPackedCost{0.5e-9, 0.35};
inline constexpr LevelCost kTransformCost{1.5e-9, 0.07};

/// What lossy steps do outside the codec, at either level: edge modes, energies and the checks.
inline constexpr double kLossyUpkeepS = 0.45e-9;

/// A raw byte waits for the link. The codec's work hides a part of that wait, but none of the CPU
/// time that the network stack takes.
constexpr double raw_s(double link_s_per_byte) { return kRawWorkS + link_s_per_byte; }

constexpr double lossy_s(const LevelCost& level, double link_s_per_byte) {
  constexpr double kNetworkStackS = 0.3e-9;
  constexpr double kHiddenShare = 0.4;
  const double wait_s = level.size * std::max(link_s_per_byte - kNetworkStackS, 0.0);
  const double hidden_s = std::min(kHiddenShare * wait_s, level.work_s);
  return kLossyUpkeepS + level.work_s + level.size * link_s_per_byte - hidden_s;
}

/// For choices that cannot be taken back: the layout, and paying for the checks. Busy cores make a
/// fast link read as slower, by up to about this much.
constexpr double sure_saving_s(const LevelCost& level, double link_s_per_byte) {
  constexpr double kMisreadS = 1e-9;
  const double link = std::max(link_s_per_byte - kMisreadS, 0.0);
  return std::max(raw_s(link) - lossy_s(level, link), 0.0);
}

}  // namespace sbx::exchange
