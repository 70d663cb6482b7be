// What the receivers read of test states. See journal/units-of-traces.md.
#pragma once

#include <span>
#include <vector>

#include "verify/loud_places.hpp"
#include "verify/traces/noise.hpp"
#include "verify/trial.hpp"

namespace sbx::run {

struct Gains {
  /// By array, and by receiver of this rank: about the most that it reads where no value is over 1.
  std::vector<std::vector<double>> by_array{};
  Units units{};  ///< By receiver of any rank.
};

/// `squares` has each trace's sum of them. It takes steps only if the receivers measure different
/// things, and some trace may be faint. `Findings::amplitude` must drown the sources. Collective.
/// Those steps give `Units::of_waves`, and are left out if that is `known`.
Gains measure_gains(Trial& trial, const Identity& identity, const Findings& findings,
                    std::span<const double> squares, const std::vector<std::vector<double>>& known);

/// The probe's, with 0 for each array that has no energy.
std::vector<double> sizes_with_energy(const Identity& identity, const Findings& findings);

/// Whether a trace could pass its limit if all that the `loud` places make of this `round_off`
/// stayed around them for the run's `steps`. It takes no step. Collective.
bool may_hear_loud_places(Trial& trial, const Identity& identity, const Findings& findings,
                          const LoudPlaces& loud, double round_off, std::int64_t steps,
                          std::span<const double> squares, const Units& units);

}  // namespace sbx::run
