// Holds a checkpoint's error to its bound in the solver's own energy norm, where the arrays' norm
// may be another. See journal/a-restarts-bound.md.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "checkpoint/checkpointer.hpp"
#include "comm/communicator.hpp"
#include "record/findings.hpp"
#include "record/state.hpp"
#include "verify/trial.hpp"

namespace sbx::run {

class SaveFit {
 public:
  /// Gives this rank's part of the energy of what the arrays hold.
  using Share = std::function<double()>;

  SaveFit(const comm::Communicator& comm, State& state, checkpoint::Checkpointer& checkpointer)
      : comm_(&comm), state_(&state), checkpointer_(&checkpointer) {}

  /// Sets the checkpointer's unit, to `least_unit` or more, so that a restore of the present state
  /// adds an error of at most `error_energy`, and keeps its energy to 0.1%. Returns false if it
  /// finds no such unit. It leaves the state as it was. Collective.
  bool fit(const Share& share, std::optional<double> known_energy, double least_unit,
           double error_energy);
  /// The same for a solver that has passed the checks, and so takes the energy of an error alone.
  /// That counts `price` times.
  bool fit(Trial& trial, const Findings& findings, double price, double error_energy);

 private:
  /// `read_error` gives the energy of the rounding that the arrays have, or nothing to give up.
  bool find_unit(const StateCopy& real, double least_unit, double error_energy,
                 const std::function<std::optional<double>()>& read_error);
  [[nodiscard]] double total(const Share& share) const;
  /// For each array whose values all have one sign, the least of their sizes. 0 for the others.
  [[nodiscard]] std::vector<double> distances_from_zero() const;
  /// Of the rounded state in the arrays, read at up to `lift` times its size. It spoils them.
  [[nodiscard]] double energy_of_error(const Share& share, const StateCopy& real, double energy,
                                       double lift) const;

  const comm::Communicator* comm_;
  State* state_;
  checkpoint::Checkpointer* checkpointer_;
  double unit_factor_ = 1;  ///< Over the least unit, as the last save has found it.
};

}  // namespace sbx::run
