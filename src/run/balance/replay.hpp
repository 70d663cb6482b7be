// Whether a solver makes a jump of the energy by itself. Damage to the state happens once, but a
// source that is not reported, a loss or a growing mode shows again when the steps are repeated.
#pragma once

#include "run/balance/jumps.hpp"
#include "run/checks/trial.hpp"

namespace sbx::run {

/// The arrays must hold the real state. Takes the jump's steps exactly, from rest and from the
/// present state. Collective.
bool is_solvers_own(Trial& trial, const Jump& jump);

}  // namespace sbx::run
