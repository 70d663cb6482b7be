// A sketch holds a bend against the round-off of the whole grid, which hides a small site in a
// large one. So the ladder's relations are also taken tile by tile. See
// journal/changes-at-any-size.md.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "record/findings.hpp"
#include "verify/tiles.hpp"
#include "verify/trial.hpp"

namespace sbx::run {

/// Four sums of a tile with random signs, since one may be small by chance, and then its squares.
using TileSketch = std::array<double, 5>;

/// The typical step's answer to a probe, less its source and per unit of the amplitude.
struct Rung {
  double amplitude = 0;
  std::vector<std::uint64_t> seeds{};
  /// This rank's. None in a small grid, and if an earlier start has taken the step.
  std::optional<std::vector<TileSketch>> tiles{};
};

/// Every call is collective.
class LocalBends {
 public:
  /// The arrays hold what the typical step makes of a state at rest.
  LocalBends(Trial& trial, const Identity& identity, bool has_source);

  /// The arrays hold the step's result for that rung's probe.
  void measure(Rung& rung) const;
  /// Whether the last rung's answer is not the sum of the others', in a tile of an array that
  /// `matters`. It takes test steps only if a tile stands out from the rest.
  bool finds_one(std::span<const Rung> rungs,
                 const std::function<bool(std::size_t)>& matters) const;

 private:
  /// Of the arrays, over `amplitude`.
  [[nodiscard]] std::vector<TileSketch> sketch_tiles(double amplitude) const;
  [[nodiscard]] bool has_odd_tile(std::span<const Rung> rungs) const;
  /// Leaves the relation's residual in the arrays, for probes that are larger by `factor`. Returns
  /// how much of it is no more than round-off, in each of this rank's tiles.
  [[nodiscard]] std::vector<double> take_residual(std::span<const Rung> rungs, double factor) const;
  [[nodiscard]] std::vector<double> norms_of_tiles() const;

  Trial* trial_;
  const Identity* identity_;
  Tiling tiling_;
  bool is_large_;
  std::vector<TileSketch> source_;
};

}  // namespace sbx::run
