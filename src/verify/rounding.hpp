// How a checkpoint may round the fields that have no weights, or weights of 0.
// See journal/rounding-real-models.md.
#pragma once

#include <span>
#include <vector>

#include "checkpoint/measured_arrays.hpp"
#include "record/findings.hpp"
#include "verify/trial.hpp"

namespace sbx::run {

/// Whether stored `Findings::rounding_costs` were measured under the norms that the fields have
/// now.
bool fit_the_norms(const Subject& subject, std::span<const double> costs);
/// Whether saves go by them already.
bool is_applied(const Subject& subject, std::span<const double> costs);

/// Every call is collective, and spoils the test state.
class MeasuredRounding {
 public:
  MeasuredRounding(Trial& trial, const Identity& identity, const Findings& findings);

  [[nodiscard]] bool has_automatic_arrays() const;
  [[nodiscard]] bool empty() const { return arrays_->empty(); }
  /// These two give `Findings::rounding_costs`. The first has only the fields with weights.
  [[nodiscard]] std::vector<double> costs_of_weights() const;
  /// `unit` is the energy in a unit of those weights. It takes a step for each array with no
  /// energy.
  [[nodiscard]] std::vector<double> measure_costs(double unit);
  /// Saves go by these from now on. The first call of a start with any cost takes three steps.
  void apply(std::span<const double> costs);
  /// Leaves noise in the state that has only what steps can make, such as no shear in water.
  void load_reachable_state(std::uint64_t seed = 1);
  /// Adds a probe to the state, as far as rounding could.
  void add_round_off(double amplitude, std::uint64_t seed) const;
  /// Adds what so many steps' rounding of the real state would, times `scale`, to the arrays with
  /// no energy.
  void add_real_round_off(std::int64_t steps, double scale, std::uint64_t seed) const;
  /// Gives a probe the ties that real states have.
  void tie_state() const;

 private:
  /// Null for an array that is not measured.
  [[nodiscard]] checkpoint::MeasuredArray* find(std::size_t array) const;
  [[nodiscard]] double probe_energy() const;
  void find_pins();
  [[nodiscard]] codec::Pins pins_of(std::size_t array, std::span<const double> largest) const;
  void find_ties(std::size_t leader, std::span<const double> largest);
  [[nodiscard]] double cost_of_memory(std::size_t array);

  Trial* trial_;
  const Identity* identity_;
  const Findings* findings_;
  checkpoint::MeasuredArrays* arrays_;
};

}  // namespace sbx::run
