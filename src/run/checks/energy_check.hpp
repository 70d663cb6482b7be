#pragma once

#include "run/checks/trial.hpp"
#include "run/findings.hpp"

namespace sbx::run {

/// Takes the probe's energy before and after a step, to learn whether the step conserves it and in
/// which units it is reported. Returns whether it is a quadratic form. If not, the findings say so.
bool check_energy(Trial& trial, const Identity& identity, Findings& findings);

/// The share by which step `n` changes the energy of what the arrays hold.
double energy_change(Trial& trial, std::int64_t n, double amplitude = 1);
bool conserves_probe(Trial& trial, const Identity& identity);

/// What `Run::solve` is told for a unit of energy. It may change from one start to the next.
double measure_report_unit(Trial& trial, const Identity& identity, Findings& findings);

}  // namespace sbx::run
