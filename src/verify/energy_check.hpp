#pragma once

#include <cstdint>
#include <optional>

#include "record/findings.hpp"
#include "verify/trial.hpp"

namespace sbx::run {

/// Takes the probe's energy before and after a step, to learn whether the step conserves it and in
/// which units it is reported. If it is no quadratic form, the findings say so. A certificate with
/// the `key` stands in for that.
void check_energy(Trial& trial, const Identity& identity, Findings& findings,
                  std::optional<std::uint64_t> key);
/// Of the same energies and report around a local step, on all ranks. None if any is not finite.
std::optional<std::uint64_t> digest_of_energy(Trial& trial, const Identity& identity,
                                              const Findings& findings);

/// The share by which step `n` changes the energy of what the arrays hold.
double energy_change(Trial& trial, std::int64_t n, double amplitude = 1);
bool conserves_probe(Trial& trial, const Identity& identity);

/// What `Run::solve` is told for a unit of energy. It may change from one start to the next.
double measure_report_unit(Trial& trial, const Identity& identity, Findings& findings);

}  // namespace sbx::run
