// Measures what noise in one use of a plan costs. The step is known to be affine by now, so noise
// on a state at rest is the error itself, and at the findings' amplitude it drowns the sources.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "record/findings.hpp"
#include "verify/trial.hpp"

namespace sbx::run {

/// A scheme that keeps past right-hand sides shows an error only some steps later.
inline constexpr int kStepsToShow = 3;

class Pricer {
 public:
  /// The noise comes in step `n`.
  Pricer(Trial& trial, const Identity& identity, const Findings& findings, std::int64_t n)
      : trial_(&trial), identity_(&identity), findings_(&findings), n_(n) {}

  /// Before uses that may have no price, and right after that step was taken from rest.
  void look_for_iteration();

  /// With the same noise in every group. 0 if none gets any, or if the energy does not show it.
  double sensitivity(exchange::Use use);
  /// With a sensitivity and a shaping for each of so many bands of groups. With 0, it has one
  /// sensitivity and no shaping.
  std::optional<UseCost> cost(exchange::Use use, std::size_t shaped_bands);

 private:
  /// The groups from `first` up to `end`.
  struct Band {
    std::size_t first = 0;
    std::size_t end = 0;
  };

  double kick(exchange::Use use, Band band, double roughness = kCoarseShare);
  /// On a probe of this amplitude, which may be 0.
  double kick_on(double probe, exchange::Use use, Band band, double roughness);
  void find_shaping(GroupCost& cost);

  Trial* trial_;
  const Identity* identity_;
  const Findings* findings_;
  std::int64_t n_;
  bool iterates_ = false;
  double rms_ = 1;          ///< For each unit of the amplitude. The last that did, as a guess.
  double kick_energy_ = 0;  ///< Of the error that the state holds.
};

}  // namespace sbx::run
