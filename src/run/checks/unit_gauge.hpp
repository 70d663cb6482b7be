// A client's own loop reports an energy that may be in other units than its callback's, or the
// total on every rank. The callbacks may be gone by then, so one report is foretold while they are
// there.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "run/checks/trial.hpp"

namespace sbx::run {

/// The unit to go by, if a report was `ratio` times the energy.
double safe_unit(double ratio);

/// A state at rest has no energy to compare. It gets a marker for one step, far too faint to
/// matter.
class UnitGauge {
 public:
  UnitGauge(Trial& trial, std::span<const double> sizes, std::int64_t steps_done);

  /// The steps done when the report is due.
  [[nodiscard]] std::int64_t due_step() const { return due_step_; }
  /// Call it after each step until then, once any checkpoint is encoded.
  void prepare(std::int64_t steps_done) const;
  /// Takes this rank's report, and the marker away. Returns what the client reports for a unit of
  /// energy, or 0 if its step or its report was not as foretold. Collective.
  [[nodiscard]] double read(double share) const;

 private:
  const comm::Communicator* comm_;
  State* state_;
  std::int64_t due_step_;
  double energy_ = 0;
  Sketch sketch_;
  std::vector<double> marker_;
  std::optional<Shelf> marker_after_step_;
};

}  // namespace sbx::run
