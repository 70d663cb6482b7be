// Holds a checkpoint's error to its bound in the solver's own energy norm, for a run that takes no
// test steps and so has no price for it. See journal/a-restarts-bound.md.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "checkpoint/checkpointer.hpp"
#include "comm/communicator.hpp"
#include "record/state.hpp"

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

 private:
  double total(const Share& share);
  /// For each array whose values all have one sign, the least of their sizes. 0 for the others.
  [[nodiscard]] std::vector<double> distances_from_zero() const;
  /// Of the rounded state in the arrays, read at up to `lift` times its size. It spoils them.
  double energy_of_error(const Share& share, const StateCopy& real, double energy, double lift);

  const comm::Communicator* comm_;
  State* state_;
  checkpoint::Checkpointer* checkpointer_;
  double resolution_ = 0;   ///< Of the last total, if its parts were sums in float.
  double unit_factor_ = 1;  ///< Over the least unit, as the last save has found it.
};

}  // namespace sbx::run
