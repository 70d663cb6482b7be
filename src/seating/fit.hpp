// The seats and cuts at which unequal machines end a step together.
// See journal/seats-by-speed.md.
#pragma once

#include <span>
#include <tuple>
#include <vector>

#include "seating/cuts.hpp"

namespace sbx::seating {

/// A machine's own work and transport in a step.
struct Cost {
  double seconds = 0;
  double fixed_share = 0.2;  ///< What a thinner block does not shrink.

  static auto fields(auto& s) { return std::tie(s.seconds, s.fixed_share); }
};

/// Of two it is the lower.
double median(std::vector<double> values);
std::vector<double> seconds_of(std::span<const Cost> costs);

/// Each machine's time on its block of `cuts`, given its cost on an even one. Cuts with no places
/// stand for boxes that sbx does not choose.
std::vector<double> times_on(const Cuts& cuts, std::span<const Cost> costs);
double longest(const Cuts& cuts, std::span<const Cost> costs);
/// The reverse of `times_on`.
std::vector<Cost> even_costs(const Cuts& cuts, std::span<const Cost> measured);

/// Sorts the machines into the same mesh, and makes the slow rows and columns thin.
Cuts fit(const Cuts& cuts, std::span<const Cost> costs);
/// Whether any block could become much thinner.
bool has_leeway(const Cuts& cuts);

}  // namespace sbx::seating
